#include "checkpoint/agent_call.h"

#include "transport/agent_connection.h"

namespace libra {

Ref<AgentCall> AgentCall::start(Engine& engine, decltype(storage::RankRequest::body) body, int attachment) {
  static std::uint64_t call_count = 0;
  engine.throw_if_failed();
  AgentConnection& connection = engine.get_agent_connection();
  const storage::RankRequest request{++call_count, std::move(body)};
  connection.send_message(ControlService::kCheckpoint, encode(request), attachment);
  Ref<AgentCall> call = make_ref<AgentCall>(connection, request.id);
  engine.start_task(call);
  return call;
}

bool AgentCall::advance() {
  while (std::optional<ControlMessage> message = connection_.receive_message(ControlService::kCheckpoint)) {
    reply_ = decode<storage::RankReply>(message->body);
    if (reply_.id != id_) continue;
    attachment_ = std::move(message->attachment);
    mark_complete();
    return true;
  }
  return false;
}

}  // namespace libra
