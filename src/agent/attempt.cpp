#include "agent/attempt.h"

#include <algorithm>
#include <numeric>

#include "agent/images/segment_image.h"
#include "agent/resources/host_sharing.h"
#include "agent/resources/memory_headroom.h"
#include "base/rank_list.h"
#include "deadlock/status_text.h"
#include "process/process_tree.h"

namespace libra {
namespace {

// The restart undoes all that ranks with an image do after the loss of a node, and waits for the one that computes
// longest.
constexpr Duration kImageGracePeriod = std::chrono::seconds(1);
constexpr Duration kFinalImagePollInterval = std::chrono::seconds(1);

LinkSetConfig create_link_config(const AgentContext& agent, const Roster& roster, int node_index,
                                 const std::shared_ptr<RecentBlockages>& blockages) {
  LinkSetConfig links{&agent.listener, {.job_id = roster.job_id, .epoch = roster.epoch}, node_index};
  for (const Member& member : roster.nodes) links.node_addresses.push_back(resolve_address(member.address));
  links.on_blocked = [&loop = agent.loop, &membership = agent.membership, epoch = roster.epoch, blockages](
                         int peer_index, Duration time) {
    blockages->record_blockage(peer_index, Clock::now());
    loop.post([=, &membership] { membership.report_blocked_link(epoch, peer_index, time); });
  };
  return links;
}

NodeConfiguration create_node_configuration(const AgentContext& agent, const Roster& roster, int node_index) {
  const JobDescription& job = agent.job;
  const HostSharing host = compute_host_sharing(roster, roster.placement, node_index);
  return {.placement = roster.placement,
          .node_index = node_index,
          .host_process_count = host.rank_count + host.node_count,
          .host_rank_count = host.rank_count,
          .is_strict_send = job.is_strict_send,
          .has_checkpoint_directory = !job.checkpoint_directory.empty(),
          .is_profiled = job.is_profiled(),
          .network_mode = job.network_mode,
          .has_fabric = !agent.fabric.get_settings().provider.empty(),
          .heartbeat_interval_ms = select_heartbeat_interval_ms(job.failure_timeout_s),
          .takes_images = !job.checkpoint_directory.empty() && job.checkpoint_mode != CheckpointMode::kApplication &&
                          !agent.processes.find_image_obstacle(),
          .ignores_checkpoint_calls = job.checkpoint_mode == CheckpointMode::kImage};
}

}  // namespace

Attempt::Attempt(const AgentContext& agent, Roster roster, int node_index, std::optional<HeldRanks> held_ranks,
                 std::unique_ptr<ImageCommandServer> image_commands)
    : agent_(agent),
      roster_(std::move(roster)),
      profiler_(agent.first_attempt_time),
      blockages_(std::make_shared<RecentBlockages>(roster_.nodes.size())),
      links_(create_link_config(agent, roster_, node_index, blockages_)),
      segments_(create_node_configuration(agent, roster_, node_index)),
      routers_(segments_, links_),
      link_broker_(agent.loop, segments_, links_, agent.fabric),
      early_exit_detector_(
          agent.loop, segments_,
          [this](const StopCause& cause) { agent_.membership.broadcast_notice(encode(Notice(cause))); },
          [this](const StopCause& cause) { agent_.membership.report_cause(cause); }),
      journal_(agent.loop, agent.job, agent.journal, node_index, create_journal_handlers()),
      ranks_(agent.loop, agent.job, roster_, segments_, agent.processes, create_rank_handlers()),
      deadlock_service_(agent.loop, segments_, links_, create_deadlock_handlers()),
      progress_service_({agent.loop, agent.job, segments_, agent.processes, agent.slow_hosts,
                         std::bind_front(&AttemptProfiler::record_slow_host, &profiler_)},
                        create_progress_handlers()),
      balance_service_(agent.loop, segments_, agent.processes, agent.job.balance),
      save_pacer_(agent.loop, agent.job, segments_, agent.checkpoint_service),
      link_tester_(agent.loop, links_, [this] { report_result_if_complete(); }),
      deferral_timer_(agent.loop, [this] { end_deferral(); }) {
  end_pause_phase(PausePhase::kDecision);
  if (agent_.checkpoint_service == nullptr) {
    routers_.start_threads();
    ranks_.start_ranks();
  } else {
    const auto read_path_uses = [this](PathUseReader& reader) {
      return reader.read_uses(journal_.get_state(), segments_.get_first_rank(), segments_.get_local_rank_count());
    };
    const ImageContext context{agent.loop,
                               agent.job,
                               roster_,
                               segments_,
                               routers_,
                               agent.processes,
                               *agent.checkpoint_service,
                               std::bind_front(read_path_uses, std::ref(path_use_reader_))};
    images_.emplace(context, links_, std::move(image_commands), create_image_handlers());
    move_rounds_.emplace(
        MoveRounds::Dependencies{context, *images_, agent.moves, agent.membership, agent.output_sync,
                                 [read_path_uses] {
                                   PathUseReader reader;
                                   return read_path_uses(reader);
                                 },
                                 std::bind_front(&RankSupervisor::defer_user_signals, &ranks_),
                                 [this](Duration stall_time) { profiler_.record_image_stall(segments_, stall_time); }},
        links_);
    if (held_ranks) adopt_ranks(std::move(*held_ranks));
    agent_.checkpoint_service->prepare_attempt(roster_, links_, create_storage_handlers());
    disk_watchdog_.emplace(
        agent.loop, links_, *agent_.checkpoint_service, convert_to_duration(agent.job.storage_timeout_s),
        DiskWatchdog::Handlers{
            [this](Duration stall) {
              handle_disk_failure(format_text("has stalled for {:.1f} s", convert_to_seconds(stall)));
            },
            std::bind_front(&Attempt::handle_slow_disk, this), std::bind_front(&Attempt::print_job_message, this)});
  }
}

Attempt::~Attempt() { end_storage_attempt(); }

// The parts of this attempt use its mappings of the segments until their end.
std::optional<HeldRanks> Attempt::release_held_ranks(const Roster& next_roster) {
  if (!ranks_.is_holding_ranks() || !next_roster.move || next_roster.move->id != held_move_id_) return std::nullopt;
  std::vector<NodeSegment> segments;
  for (const NodeSegment& segment : segments_.get_nodes()) segments.push_back(reattach_segment(segment));
  return HeldRanks{std::move(segments), ranks_.release_ranks(), images_->get_channels().release_ranks(),
                   link_broker_.release_ranks(), journal_.release_state_file()};
}

std::unique_ptr<ImageCommandServer> Attempt::release_image_commands(const Roster& next_roster) {
  return is_continued_by(next_roster) ? images_->release_commands() : nullptr;
}

void Attempt::close_image_commands(const Roster& next_roster) {
  if (images_) images_->close_commands(is_continued_by(next_roster));
}

bool Attempt::is_continued_by(const Roster& next_roster) const {
  return next_roster.move && next_roster.epoch == roster_.epoch + 1;
}

void Attempt::adopt_ranks(HeldRanks ranks) {
  has_adopted_ranks_ = true;
  segments_.set_ranks_frozen(true);
  segments_.replace_nodes(std::move(ranks.segments));
  ranks_.adopt_ranks(std::move(ranks.connections));
  images_->get_channels().adopt_ranks(std::move(ranks.image_connections));
  link_broker_.adopt_ranks(std::move(ranks.broker_sockets));
  journal_.adopt_state_file(std::move(ranks.journal_state));
}

// Returns whether their processes outlive the attempt. Adopted ranks that have not run do so for a reversal.
bool Attempt::hold_ranks_for_move(const StopCause& cause) {
  const bool has_handed_over = cause.move && move_rounds_->has_handed_over(cause.move->id);
  const bool are_ranks_unreleased = has_adopted_ranks_ && !images_->have_ranks_run();
  if (!has_handed_over && !are_ranks_unreleased && !ranks_.is_holding_ranks()) return false;
  if (has_handed_over) images_->end_moved_nodes();
  const bool should_hold = has_handed_over ? move_rounds_->do_ranks_stay() : cause.move.has_value();
  const bool is_holding = should_hold && ranks_.hold_ranks();
  if (!is_holding) ranks_.discard_ranks();
  if (has_handed_over || is_holding) held_move_id_ = cause.move->id;
  return is_holding;
}

RankSupervisor::Handlers Attempt::create_rank_handlers() {
  return {.on_cause = [this](StopCause cause) { agent_.membership.report_cause(std::move(cause)); },
          .on_early_exit = [this](const StopCause& cause) { early_exit_detector_.handle_local_exit(cause); },
          .on_message = std::bind_front(&Attempt::handle_rank_message, this),
          .on_ended = std::bind_front(&Attempt::handle_ranks_ended, this),
          .on_crash = [this](const std::vector<int>& ranks) { agent_.membership.report_failed_ranks(ranks); },
          .on_unusable_host =
              [this](const std::string& error) {
                handle_host_failure(format_text("{} cannot start the program: {}", format_own_node(), error));
              },
          .prepare_start = [this](RankStart& start) { images_ ? images_->prepare_rank_start(start) : void(); },
          .on_exit = [this](int local_index) { images_ ? images_->handle_rank_exit(local_index) : void(); },
          .on_adopted = [this] { images_->handle_restored_ranks(); }};
}

ImageService::Handlers Attempt::create_image_handlers() {
  return {.on_cause = std::bind_front(&Attempt::handle_image_cause, this),
          .on_restore_refused =
              [this](const std::string& text) {
                handle_restore_failure({ErrorClass::kOther, text});
              },
          .on_frozen = [this](std::uint32_t save_number) { journal_.pass_boundary(save_number); },
          .on_unsupported = [this] { journal_.handle_image_refusal(); },
          .on_captured =
              [this](Duration stall_time) {
                profiler_.record_image_stall(segments_, stall_time);
                agent_.stop_scheduler.record_stall(stall_time);
              },
          .get_paced_time = [this] { return save_pacer_.get_paced_time(); },
          .get_job_time = [this] { return agent_.stop_scheduler.get_elapsed_time(); },
          .on_save_ended = std::bind_front(&Attempt::handle_image_save_end, this),
          .on_restored = [this] { end_pause_phase(PausePhase::kRestore); },
          .on_released =
              [this] {
                move_rounds_->handle_ranks_running();
                if (roster_.move) profiler_.record_move_pause(agent_.moves.get_pause_meter().get_pause());
              },
          .print_diagnostic = agent_.print_diagnostic};
}

DeadlockService::Handlers Attempt::create_deadlock_handlers() {
  return {.on_query =
              [this](int local_index, ByteView body) {
                ranks_.send_message(local_index, {ControlService::kDeadlock, Bytes(body.begin(), body.end())});
              },
          .on_deadlock = [this] { agent_.membership.report_deadlock(); },
          .on_wait = [this](int local_index) { progress_service_.get_monitor().record_wait(local_index); },
          .on_progress_summary =
              [this](int node_index, ProgressSummary summary) {
                progress_service_.get_monitor().handle_summary(node_index, std::move(summary));
              },
          .on_diagnostic = agent_.print_diagnostic,
          .format_status = std::bind_front(&Attempt::format_status, this)};
}

ProgressMonitor::Handlers Attempt::create_progress_handlers() {
  return {.send_to_parent = std::bind_front(&DeadlockService::send_progress_summary, &deadlock_service_),
          .format_node =
              [this](int index) {
                return format_text("node {} ({})", roster_.node_numbers[index], roster_.nodes[index].host_name);
              },
          .on_note = agent_.print_diagnostic,
          .on_timeout =
              [this](const std::vector<int>& ranks, const std::string& text) {
                agent_.membership.report_cause(
                    {.text = text, .failed_ranks = ranks, .failure_kind = FailureKind::kNoProgress});
              }};
}

StorageHandlers Attempt::create_storage_handlers() {
  return {.on_prepared = std::bind_front(&Attempt::handle_storage_prepared, this),
          .on_reply = std::bind_front(&Attempt::send_storage_reply, this),
          .on_confirmed = std::bind_front(&Attempt::handle_confirmation, this),
          .on_redundancy_changed =
              [this](const RedundancyStatus& status) {
                redundancy_ = status;
                update_move_storage_state();
                if (needs_other_placement_) request_placement_once_repaired();
                report_result_if_complete();
              },
          .on_disk_failed = [this](const std::string& text) { handle_disk_failure("returns errors: " + text); },
          .on_rank_disk_error =
              [this](int rank, const std::string& text) {
                agent_.membership.report_cause(
                    {StopKind::kFailure, 1, format_text("rank {} failed: {}", rank, text), {rank}});
              },
          .on_message = std::bind_front(&Attempt::print_job_message, this),
          .on_linked = [this](int node_index) { storage_peers_.insert(node_index); },
          .on_journal_position =
              [this](const JournalPosition& position) {
                journal_.handle_position(journal_position_ = position);
                update_move_storage_state();
              },
          .on_save_started =
              [this](std::set<std::string> paths) {
                profiler_.handle_save_started(segments_);
                sync_output(std::move(paths));
              },
          .on_transfer = std::bind_front(&SavePacer::handle_transfer, &save_pacer_)};
}

AttemptJournal::Handlers Attempt::create_journal_handlers() {
  return {std::bind_front(&CheckpointService::reduce_rollback_report, agent_.checkpoint_service),
          std::bind_front(&Attempt::print_job_message, this), agent_.print_diagnostic,
          std::bind_front(&Attempt::report_result_if_complete, this)};
}

void Attempt::renew_lease(const Lease& lease) {
  journal_.renew_lease(lease);
  ranks_.renew_lease(lease);
}

// Ranks that would die from SIGTERM get an image first.
void Attempt::stop(const StopCause& cause) {
  save_pacer_.disable();
  const bool is_holding_ranks = hold_ranks_for_move(cause);
  if (move_rounds_) move_rounds_->stop(held_move_id_ != 0);
  if (is_holding_ranks) {
    is_stopping_ = true;
    images_->stop();
    return have_ranks_ended_ ? void() : handle_ranks_ended({});
  }
  const bool is_termination =
      cause.kind == StopKind::kInterrupt && cause.exit_status == get_signal_exit_status(SIGTERM);
  if (is_termination && images_ && !ranks_.is_signal_expected(SIGTERM)) images_->request_final_image();
  if (!is_termination || !images_ || !images_->is_final_image_pending()) return stop_ranks(cause);
  deferred_cause_ = cause;
  deferral_timer_.start_after(convert_to_duration(agent_.job.grace_period_s));
  agent_.report_final_image();
}

void Attempt::interrupt_job(const StopCause& cause, const std::optional<StopCause>& final_cause) {
  if (deferred_cause_ || (is_stopping_ && !has_failure())) return;
  if (!have_ranks_ended_) revised_cause_ = final_cause;
  agent_.membership.report_cause(have_ranks_ended_ ? final_cause.value_or(cause) : cause);
}

// An image that is under way may take longer than the grace period. Membership's own deadline ends the wait for it.
void Attempt::end_deferral() {
  if (images_->is_final_image_pending() && images_->is_saving() && !has_failure())
    return deferral_timer_.start_after(kFinalImagePollInterval);
  stop_ranks(*std::exchange(deferred_cause_, std::nullopt));
}

// After an interrupt the program may still save a checkpoint within the grace period.
void Attempt::stop_ranks(const StopCause& cause) {
  if (cause.kind == StopKind::kFailure && agent_.job.max_restarts > 0)
    agent_.processes.size_meter.measure_running_processes();
  if (cause.kind == StopKind::kFailure && agent_.checkpoint_service != nullptr) {
    agent_.checkpoint_service->handle_attempt_failure();
    end_storage_attempt();
  }
  if (cause.failure_kind == FailureKind::kCutLink &&
      std::ranges::count(cause.failed_ranks, segments_.get_first_rank()) > 0)
    link_tester_.start_test();
  is_stopping_ = true;
  journal_.stop_rollback();
  is_stopping_at_checkpoint_ = cause.kind == StopKind::kInterrupt && cause.exit_status == kStoppedExitStatus;
  if (images_ && images_->are_ranks_expendable()) ranks_.discard_ranks();
  if (images_) images_->stop();
  ranks_.stop_ranks(cause);
  if (cause.failure_kind == FailureKind::kLostNode && checkpoint_.image_nodes && agent_.job.max_restarts > 0)
    ranks_.limit_grace_period(kImageGracePeriod);
  report_result_if_complete();
}

std::vector<int> Attempt::list_linked_nodes() const {
  std::set<int> nodes = storage_peers_;
  const bool is_large_job = std::ssize(roster_.nodes) >= RecentBlockages::kMinLargeJobNodeCount;
  std::ranges::copy(is_large_job ? blockages_->list_nodes(Clock::now()) : routers_.list_linked_agents(),
                    std::inserter(nodes, nodes.end()));
  if (images_) std::ranges::copy(images_->list_linked_nodes(), std::inserter(nodes, nodes.end()));
  if (move_rounds_) std::ranges::copy(move_rounds_->list_linked_nodes(), std::inserter(nodes, nodes.end()));
  std::ranges::copy(deadlock_service_.list_linked_nodes(), std::inserter(nodes, nodes.end()));
  return {nodes.begin(), nodes.end()};
}

void Attempt::handle_storage_prepared(const AttemptPreparation& preparation) {
  if (preparation.checkpoint) handle_checkpoint(*preparation.checkpoint);
  is_storage_prepared_ = preparation.error.empty();
  if (roster_.move) return is_storage_prepared_ ? continue_moved_nodes() : abandon_move(preparation.error);
  if (!is_storage_prepared_) {
    const StopKind kind = preparation.incomplete_nodes ? StopKind::kFailure : StopKind::kInterrupt;
    return agent_.membership.report_cause({kind, 1, preparation.error, {}, preparation.incomplete_nodes});
  }
  if (is_stopping_) return;
  if (preparation.image_failure) return handle_restore_failure(*preparation.image_failure);
  needs_other_placement_ = checkpoint_.image_nodes && !preparation.image;
  if (needs_other_placement_) return request_placement_once_repaired();
  if (preparation.image) images_->prepare_restore(std::move(*preparation.image));
  if (!preparation.image && !images_->prepare_fresh_start(preparation.checkpoint.has_value())) return;
  if (segments_.get_configuration().takes_images) journal_.expect_images();
  if (segments_.get_configuration().takes_images && roster_.epoch == 1 && links_.node_index == 0)
    agent_.membership.broadcast_notice(encode(Notice(HostNotice{get_host_name(), read_host_fingerprint()})));
  journal_.roll_back_files(preparation.checkpoint ? checkpoint_.describe() : "the job's start", roster_.epoch <= 1,
                           std::bind_front(&Attempt::handle_rollback, this));
  if (!preparation.image) return;
  // No restorer completes before the rollback, which begins only when the lease of every node has started.
  images_->find_restoration()->withhold_files();
  agent_.processes.journal_descriptor = journal_.get_state_descriptor();
  ranks_.start_restorers();
}

void Attempt::continue_moved_nodes() {
  if (is_stopping_) return;
  const MovedNodes& nodes = agent_.moves.get_transfers().get_nodes(roster_.move->id);
  OutputRecovery::Sections sections;
  const storage::Outcome failure = storage::capture_failure([&] {
    std::map<int, std::set<std::string>> changed_paths;
    visit_moved_outputs(nodes, segments_.get_first_rank(), segments_.get_local_rank_count(),
                        [&](int rank, const MovedOutput& output, storage::FilePart section) {
                          sections[rank] = {std::move(section), output.rank_directory};
                          move_rounds_->get_rank_directories().set_earlier_path(rank, output.rank_directory);
                          if (output.changed_paths) changed_paths[rank] = *output.changed_paths;
                        });
    journal_.expect_images();
    journal_.continue_files(roster_.move->continued_generations, changed_paths);
    images_->prepare_restore(load_moved_nodes(nodes, segments_.get_first_rank(), segments_.get_local_rank_count(),
                                              has_adopted_ranks_, agent_.job.checkpoint_directory),
                             checkpoint_.version != 0 && !checkpoint_.image_nodes);
  });
  if (failure) return handle_restore_failure(*failure);
  const auto recover_output = [this, sections = std::make_shared<OutputRecovery::Sections>(std::move(sections))] {
    if (is_stopping_) return;
    agent_.checkpoint_service->recover_output(std::bind_front(&Attempt::handle_output_recovery, this),
                                              std::move(*sections));
  };
  has_adopted_ranks_ ? recover_output()
                     : journal_.undo_abandoned_changes(roster_.move->continued_generations, recover_output);
}

// No rank has run since the move, so they can continue on their old hosts. If that fails too, the job restarts.
void Attempt::abandon_move(const std::string& error_text) {
  StopCause cause{.text = error_text};
  if (!roster_.move->is_reversed()) {
    cause.failure_kind = FailureKind::kPlanned;
    cause.move = roster_.move;
    cause.move->error_text = error_text;
  }
  agent_.membership.report_cause(std::move(cause));
}

void Attempt::end_pause_phase(PausePhase phase) const {
  if (roster_.move) agent_.moves.get_pause_meter().end_phase(phase);
}

void Attempt::update_move_storage_state() {
  move_rounds_->set_storage_state(
      describe_move_storage(roster_.node_numbers[links_.node_index], journal_position_, checkpoint_, redundancy_));
}

// The next attempt may leave hosts out, so their files must be redundant first.
void Attempt::request_placement_once_repaired() {
  save_pacer_.disable();
  if (redundancy_ && redundancy_->is_repairing) return;
  agent_.membership.report_cause(
      {.text = format_text("{} has {} nodes, which this placement on {} hosts would split", checkpoint_.describe(),
                           checkpoint_.image_nodes->get_node_count(), roster_.nodes.size()),
       .failure_kind = FailureKind::kPlanned});
}

// The next recovery repairs a damaged shard, and the job can continue without a replacement host that does not suit.
void Attempt::handle_restore_failure(const storage::Failure& failure) {
  if (roster_.move)
    return abandon_move(format_text("{} cannot restore its ranks: {}", format_own_node(), failure.text));
  const std::string text =
      format_text("{} cannot restore {}: {}", format_own_node(), checkpoint_.describe(), failure.text);
  const bool is_io_error = failure.error_class == ErrorClass::kIo;
  if (!is_io_error && roster_.get_restart_count() > 0 && !agent_.processes.has_run_program)
    return handle_host_failure(text);
  agent_.membership.report_cause({is_io_error ? StopKind::kFailure : StopKind::kInterrupt, 1, text});
}

void Attempt::handle_image_cause(const StopCause& cause) {
  if (deferred_cause_ && cause.exit_status == kStoppedExitStatus) {
    revised_cause_ = cause;
    revised_cause_->text = deferred_cause_->text + '\n' + cause.text;
    deferred_cause_ = cause;
  }
  agent_.membership.report_cause(cause);
}

void Attempt::handle_image_save_end() {
  if (deferred_cause_ && !images_->is_final_image_pending()) deferral_timer_.start_after({});
  for (auto& [local_index, message] : std::exchange(held_requests_, {}))
    handle_rank_message(local_index, std::move(message));
  report_result_if_complete();
}

void Attempt::handle_rollback(const std::string& error) {
  if (!error.empty()) return agent_.membership.report_cause({StopKind::kInterrupt, 1, error});
  agent_.checkpoint_service->recover_output(std::bind_front(&Attempt::handle_output_recovery, this));
}

void Attempt::handle_output_recovery(const OutputRecoveryResult& result) {
  std::ranges::for_each(result.messages, agent_.print_diagnostic);
  journal_.handle_replaced_paths(result.replaced_paths);
  if (!result.error.empty() && roster_.move) return abandon_move(result.error);
  if (!result.error.empty()) return agent_.membership.report_cause({StopKind::kInterrupt, 1, result.error});
  if (!roster_.move && images_->find_restoration() != nullptr) return images_->find_restoration()->provide_files();
  journal_.set_carried_open_paths(result.open_paths);
  agent_.processes.journal_descriptor = journal_.get_state_descriptor();
  end_pause_phase(PausePhase::kStorage);
  if (roster_.move) agent_.moves.get_transfers().release_memory(roster_.move->id);
  ranks_.start_ranks();
}

void Attempt::handle_checkpoint(const CheckpointSummary& checkpoint) {
  checkpoint_ = checkpoint;
  update_move_storage_state();
  agent_.membership.report_checkpoint(checkpoint);
}

void Attempt::handle_confirmation(const CheckpointSummary& checkpoint) {
  profiler_.handle_checkpoint_confirmed(segments_);
  agent_.stop_scheduler.record_save_end(checkpoint.image_nodes.has_value(), save_pacer_.get_paced_time());
  const bool has_verdicts = !checkpoint.image_nodes;
  if (has_verdicts && !std::exchange(has_confirmed_save_, true) && roster_.nodes.size() == 1) held_replies_.emplace();
  handle_checkpoint(checkpoint);
  images_->handle_confirmation(checkpoint);
}

void Attempt::send_storage_reply(int local_index, ControlMessage message) {
  if (!held_replies_) return ranks_.send_message(local_index, message);
  held_replies_->emplace_back(local_index, std::move(message));
}

void Attempt::handle_checkpoint_acknowledged(std::uint64_t version) {
  if (!held_replies_ || version < checkpoint_.version) return;
  for (const auto& [local_index, message] : *held_replies_) ranks_.send_message(local_index, message);
  held_replies_.reset();
}

void Attempt::sync_output(std::set<std::string> paths) const {
  agent_.stop_scheduler.record_save_start();
  agent_.output_sync.start(agent_.processes, std::move(paths),
                           std::bind_front(&CheckpointService::handle_output_synced, agent_.checkpoint_service));
}

void Attempt::handle_disk_failure(const std::string& finding) {
  handle_host_failure(format_text("the disk of {} {}", format_own_node(), finding));
}

// A slow disk is better than none.
void Attempt::handle_slow_disk(Duration slow_time, bool has_timed_out) {
  const std::string finding = format_text(
      "is slow: a series of operations has taken {:.1f} s there, unlike on other nodes", convert_to_seconds(slow_time));
  const bool has_successor =
      roster_.spare_count > 0 || (agent_.job.should_restart_on_survivors && roster_.nodes.size() > 2);
  if (has_timed_out && has_successor && agent_.job.max_restarts > 0) return handle_disk_failure(finding);
  if (!std::exchange(has_warned_of_slow_disk_, true))
    agent_.print_diagnostic(format_text("warning: the disk of {} {}", format_own_node(), finding));
}

std::string Attempt::format_own_node() const {
  return format_text("node {} ({})", roster_.node_numbers[links_.node_index], get_host_name());
}

void Attempt::handle_host_failure(const std::string& reason) {
  if (host_failure_) return;
  host_failure_ = reason;
  std::vector<int> ranks(segments_.get_local_rank_count());
  std::iota(ranks.begin(), ranks.end(), segments_.get_first_rank());
  agent_.membership.report_cause(
      {StopKind::kFailure, 1, format_text("{} failed: {}", format_rank_list(ranks), *host_failure_), ranks});
  report_result_if_complete();
}

std::string Attempt::format_status(std::vector<WaitReport> reports) const {
  std::string text = format_job_status(std::move(reports), roster_.placement, roster_.node_numbers);
  if (!redundancy_) return text;
  if (redundancy_->is_incomplete)
    return text + format_text("  {} needs the disks of the hosts that the job has left\n", checkpoint_.describe());
  return text + format_text("  checkpoint of {}: {}{}\n", checkpoint_.describe(),
                            storage::describe_redundancy(redundancy_->tolerated_loss_count),
                            redundancy_->is_repairing ? ", under repair" : "");
}

// Once for each launcher.
void Attempt::print_job_message(const std::string& text) const {
  if (links_.node_index == 0 || agent_.job.is_join_mode) agent_.print_diagnostic(text);
}

void Attempt::handle_rank_message(int local_index, ControlMessage message) {
  if (message.service == ControlService::kLink)
    return link_broker_.add_rank(local_index, std::move(message.attachment));
  if (message.service == ControlService::kDeadlock)
    return deadlock_service_.handle_rank_message(local_index, message.body);
  if (message.service != ControlService::kCheckpoint || agent_.checkpoint_service == nullptr) return;
  // All nodes must begin their saves in the same order.
  if (!images_->is_saving()) return agent_.checkpoint_service->handle_rank_message(local_index, std::move(message));
  held_requests_.emplace_back(local_index, std::move(message));
}

void Attempt::handle_ranks_ended(AttemptResult result) {
  progress_service_.stop();
  balance_service_.stop();
  // The agent keeps the staging files for the ranks of the next attempt, whose resident size includes them.
  const std::uint64_t staging_size = segments_.get_local_rank_count() * checkpoint_.median_shard_size;
  // A rank's peak includes the image that it has mapped to save or restore itself, which can be on the disk instead.
  const std::uint64_t peak_size = agent_.processes.size_meter.get_peak_size();
  const std::uint64_t image_size = checkpoint_.image_nodes ? std::min(checkpoint_.median_shard_size, peak_size / 2) : 0;
  result.memory = {peak_size - image_size, measure_available_memory() + staging_size};
  const Duration frozen_time = held_move_id_ != 0 ? agent_.moves.get_pause_meter().get_elapsed_time() : Duration();
  if (agent_.job.is_profiled() && (agent_.checkpoint_service == nullptr || is_storage_prepared_)) {
    result.profile = profiler_.create_profile(segments_, roster_, frozen_time);
    result.profile->fabric.provider = agent_.fabric.get_settings().provider;
  }
  if (result.exit_status == 0 && !ranks_.is_holding_ranks()) agent_.report_pending_output();
  if (const int signal_number = agent_.processes.find_missed_signal(); signal_number != 0 && !is_stopping_) {
    agent_.membership.report_cause({StopKind::kInterrupt, get_signal_exit_status(signal_number),
                                    format_text("interrupted by signal {}", signal_number)});
  }
  journal_.handle_ranks_ended();
  result_ = std::move(result);
  have_ranks_ended_ = true;
  // Ranks that save on Slurm's SIGTERM and return 0 must not mark the job as finished.
  if (agent_.processes.can_miss_slurm_signals() && agent_.checkpoint_service != nullptr && links_.node_index == 0 &&
      !is_stopping_)
    cancellation_query_.emplace(agent_.loop, std::bind_front(&Attempt::handle_cancellation_answer, this));
  report_result_if_complete();
}

void Attempt::handle_cancellation_answer(bool is_cancelled) {
  if (is_cancelled) {
    agent_.membership.report_cause({StopKind::kInterrupt, get_signal_exit_status(SIGTERM),
                                    "interrupted: Slurm has cancelled the job or its time limit has passed"});
  }
  report_result_if_complete();
}

// A job that ends by itself leaves a checkpoint with its full redundancy.
void Attempt::report_result_if_complete() {
  if (journal_.is_changing_files()) return;
  if (host_failure_ && have_ranks_ended_) return agent_.leave_job(*host_failure_);
  if (!result_ || agent_.processes.signal_state.is_scope_undecided) return;
  if (cancellation_query_ && cancellation_query_->is_pending()) return;
  if (redundancy_ && redundancy_->is_repairing && !is_stopping_) return;
  if (images_ && images_->is_saving() && (!is_stopping_ || is_stopping_at_checkpoint_)) return;
  if (link_tester_.is_testing()) return;
  result_->is_isolated = link_tester_.is_isolated();
  result_->revised_cause = revised_cause_;
  // A restorer that refuses can end the ranks before the attempt is stopped.
  result_->move_id =
      roster_.move && !has_adopted_ranks_ && !images_->have_ranks_run() ? roster_.move->id : held_move_id_;
  agent_.membership.handle_attempt_ended(*std::exchange(result_, std::nullopt));
}

void Attempt::end_storage_attempt() const {
  agent_.output_sync.cancel();
  if (agent_.checkpoint_service != nullptr) agent_.checkpoint_service->end_attempt();
}

}  // namespace libra
