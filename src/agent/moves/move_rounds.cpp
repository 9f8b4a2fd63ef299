#include "agent/moves/move_rounds.h"

#include "agent/event_log.h"
#include "membership/view.h"

namespace libra {
namespace {

using Kind = FreezeObjection::Kind;

// Smaller images take less time to send than to copy and compare twice more.
constexpr std::uint64_t kMinAheadByteCount = 64 * kMiB;
// Between the two copies that show which pages change.
constexpr Duration kMinScanInterval = std::chrono::seconds(1);
constexpr Duration kMaxScanInterval = std::chrono::seconds(4);
constexpr Duration kMaxDrainScanInterval = std::chrono::seconds(3);
constexpr Duration kScanPollInterval = std::chrono::milliseconds(200);
// Beside 128 busy ranks on one core, a transfer gets 3% of it (journal/interrupted-moves.md).
constexpr Duration kMaxPreparationTime = std::chrono::seconds(20);
constexpr Duration kMaxDrainPreparationTime = std::chrono::seconds(4);
// For a transfer that is in progress then, and fast enough.
constexpr Duration kPreparationExtension = std::chrono::seconds(10);
// Shares of the ranks' pages. Above the first, sending the others ahead delays the move for longer than it saves.
constexpr double kMaxChangingShare = 0.7;
constexpr double kMaxUnreachedShare = 0.1;

const char* get_pass_name(TransferPass pass) {
  constexpr const char* kNames[] = {"scan", "ahead", "final"};
  return kNames[static_cast<int>(pass)];
}

}  // namespace

MoveRounds::MoveRounds(Dependencies dependencies, const LinkSetConfig& links)
    : dependencies_(std::move(dependencies)),
      context_(dependencies_.context),
      protocol_(*this, links.node_index, context_.roster.placement.get_node_count(), std::nullopt),
      links_(context_.loop, links.select_plane(Plane::kMoveRounds),
             [this](int source, ByteView message) { protocol_.handle_message(source, message); }),
      freeze_timer_(context_.loop,
                    [this] {
                      object(Kind::kTemporary, format_text("{} has not stopped within {:.1f} s",
                                                           dependencies_.images.describe_unfrozen_part(),
                                                           convert_to_seconds(kFreezeTimeout)));
                    }),
      ahead_timer_(context_.loop, [this] { start_ahead_pass_after_step(); }) {
  if (!protocol_.is_root()) return;
  leader_.emplace(MoveLeader::Dependencies{
      context_, dependencies_.images, dependencies_.service, dependencies_.membership, storage_state_,
      [this] { return find_objection(CapturePurpose::kStay); },
      [this](const MoveStep& step) { protocol_.start_round(ImageRequest::kSave, encode(step)); },
      [this] { object(Kind::kNotReady, "further hosts are to be drained"); }});
}

void MoveRounds::set_storage_state(const MoveStorageState& state) {
  storage_state_ = state;
  rank_directories_.set_attempt_path(storage::join_path(context_.job.checkpoint_directory, state.attempt_path));
}

void MoveRounds::handle_ranks_running() {
  if (context_.roster.move) dependencies_.service.handle_pause_end();
  if (context_.segments.get_configuration().takes_images && context_.job.max_restarts > 0)
    page_sampler_.start_sampling();
  if (leader_) leader_->handle_ranks_running();
}

void MoveRounds::handle_user_signal() {
  if (step_lifetime_ && step_.is_handover) object(Kind::kBusy, "the ranks keep getting signals");
}

void MoveRounds::stop(bool have_ranks_moved) {
  is_stopped_ = true;
  have_ranks_moved_ = have_ranks_moved;
  if (leader_) leader_->stop();
  if (step_lifetime_) protocol_.cast_vote(find_objection(purpose_));
  end_step();
}

void MoveRounds::send_message(int node_index, const Bytes& message) {
  links_.send(node_index, message);
  links_.flush();
}

void MoveRounds::freeze_node(ImageRequest) {
  const std::uint64_t previous_id = step_.move.id;
  step_ = decode<MoveStep>(protocol_.get_round_argument());
  if (step_.move.id != previous_id) select_routes();
  if (const auto objection = find_objection(purpose_); objection || (routes_.empty() && !step_.is_handover))
    return protocol_.cast_vote(objection);
  step_lifetime_ = std::make_shared<bool>();
  if (step_.is_handover) {
    dependencies_.service.get_pause_meter().start_pause();
    context_.processes.hold_partial_lines(!do_ranks_stay());
    dependencies_.defer_user_signals(true);
  } else {
    preparation_timer_.start_after(step_.move.drained_incarnations.empty() ? kMaxPreparationTime
                                                                           : kMaxDrainPreparationTime);
  }
  if (!step_.is_handover && is_prepared_) return run_guarded([this] { send_nodes(pass_ = TransferPass::kScan, {}); });
  start_capture(step_.is_handover ? TransferPass::kFinal : TransferPass::kScan);
}

// After the handover the ranks stay frozen until the attempt stops.
void MoveRounds::handle_decision(const std::optional<FreezeObjection>& objection, bool) {
  if (objection || !step_.is_handover) end_step();
  // A node that stays has waited for the transfers of the others until now.
  if (!objection && step_.is_handover && do_ranks_stay())
    dependencies_.service.get_pause_meter().end_phase(PausePhase::kTransfer);
  if (objection) dependencies_.service.get_transfers().drop_move(step_.move.id);
  if (leader_) leader_->handle_decision(objection);
}

std::optional<FreezeObjection> MoveRounds::find_objection(CapturePurpose purpose) const {
  if (is_stopped_) return FreezeObjection{Kind::kEnding, "the job is ending or restarting"};
  return dependencies_.images.find_move_objection(purpose);
}

void MoveRounds::select_routes() {
  routes_.clear();
  is_prepared_ = false;
  const Roster next = membership::apply_host_change(context_.roster, step_.move.change, context_.job.placement);
  bool is_vacated = std::ranges::count(next.nodes, get_own_member()) == 0;
  for (const NodeSegment& segment : context_.segments.get_nodes()) {
    const Member& host = next.nodes[next.placement.get_node_index(segment.get_first_rank())];
    if (host == get_own_member()) continue;
    Route& route = routes_[host.incarnation];
    route.receiver = host;
    route.first_ranks.insert(segment.get_first_rank());
    route.has_checkpoint_files |= std::exchange(is_vacated, false);
  }
  const int next_index = next.placement.get_node_index(context_.segments.get_first_rank());
  const bool has_same_ranks =
      routes_.empty() && next.placement.get_local_rank_count(next_index) == context_.segments.get_local_rank_count();
  purpose_ = has_same_ranks ? CapturePurpose::kStay : CapturePurpose::kMove;
}

void MoveRounds::start_capture(TransferPass pass) {
  if (const auto objection = find_objection(purpose_)) return protocol_.cast_vote(objection);
  pass_ = pass;
  EventLog().record_event("capture", get_pass_name(pass));
  capture_time_ = Clock::now();
  freeze_timer_.start_after(kFreezeTimeout);
  dependencies_.images.start_move_capture(
      {[this](const std::optional<FreezeObjection>& objection) {
         freeze_timer_.cancel();
         if (objection) protocol_.cast_vote(objection);
       },
       [this](CapturedImage image) { run_guarded([&] { handle_capture(pass_, std::move(image)); }); },
       [this](std::vector<storage::PathUses>& uses) { do_ranks_stay() ? void() : rank_directories_.add_uses(uses); }},
      purpose_);
}

void MoveRounds::handle_capture(TransferPass pass, CapturedImage image) {
  if (image.failure) return object(Kind::kTemporary, image.failure->text);
  if (pass == TransferPass::kFinal) {
    return context_.storage.take_captured_output(
        [this, lifetime = std::weak_ptr(step_lifetime_),
         image = std::make_shared<CapturedImage>(std::move(image))](std::vector<CapturedOutput> outputs) {
          if (!lifetime.expired()) run_guarded([&] { hand_over(std::move(*image), std::move(outputs)); });
        });
  }
  dependencies_.on_stall(Clock::now() - capture_time_);
  dependencies_.images.end_move_capture();
  if (pass == TransferPass::kScan && preparation_deadline_) {
    open_task_count_ = 1;
    return finish_task();
  }
  std::uint64_t byte_count = 0;
  for (const ProcessImageFile& process : image.processes) byte_count += process.byte_count;
  if (pass == TransferPass::kScan) plan_ahead_pass(byte_count);
  std::vector<MovedOutput> outputs(image.processes.size());
  send_nodes(pass, split_captured_image(std::move(image), context_.segments.get_first_rank(), std::move(outputs),
                                        storage_state_.program_files_path));
}

void MoveRounds::plan_ahead_pass(std::uint64_t byte_count) {
  changing_share_ = page_sampler_.measure_changed_share();
  should_send_ahead_ = byte_count >= kMinAheadByteCount && changing_share_.value_or(0) <= kMaxChangingShare;
  if (should_send_ahead_) scan_sample_ = page_sampler_.take_sample();
}

// A slow host takes seconds for a timestep. Pages that it has not reached yet would be sent twice.
void MoveRounds::start_ahead_pass_after_step() {
  const double unreached_share = changing_share_.value_or(0) - scan_sample_->measure_changed_share().value_or(1);
  // Sending ahead shortens the pause, but delays its end, which a host with a notice of shutdown cannot afford.
  if (!step_.move.drained_incarnations.empty() && Clock::now() > capture_time_ + kMaxDrainScanInterval) {
    open_task_count_ = 1;
    return finish_task();
  }
  if (unreached_share > kMaxUnreachedShare && Clock::now() < capture_time_ + kMaxScanInterval)
    return ahead_timer_.start_after(kScanPollInterval);
  start_capture(TransferPass::kAhead);
}

// In the handover the ranks are frozen, so the transfers have their cores. A capture or a wait between two passes ends
// by itself within seconds.
void MoveRounds::shorten_preparation() {
  if (!preparation_deadline_) preparation_deadline_ = Clock::now() + kPreparationExtension;
  preparation_timer_.start_after(kScanPollInterval);
  should_send_ahead_ = false;
  for (auto& [incarnation, route] : routes_) {
    if (!route.sending || (pass_ == TransferPass::kAhead && Clock::now() < *preparation_deadline_)) continue;
    route.sending->skip_pages();
    if (pass_ == TransferPass::kAhead || route.sending->can_send_files_until(*preparation_deadline_)) continue;
    EventLog().record_event("cancelled_transfer", get_pass_name(pass_));
    route.histories = std::make_shared<PageHistories>();
    route.sending.reset();
    return finish_task();  // It may start the handover, whose transfers must not be shortened.
  }
}

void MoveRounds::hand_over(CapturedImage image, std::vector<CapturedOutput> captured_outputs) {
  const int first_rank = context_.segments.get_first_rank();
  std::vector<storage::PathUses> uses = dependencies_.read_all_path_uses();
  const InputPosition& input = image.nodes.begin()->second.state.input;
  const auto has_first_rank = [](const auto& entry) { return entry.second.first_ranks.contains(0); };
  if (context_.job.is_join_mode && input.has_bytes && !input.is_at_end && std::ranges::any_of(routes_, has_first_rank))
    return object(Kind::kUnsupported, format_text("rank 0 reads the stdin of {}", get_host_name()));
  std::set<std::string> unsynced_paths;
  std::vector<MovedOutput> outputs;
  for (int local_index = 0; local_index < std::ssize(captured_outputs); ++local_index) {
    CapturedOutput& captured = captured_outputs[local_index];
    unsynced_paths.insert(captured.unsynced_paths.begin(), captured.unsynced_paths.end());
    outputs.push_back(
        {std::move(captured.section), std::move(captured.snapshots), rank_directories_.get_path(local_index)});
    if (context_.segments.get_rank_status(local_index).uses_checkpoint_calls)
      outputs.back().changed_paths = std::move(uses[local_index].changed_paths);
  }
  MovedNodes nodes =
      split_captured_image(std::move(image), first_rank, std::move(outputs), storage_state_.program_files_path);
  dependencies_.service.get_pause_meter().end_phase(PausePhase::kCopy);
  send_nodes(TransferPass::kFinal, nodes);
  dependencies_.service.get_transfers().hold_nodes(step_.move.id, std::move(nodes));
  ++open_task_count_;
  dependencies_.output_sync.start(context_.processes, std::move(unsynced_paths),
                                  [this, lifetime = std::weak_ptr(step_lifetime_)](const storage::Outcome& failure) {
                                    if (lifetime.expired()) return;
                                    failure ? object(Kind::kUnsupported, failure->text) : finish_task();
                                  });
}

void MoveRounds::send_nodes(TransferPass pass, const MovedNodes& nodes) {
  const JobDescription& job = context_.job;
  const double failure_timeout_s =
      job.failure_timeout_s > 0 ? job.failure_timeout_s : JobDescription().failure_timeout_s;
  open_task_count_ = static_cast<int>(routes_.size());
  for (auto& [incarnation, route] : routes_) {
    TransferSender::Options options{
        .pass = pass,
        .histories = pass != TransferPass::kScan || should_send_ahead_ ? route.histories : nullptr,
        .on_finished = std::bind_front(&MoveRounds::handle_transfer_end, this, std::ref(route))};
    for (const auto& [first_rank, node] : nodes) {
      if (route.first_ranks.contains(first_rank)) options.nodes[first_rank] = node.duplicate();
    }
    if (route.has_checkpoint_files) options.checkpoint_paths = storage_state_.checkpoint_paths;
    options.are_checkpoint_files_optional = step_.optional_senders.contains(get_own_member().incarnation);
    route.sending.emplace(
        dependencies_.service.get_transfers(),
        MoveTransfers::Shipment{get_own_member(), route.receiver, context_.roster.job_id, context_.roster.epoch,
                                step_.move.id, std::move(options), convert_to_duration(failure_timeout_s)});
  }
}

void MoveRounds::handle_transfer_end(Route& route, const std::string& error_text, bool is_remote) {
  if (error_text.empty()) {
    const TransferProgress& progress = route.sending->get_progress();
    EventLog().record_event("transfer", format_text("{} {}", get_pass_name(pass_), progress.sent_byte_count.load()));
    EventLog().record_event("transfer_cost", format_text("{} bytes {:.3f} s", progress.compressed_byte_count.load(),
                                                         1e-9 * static_cast<double>(progress.processor_time_ns)));
    if (progress.has_omitted_files) EventLog().record_event("omitted_files", get_pass_name(pass_));
    route.has_checkpoint_files &= !progress.has_omitted_files;
    route.sending.reset();
    return finish_task();
  }
  is_remote ? object(Kind::kUnsupported, error_text, route.receiver.incarnation)
            : object(Kind::kUnsupported, format_text("{} cannot send its nodes: {}", get_host_name(), error_text));
}

void MoveRounds::finish_task() {
  if (--open_task_count_ > 0) return;
  if (std::exchange(should_send_ahead_, false)) return ahead_timer_.start_at(capture_time_ + kMinScanInterval);
  preparation_timer_.cancel();
  is_prepared_ = true;
  has_handed_over_ = pass_ == TransferPass::kFinal;
  protocol_.cast_vote(std::nullopt);
}

void MoveRounds::run_guarded(const std::function<void()>& operation) {
  if (const storage::Outcome failure = storage::capture_failure(operation))
    object(Kind::kUnsupported, format_text("{}: {}", get_host_name(), failure->text));
}

void MoveRounds::object(Kind kind, const std::string& text, std::uint64_t host_incarnation) {
  protocol_.cast_vote(FreezeObjection{kind, text, host_incarnation});
}

// It is unknown which pieces of a cancelled transfer have arrived.
void MoveRounds::end_step() {
  const bool do_ranks_continue = std::exchange(step_lifetime_, nullptr) && !have_ranks_moved_;
  has_handed_over_ = should_send_ahead_ = false;
  freeze_timer_.cancel();
  ahead_timer_.cancel();
  preparation_timer_.cancel();
  preparation_deadline_.reset();
  for (auto& [incarnation, route] : routes_) {
    if (route.sending) route.histories = std::make_shared<PageHistories>();
    route.sending.reset();
  }
  dependencies_.images.end_move_capture();
  if (!do_ranks_continue) return;
  context_.processes.hold_partial_lines(false);
  dependencies_.defer_user_signals(false);
}

const Member& MoveRounds::get_own_member() const {
  return context_.roster.nodes[context_.segments.get_configuration().node_index];
}

}  // namespace libra
