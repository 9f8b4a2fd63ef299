#include "agent/agent.h"

#include <fcntl.h>

#include <condition_variable>
#include <set>

#include "agent/attempt.h"
#include "agent/event_log.h"
#include "agent/exit_timer.h"
#include "agent/membership_options.h"
#include "agent/ranks/attached_ranks.h"
#include "agent/ranks/child_ranks.h"
#include "agent/signals/signal_scope.h"
#include "agent/vote_file.h"
#include "base/phase_log.h"
#include "network/mesh.h"
#include "process/descriptors.h"
#include "profile/profile_format.h"

namespace libra {
namespace {

constexpr Duration kFlushTimeout = std::chrono::seconds(1);
constexpr Duration kSlowVoteDuration = std::chrono::seconds(1);
constexpr Duration kFlushPollInterval = std::chrono::milliseconds(1);

class Agent : public MembershipHost {
 public:
  Agent(const JobDescription& job, AgentOptions options, DuplexDescriptors launcher, FabricChoice fabric)
      : job_(job),
        options_(std::move(options)),
        launcher_(loop_, std::move(launcher), std::bind_front(&Agent::handle_launcher_message, this),
                  [this] { is_launcher_closed_ = true; }),
        heartbeat_timer_(loop_, kLauncherHeartbeatInterval,
                         [this](Duration) {
                           send_heartbeat();
                           check_for_free_descriptor();
                         }),
        has_shared_stderr_(!options_.task_sockets.empty()),
        processes_(create_rank_processes(options_)),
        output_sync_(loop_, std::bind_front(&Agent::send_to_launcher, this)),
        signal_scope_(loop_, job, options_.slot, options_.slurm_daemon_pid, processes_->signal_state,
                      create_signal_handlers()),
        start_timer_(
            std::in_place, job, 1,
            format_text("mpiexec: the disk of --node-index {} ({}) has stalled for {:g} s in {}; its agent exits\n",
                        options_.slot, get_host_name(), job.storage_timeout_s, job.checkpoint_directory)),
        listener_(loop_, options_.key, std::move(options_.endpoint.socket)),
        mesh_(
            loop_, listener_, options_.endpoint.address,
            {std::bind_front(&Agent::handle_mesh_message, this), std::bind_front(&Agent::handle_connect_error, this)}),
        usable_rendezvous_addresses_(options_.rendezvous_addresses.begin(), options_.rendezvous_addresses.end()),
        membership_(std::in_place, create_membership_options(job, options_), *this),
        membership_timer_(loop_, [this] { membership_->handle_timer(); }),
        slow_vote_timer_(loop_, [this] { checkpoint_service_->probe_disk([] {}); }),
        fabric_(std::move(fabric), options_.slot,
                [this](const std::string& text) { send_to_launcher(Diagnostic{text}); }) {
    processes_->signal_state.try_stop_job = [this] { return stop_scheduler_.try_stop_for_signal(); };
    processes_->watchdog_lease = options_.watchdog_lease;
    if (job.checkpoint_directory.empty()) return;
    vote_file_.emplace(loop_, job.get_node_directory(options_.slot));
    checkpoint_service_.emplace(loop_, job);
  }

  void run() {
    const Bytes record = vote_file_ ? vote_file_->read_record() : Bytes();
    send_heartbeat();
    membership_->start(record);
    start_timer_.reset();
    while (!outcome_ && !is_launcher_closed_ && !has_disk_failed_ && !is_drained_) {
      loop_.run_once();
      if (std::exchange(should_join_next_job_, false) && !outcome_) restart_membership();
    }
    signal_scope_.handle_job_end();
    attempt_.reset();
    if (is_launcher_closed_ && !outcome_) return;
    const bool has_finished = outcome_ && outcome_->exit_status == 0 && !stop_scheduler_.has_ended_for_signal();
    if (has_finished && checkpoint_service_) checkpoint_service_->handle_job_success();
    if (has_finished) journal_.thread.handle_job_success([this] { return is_launcher_closed_; });
    if (outcome_ && checkpoint_service_ && !membership_->is_attempt_superseded()) archive_last_checkpoint(has_finished);
    while (is_shutting_down_ && !membership_->has_ended() && !is_launcher_closed_) loop_.run_once();
    if (is_drained_ && !outcome_ && job_.is_join_mode)
      outcome_ = {kStoppedExitStatus, "this host has been drained, and the job continues without it"};
    if (outcome_) send_to_launcher(*outcome_);
    const TimePoint deadline = Clock::now() + kFlushTimeout;
    while (!launcher_.is_flushed() || (!mesh_.is_flushed() && Clock::now() < deadline)) {
      loop_.run_once(kFlushPollInterval);
    }
  }

