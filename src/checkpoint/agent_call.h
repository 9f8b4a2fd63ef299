#pragma once

#include "p2p/engine.h"
#include "storage/rank_messages.h"
#include "transport/control_socket.h"
#include "transport/node_segment.h"

namespace libra {

RankStatus& get_own_rank_status(Engine& engine);

// One request to the agent's checkpoint service; it completes with the reply. A rank has one call at a time.
class AgentCall final : public Task {
 public:
  // `attachment` is a descriptor or -1.
  static Ref<AgentCall> start(Engine& engine, decltype(storage::RankRequest::body) body, int attachment = -1);

  AgentCall(AgentConnection& connection, RankStatus& status, std::uint64_t id)
      : connection_(connection), status_(status), id_(id) {}

  bool advance() override;
  // Completes the call without a reply. A later call drops that reply.
  void cancel() override { finish_call(); }

  template <typename Body>
  const Body& get_reply() const {
    return std::get<Body>(reply_.body);
  }
  FileDescriptor take_attachment() { return std::move(attachment_); }

 private:
  void finish_call();

  AgentConnection& connection_;
  RankStatus& status_;
  std::uint64_t id_;
  storage::RankReply reply_;
  FileDescriptor attachment_;
};

}  // namespace libra
