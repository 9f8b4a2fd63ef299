#include "checkpoint/agent_call.h"

#include "transport/agent_connection.h"

namespace libra {

RankStatus& get_own_rank_status(Engine& engine) {
  const NodeSegment& segment = engine.get_agent_connection().get_segment();
  return segment.get_rank_status(segment.get_local_index(engine.get_rank()));
}

Ref<AgentCall> AgentCall::start(Engine& engine, decltype(storage::RankRequest::body) body, int attachment) {
  static std::uint64_t call_count = 0;
  engine.throw_if_failed();
  AgentConnection& connection = engine.get_agent_connection();
  const storage::RankRequest request{++call_count, std::move(body)};
  RankStatus& status = get_own_rank_status(engine);
  ++status.open_checkpoint_call_count;
  connection.send_message(ControlService::kCheckpoint, encode(request), attachment);
  Ref<AgentCall> call = make_ref<AgentCall>(connection, status, request.id);
  engine.start_task(call);
  return call;
}

bool AgentCall::advance() {
  while (std::optional<ControlMessage> message = connection_.receive_message(ControlService::kCheckpoint)) {
    reply_ = decode<storage::RankReply>(message->body);
    if (reply_.id != id_) continue;
    attachment_ = std::move(message->attachment);
    finish_call();
    return true;
  }
  return false;
}

void AgentCall::finish_call() {
  if (!is_complete()) --status_.open_checkpoint_call_count;
  mark_complete();
}

}  // namespace libra