  void wait_for_output() { processes_.reset(); }
  bool is_output_reported_pending() const { return pending_flush_count_ > 0; }
  bool has_left_job() const { return has_disk_failed_ && !outcome_; }

  TimePoint get_time() override { return Clock::now(); }
  double get_lease_time_s() override { return read_lease_clock_s(); }
  void set_timer(TimePoint deadline) override { membership_timer_.start_at(deadline); }
  void send_message(const std::string& address, ByteView message) override {
    mesh_.send(resolve_address(address), message);
  }

  void keep_connection_open(const std::string& address) override { mesh_.keep_open(resolve_address(address)); }

  void persist_record(Bytes record, VoterRole role) override {
    if (!vote_file_) return membership_->handle_record_persisted();
    slow_vote_timer_.start_after(kSlowVoteDuration);
    vote_file_->write_record(std::move(record), role, [this](const storage::Outcome& failure, bool is_stale) {
      slow_vote_timer_.cancel();
      if (is_stale) return leave_job(format_text("the disk of {} returns errors: {}", get_host_name(), failure->text));
      if (failure && failure->error_class == ErrorClass::kIo && is_standing_by_)
        leave_job(format_text("the disk of a spare ({}) returns errors: {}", get_host_name(), failure->text));
      membership_->handle_record_persisted();
    });
  }

  void persist_last_record(Bytes record, VoterRole role) override {
    if (vote_file_) vote_file_->write_record(std::move(record), role, [](const storage::Outcome&, bool) {});
  }

  std::vector<int> list_linked_nodes() override {
    return attempt_ ? attempt_->list_linked_nodes() : std::vector<int>();
  }

  std::string format_resume_hint() override { return job_.format_resume_hint(is_checkpoint_known_); }

  void start_attempt(const Roster& roster, int node_index) override {
    is_standing_by_ = false;
    record_phase(format_text("planned {}", roster.epoch).c_str());
    signal_scope_.handle_attempt_start(node_index, static_cast<int>(roster.nodes.size()));
    if (roster.move) {
      send_to_launcher(Diagnostic{roster.restart_text, roster.epoch});
    } else if (roster.get_restart_count() > 0) {
      const std::string text =
          format_text("{}\nrestarting the job (restart {})", roster.restart_text, roster.get_restart_count());
      send_to_launcher(Diagnostic{text, roster.epoch});
    } else {
      send_to_launcher(StartNotice());
    }
    // The previous attempt may be on the call stack, so the event loop replaces it.
    post_attempt_command([this, roster, node_index] { create_attempt(roster, node_index); });
  }

  void renew_lease(const Lease& lease) override {
    post_attempt_command([this, lease] { attempt_ ? attempt_->renew_lease(lease) : void(); });
  }

  void end_lease() override {
    post_attempt_command([this] { attempt_ ? attempt_->get_ranks().end_lease() : void(); });
  }

  void stop_attempt(const StopCause& cause) override {
    record_phase("stopped");
    post_attempt_command([this, cause] { attempt_ ? attempt_->stop(cause) : void(); });
  }

  void raise_failure(const StopCause& failure) override {
    post_attempt_command([this, failure] { attempt_ ? attempt_->get_ranks().raise_failure(failure) : void(); });
  }

  void handle_members(const Roster& roster, const std::vector<Member>& spares) override {
    post_attempt_command([this, roster, spares] {
      if (attempt_ && std::ranges::count(roster.nodes, membership_->get_own_member()) == 0) vacate_host(roster);
      report_departure(roster);
      moves_.handle_members(roster, spares);
      if (checkpoint_service_)
        checkpoint_service_->handle_members(roster, spares, membership_->get_own_member(), options_.slot, listener_);
      event_log_.record_event("epoch", std::to_string(roster.epoch));
    });
  }

  void handle_loss_prediction(const LossPrediction& prediction) override {
    post_attempt_command(
        [this, prediction] { checkpoint_service_ ? checkpoint_service_->handle_loss_prediction(prediction) : void(); });
  }

