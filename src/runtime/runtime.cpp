#include "runtime/runtime.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <exception>

#include "base/loader_variables.h"
#include "collective/collectives.h"
#include "communicator/context.h"
#include "file_journal/rank_journal.h"
#include "image/image_service.h"
#include "image/renewal.h"
#include "p2p/background_progress.h"
#include "runtime/foreign_library.h"
#include "runtime/lease_guard.h"
#include "runtime/output_flush.h"
#include "transport/foreign_launcher.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr std::size_t kMaxListedMessageCount = 20;

// No rank starts a send any more, so the sum only falls.
void wait_for_all_envelopes(Communicator& world) {
  for (std::int64_t balance = 1; balance != 0;) {
    world.get_engine().poll();  // The reduction of a single rank does not poll.
    balance = world.get_engine().get_envelope_balance();
    const TypedBuffer buffer{&balance, 1, &get_predefined_type(TypeId::kInt64)};
    run_unsequenced_collective(create_allreduce(world, &balance, buffer, get_predefined_operation(OperationId::kSum)));
  }
}

void report_unreceived_messages(const Engine& engine) {
  std::vector<UnreceivedMessage> messages = engine.list_unreceived_messages();
  std::erase_if(messages,
                [](const UnreceivedMessage& message) { return is_library_context(message.envelope.context); });
  std::string text;
  for (const auto& [envelope, byte_count] :
       std::span(messages).first(std::min(messages.size(), kMaxListedMessageCount))) {
    const int tag = is_partition_data_context(envelope.context) ? static_cast<int>(envelope.signature) : envelope.tag;
    text += format_text("libra: warning: unreceived message at MPI_Finalize: source {}, destination {}, tag {}, ",
                        envelope.peer, engine.get_rank(), tag);
    text += format_text("{} bytes on {}\n", byte_count, describe_context(engine, envelope.context));
  }
  if (messages.size() > kMaxListedMessageCount) {
    text += format_text("libra: warning: {} more unreceived messages with destination {}\n",
                        messages.size() - kMaxListedMessageCount, engine.get_rank());
  }
  std::fputs(text.c_str(), stderr);
}

// The barrier keeps every sender in the library until the receivers have their data.
void drain_messages(Communicator& world) {
  Engine& engine = world.get_engine();
  engine.release_deferred_sends();
  wait_for_all_envelopes(world);
  engine.flush();
  engine.close_links();
  report_unreceived_messages(engine);
  run_unsequenced_collective(create_barrier(world));
  engine.flush();
}

// The system call bypasses the offset that a restore adds to the monotonic clock.
TimePoint read_host_time() {
  timespec time{};
  ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

void start_image_service(const AgentConnection& connection) {
  std::function<void()> service = connection.has_agent() ? create_image_service(file_journal::handle_thaw) : nullptr;
  if (!service) return;
  static const Renewal renewal("the process id", [&status = connection.get_status()] {
    status.pid.store(::getpid());
    status.meter.set_clock_offset(Clock::now() - read_host_time());
    return true;
  });
  start_library_thread(std::move(service));
}

}  // namespace

Runtime::Runtime()
    : engine_(connection_),
      wait_reporter_(engine_),
      world_(Communicator::create_world(engine_)),
      self_(Communicator::create_self(engine_)),
      checkpointer_(engine_, *world_) {
  wait_reporter_.set_checkpointer(checkpointer_);
  connection_.get_status().pid.store(::getpid());
}

void initialize_runtime() {
  reject_foreign_mpi_library();
  remove_loader_elements();
  runtime_instance = new Runtime;
  adopt_lease();
  start_image_service(get_runtime().get_engine().get_agent_connection());
}

void finalize_runtime() {
  Runtime& runtime = get_runtime();
  Engine& engine = runtime.get_engine();
  std::exception_ptr first_error;
  // A mismatch among collective calls is raised on every rank, so all ranks can still take the later steps.
  const auto run_step = [&](const auto& step) {
    try {
      if (!engine.has_raised_failure()) step();
    } catch (const Error&) {
      if (!first_error) first_error = std::current_exception();
    }
  };
  run_step([&] { runtime.get_checkpointer().finish_saves(); });
  run_step([&] { check_collectives_agree(runtime.get_world()); });
  run_step([&] { drain_messages(runtime.get_world()); });
  BackgroundProgress::detach_engine();
  // The other ranks still wait for this one, so its exit has to count as a failure.
  if (engine.has_lost_state()) engine.throw_if_failed();
  engine.get_agent_connection().get_status().phase.store(RankPhase::kFinalized);
  if (first_error) std::rethrow_exception(first_error);
  if (engine.has_raised_failure() && engine.get_agent_connection().get_status().is_deadlocked.load()) {
    engine.throw_if_failed();
  }
}

void terminate_rank(const TerminationNotice& notice) {
  AgentConnection* agent = runtime_instance != nullptr ? &get_runtime().get_engine().get_agent_connection() : nullptr;
  const bool has_agent = agent != nullptr && agent->has_agent();
  // The notice ends the job, so it follows the flush.
  if (has_agent) agent->get_status().termination_code = 1 + (notice.exit_status & UINT8_MAX);
  flush_program_output();
  if (has_agent) {
    agent->send_message(ControlService::kTermination, encode(notice));
  } else if (!notice.text.empty()) {
    std::fprintf(stderr, "libra: %s\n", notice.text.c_str());
  }
  wait_for_foreign_job_end();
  std::_Exit(notice.exit_status);
}

}  // namespace libra
