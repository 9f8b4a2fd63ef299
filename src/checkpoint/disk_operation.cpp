#include "checkpoint/disk_operation.h"

#include "checkpoint/agent_call.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

void report_disk_activity(Engine& engine, bool is_active) {
  engine.get_agent_connection().send_message(ControlService::kCheckpoint,
                                             encode(storage::RankRequest{0, storage::DiskActivity{is_active}}));
}

}  // namespace

void run_disk_operation(Engine& engine, const std::function<void()>& operation) {
  report_disk_activity(engine, true);
  const storage::Outcome failure = storage::capture_failure(operation);
  report_disk_activity(engine, false);
  if (!failure) return;
  if (failure->error_class == ErrorClass::kIo) engine.wait(*AgentCall::start(engine, storage::DiskCheck()));
  throw failure->convert_to_error();
}

}  // namespace libra