  void deliver_notice(ByteView notice) override {
    post_attempt_command([this, value = decode<Notice>(notice)] {
      if (const auto* report = std::get_if<SignalReport>(&value)) return signal_scope_.handle_report(*report);
      if (const auto* delivery = std::get_if<SignalDelivery>(&value)) return signal_scope_.handle_delivery(*delivery);
      if (const auto* move = std::get_if<MoveNotice>(&value)) return moves_.handle_notice(*move);
      if (const auto* speed = std::get_if<SpeedNotice>(&value)) return slow_hosts_.handle_notice(*speed);
      if (const auto* size = std::get_if<RankSizeNotice>(&value)) {
        rank_sizes_.handle_notice(*size);
        return event_log_.record_event("rank_size", std::to_string(size->byte_count));
      }
      if (const auto* host = std::get_if<HostNotice>(&value)) {
        const std::optional<std::string> warning = compare_hosts(*host, {get_host_name(), read_host_fingerprint()});
        return warning ? send_to_launcher(Diagnostic{*warning}) : void();
      }
      if (attempt_) attempt_->handle_remote_exit(std::get<StopCause>(value));
    });
  }

  void handle_checkpoint(const CheckpointSummary& checkpoint) override {
    if (!std::exchange(is_checkpoint_known_, true)) send_to_launcher(CheckpointNotice());
    if (checkpoint_service_) checkpoint_service_->prepare_for_checkpoint(checkpoint);
    event_log_.record_event("checkpoint", std::to_string(checkpoint.step));
  }

  void handle_checkpoint_acknowledged(std::uint64_t version) override {
    post_attempt_command([this, version] { attempt_ ? attempt_->handle_checkpoint_acknowledged(version) : void(); });
  }

  void join_next_job() override { should_join_next_job_ = true; }

  void end_job(const JobOutcome& outcome, bool is_reporter) override {
    is_shutting_down_ = true;
    outcome_ = is_reporter || !has_shared_stderr_ ? outcome : JobOutcome{outcome.exit_status};
    if (!job_.should_print_report || !outcome_->profile) return;
    // The cause of a failure stays in the last lines.
    const std::string network = job_.network_description.empty() ? "" : "\nnetwork: " + job_.network_description;
    outcome_->text = format_profile_text(*outcome_->profile, job_.placement) + network + '\n' + outcome_->text;
  }

 private:
  std::unique_ptr<RankProcesses> create_rank_processes(const AgentOptions& options) {
    if (!options.task_sockets.empty())
      return std::make_unique<AttachedRanks>(loop_, options.task_sockets, options.signal_recorder_pid);
    return std::make_unique<ChildRanks>(loop_, job_, options.rank_descriptor_limit, create_input_handlers());
  }

  SignalScope::Handlers create_signal_handlers() {
    return {.on_user_signal = std::bind_front(&Agent::handle_user_signal, this),
            .broadcast_report =
                [this](const SignalReport& report) { membership_->broadcast_notice(encode(Notice(report))); },
            .on_interrupt =
                [this](const StopCause& cause) {
                  membership_->report_cause(cause);
                  post_attempt_command([this] { attempt_ ? attempt_->report_result_if_complete() : void(); });
                },
            .drain_host = std::bind_front(&Agent::drain_host, this)};
  }

  SlowHostService::Handlers create_slow_host_handlers() {
    return {[this](const Member& recipient, const SpeedNotice& notice) {
              membership_->send_notice(recipient, encode(Notice(notice)));
            },
            [this] { return membership_->get_own_member(); },
            [this](const std::string& text) { send_to_launcher(Diagnostic{text}); },
            std::bind_front(&EventLog::record_event, &event_log_)};
  }

  MoveService::Handlers create_move_handlers() {
    return {.send_notice =
                [this](const Member& recipient, const MoveNotice& notice) {
                  membership_->send_notice(recipient, encode(Notice(notice)));
                },
            .get_own_member = [this] { return membership_->get_own_member(); },
            .on_dismissed = [this] { is_drained_ = true; },
            .print_diagnostic = [this](const std::string& text) { send_to_launcher(Diagnostic{text}); }};
  }

  // A vacated host's sockets for `libra` would get no answer, and it needs its memory to take a node again.
  void vacate_host(const Roster& next_roster) {
    attempt_->close_image_commands(next_roster);
    if (checkpoint_service_) checkpoint_service_->get_capture_thread().close_files();
    if ((next_roster.move || attempt_->get_ranks().is_holding_ranks()) && attempt_->have_ranks_ended())
      attempt_.reset();
  }

  // In join mode the output of this host's ranks would otherwise end without a reason.
  void report_departure(const Roster& next_roster) {
    const auto is_node = [this](const Roster& roster) {
      return std::ranges::count(roster.nodes, membership_->get_own_member()) > 0;
    };
    if (job_.is_join_mode && next_roster.move && is_node(moves_.get_roster()) && !is_node(next_roster))
      send_to_launcher(
          Diagnostic{next_roster.restart_text + "\nthe ranks of this host and their output continue on another one"});
  }

  // Most jobs cannot move at all, which needs no message.
  void drain_host(const std::function<void()>& on_failure) {
    const Member& self = membership_->get_own_member();
    if (!checkpoint_service_ || job_.max_restarts == 0 || !attempt_ || !attempt_->is_running()) return on_failure();
    moves_.request_move({{{self}}, true, "SIGTERM"}, [this, on_failure](const MoveResult& result) {
      if (result.has_succeeded || result.is_unconfirmed) return;
      send_to_launcher(Diagnostic{format_text("cannot move the ranks off {}: {}", get_host_name(), result.text)});
      on_failure();
    });
  }

  StopScheduler::Handlers create_stop_handlers() {
    return {
        .is_first_node = [this] { return attempt_ && signal_scope_.is_first_node(); },
        .has_checkpoint = [this] { return is_checkpoint_known_; },
        .get_readiness = [this] { return attempt_ ? attempt_->get_stop_readiness() : StopReadiness::kImpossible; },
        .get_longest_archive_copy =
            [this] { return checkpoint_service_ ? checkpoint_service_->get_longest_archive_copy() : Duration::zero(); },
        .request_stop = [this] { attempt_->request_stop(); },
        .interrupt_job = [this](const auto&... causes) { attempt_->interrupt_job(causes...); },
        .print_diagnostic = [this](const std::string& text) { send_to_launcher(Diagnostic{text}); }};
  }

  void handle_user_signal(int signal_number) {
    stop_scheduler_.record_user_signal();
    if (!attempt_) {
      processes_->signal_state.pending_signals[signal_number] = Clock::now();
      return;
    }
    attempt_->postpone_move();
    attempt_->get_ranks().send_signal(signal_number);
    if (signal_scope_.is_first_node() && !attempt_->has_failure())
      membership_->broadcast_notice(encode(Notice(SignalDelivery{signal_number})));
  }

  RankInput::Handlers create_input_handlers() {
    return {std::bind_front(&Agent::send_to_launcher, this),
            [this](const InputSummary& input) { membership_->report_input(input); },
            [this](std::uint64_t epoch, std::string text) {
              // After a restart, membership appends the hint.
              if (const std::string hint = format_resume_hint(); epoch == 1 && !hint.empty()) text += '\n' + hint;
              membership_->report_cause({StopKind::kInterrupt, 1, std::move(text)});
            }};
  }

  // Storage starts again too, since its memory and its lock belong to the old job.
  void restart_membership() {
    send_to_launcher(Diagnostic{"this standby has lost its job, and joins the one that the other hosts have started"});
    attempt_.reset();
    checkpoint_service_.emplace(loop_, job_);
    is_standing_by_ = true;
    first_attempt_time_ = TimePoint::max();
    membership_.emplace(create_membership_options(job_, options_), *this);
    membership_->start(vote_file_->read_record());
  }

  void report_pending_output() {
    ++pending_flush_count_;
    send_to_launcher(FlushNotice{.is_pending = true});
    processes_->flush_output(
        [this] { loop_.post([this] { send_to_launcher(FlushNotice{.is_pending = --pending_flush_count_ > 0}); }); });
  }

  void archive_last_checkpoint(bool has_finished) {
    const std::optional<std::string> error_text =
        checkpoint_service_->archive_last_checkpoint(has_finished, [this] { return is_launcher_closed_; });
    send_to_launcher(error_text ? AgentMessage(ArchiveFailure{*error_text}) : ArchiveSuccess());
    membership_->report_last_copy(error_text.value_or(""));
  }

  void post_attempt_command(std::function<void()> command) {
    loop_.post([this, command = std::move(command)] { outcome_ || has_disk_failed_ ? void() : command(); });
  }

  // The other agents take the exit for the loss of this host, so it gets no node index and no vote again.
  void leave_job(const std::string& reason) {
    if (!std::exchange(has_disk_failed_, true)) send_to_launcher(Diagnostic{reason + "; its agent exits"});
  }

  void create_attempt(const Roster& roster, int node_index) {
    CheckpointService* storage = checkpoint_service_ ? &*checkpoint_service_ : nullptr;
    const auto print_diagnostic = [this](const std::string& text) { send_to_launcher(Diagnostic{text}); };
    if (job_.max_restarts > 0 && job_.should_restart_on_survivors) rank_sizes_.start_attempt(roster, node_index);
    first_attempt_time_ = std::min(first_attempt_time_, Clock::now());
    try {
      std::optional<HeldRanks> held_ranks = attempt_ ? attempt_->release_held_ranks(roster) : std::nullopt;
      if (attempt_ && roster.move && attempt_->get_ranks().get_held_rank_failure())
        membership_->report_cause(*attempt_->get_ranks().get_held_rank_failure());
      attempt_.emplace(
          AgentContext{loop_, job_, listener_, *membership_, *processes_, storage, print_diagnostic,
                       std::bind_front(&Agent::leave_job, this), first_attempt_time_,
                       std::bind_front(&Agent::report_pending_output, this), journal_, output_sync_,
                       [this] { send_to_launcher(FinalImageNotice()); }, stop_scheduler_, moves_, slow_hosts_, fabric_},
          roster, node_index, std::move(held_ranks), attempt_ ? attempt_->release_image_commands(roster) : nullptr);
      if (is_suspended_) attempt_->get_ranks().send_signal(SIGSTOP, true);
    } catch (const Error& error) {
      if (roster.move) processes_->kill_remaining_processes();
      membership_->report_cause(
          {StopKind::kInterrupt, 1,
           format_text("node {} ({}): {}", roster.node_numbers[node_index], get_host_name(), error.what())});
      membership_->handle_attempt_ended({.exit_status = 1});
    }
  }

  void handle_mesh_message(const Address& source, ByteView message) {
    event_log_.record_message(source, options_.endpoint.address);
    usable_rendezvous_addresses_.clear();
    membership_->handle_message(message);
  }

  RefusalKind classify_refusal(const Address& destination) const {
    if (mesh_.has_peer_closed(destination)) return RefusalKind::kExit;
    if (!is_local_address(destination) || has_local_listener(destination)) return RefusalKind::kUnverified;
    return is_loopback(destination) ? RefusalKind::kExit : RefusalKind::kLocal;
  }

  void handle_connect_error(const Address& destination, ConnectError error) {
    const std::string address = format_address(destination);
    if (error == ConnectError::kRefused) membership_->handle_connection_refused(address, classify_refusal(destination));
    if (error == ConnectError::kRefused) moves_.get_transfers().handle_connection_refused(destination);
    if (error != ConnectError::kKeyMismatch || usable_rendezvous_addresses_.erase(destination) == 0) return;
    if (usable_rendezvous_addresses_.empty()) {
      outcome_ = {1, format_text("the job at --rendezvous={} has another key than --key-file", address)};
    }
  }

  void send_to_launcher(const AgentMessage& message) { launcher_.send_message(encode(message)); }

  void send_heartbeat() {
    if (launcher_.is_flushed()) send_to_launcher(AgentHeartbeat());
  }

  // Connections are retried without an error, so the job would stall or lose this node without a reason.
  void check_for_free_descriptor() {
    if (has_reported_descriptor_limit_) return;
    const FileDescriptor probe(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
    if (probe || errno != EMFILE) return;
    has_reported_descriptor_limit_ = true;
    send_to_launcher(
        Diagnostic{format_text("warning: the agent of --node-index {} ({}) has no free file descriptor and can make no "
                               "connection; raise ulimit -Hn",
                               options_.slot, get_host_name())});
  }

  void handle_launcher_message(ByteView message) {
    std::visit([this](const auto& request) { handle_request(request); }, decode<LauncherMessage>(message));
  }

  void handle_request(const InputReply& reply) { processes_->handle_input_reply(reply); }

  void handle_request(const OutputSyncMarker& marker) { output_sync_.handle_launcher_reply(marker); }

  void handle_request(const InterruptRequest& request) {
    signal_scope_.handle_launcher_interrupt({StopKind::kInterrupt, request.exit_status, request.text});
  }

  void handle_request(const SignalRequest& request) {
    if (is_user_signal(request.signal_number)) return signal_scope_.handle_launcher_signal(request.signal_number);
    if (request.is_job_wide && (request.signal_number == SIGSTOP || request.signal_number == SIGCONT))
      is_suspended_ = request.signal_number == SIGSTOP;
    if (attempt_) attempt_->get_ranks().send_signal(request.signal_number, request.is_job_wide);
    event_log_.record_event("signal", std::to_string(request.signal_number));
  }

  const JobDescription& job_;
  AgentOptions options_;
  EventLoop loop_;
  MessageStream launcher_;
  bool is_launcher_closed_ = false;
  ObserverTimer heartbeat_timer_;
  bool has_shared_stderr_;  // with the launchers of the other nodes
  std::unique_ptr<RankProcesses> processes_;
  OutputSync output_sync_;
  SignalScope signal_scope_;
  std::optional<ExitTimer> start_timer_;  // until the first reads of the disk have returned
  EventLog event_log_;
  Listener listener_;
  Mesh mesh_;
  // Those that have not rejected the job key. Empty once any agent has been heard.
  std::set<Address> usable_rendezvous_addresses_;
  std::optional<Membership> membership_;
  Timer membership_timer_;
  // The disk watchdog sees only the storage thread, which may be idle during a vote, so that gets a write too.
  Timer slow_vote_timer_;
  std::optional<VoteFile> vote_file_;
  std::optional<CheckpointService> checkpoint_service_;
  JobJournal journal_{loop_};
  StopScheduler stop_scheduler_{loop_, job_, create_stop_handlers()};
  MoveService moves_{loop_, job_, listener_, create_move_handlers()};
  SlowHostService slow_hosts_{loop_, job_, moves_, create_slow_host_handlers()};
  RankSizeService rank_sizes_{loop_, processes_->size_meter,
                              [this](const Member& recipient, const RankSizeNotice& notice) {
                                membership_->send_notice(recipient, encode(Notice(notice)));
                              }};
  HostFabric fabric_;
  bool is_drained_ = false;
  bool is_checkpoint_known_ = false;
  bool is_standing_by_ = true;  // until the first attempt
  bool is_suspended_ = false;
  bool has_disk_failed_ = false;
  bool has_reported_descriptor_limit_ = false;
  bool should_join_next_job_ = false;
  bool is_shutting_down_ = false;
  int pending_flush_count_ = 0;
  TimePoint first_attempt_time_ = TimePoint::max();
  std::optional<Attempt> attempt_;
  std::optional<JobOutcome> outcome_;
};

void send_heartbeats(const std::stop_token& stop, int pipe) {
  const std::string frame = frame_message(encode(AgentMessage(AgentHeartbeat())));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop, kLauncherHeartbeatInterval, [&] { return stop.stop_requested(); })) {
    write_blocking(pipe, frame);
  }
}

}  // namespace

void run_agent(const JobDescription& job, AgentOptions options, DuplexDescriptors launcher) {
  block_signals(list_job_signals({get_relay_signal()}));
  const FileDescriptor heartbeat_pipe(::fcntl(launcher.write_end.get(), F_DUPFD_CLOEXEC, 0));
  std::jthread heartbeat_thread;
  std::optional<ExitTimer> exit_timer;
  FabricChoice fabric = choose_fabric(job, options.endpoint.address, [&] {
    write_blocking(heartbeat_pipe.get(), frame_message(encode(AgentMessage(AgentHeartbeat()))));
  });
  Agent agent(job, std::move(options), std::move(launcher), std::move(fabric));
  agent.run();
  // Stdout may be blocked, and the agent's destructor waits for a slow disk.
  heartbeat_thread = std::jthread(send_heartbeats, heartbeat_pipe.get());
  agent.wait_for_output();
  if (agent.is_output_reported_pending())
    write_blocking(heartbeat_pipe.get(), frame_message(encode(AgentMessage(FlushNotice{.is_pending = false}))));
  if (agent.has_left_job()) std::_Exit(1);
  exit_timer.emplace(job, 0, "");
}

}  // namespace libra
