#include "agent/images/image_service.h"

#include "storage/layer_writer.h"

namespace libra {
namespace {

// Each host has a command of its own, and a job forms only once every node index has joined.
constexpr char kJoinModeResumeHint[] =
    "to resume, repeat each host's command with --resume or --resume-or-start; if hosts have left the job, number the "
    "remaining ones from --node-index 0, and adjust --spare-nodes and --rendezvous";

using Kind = FreezeObjection::Kind;

constexpr Duration kReadinessPollInterval = std::chrono::milliseconds(250);
// Rounds that a rank postpones before the user is told.
constexpr int kSilentRetryCount = 4;

const FreezeObjection kApplicationObjection{Kind::kApplication, "the program saves its own checkpoints"};

}  // namespace

ImageService::ImageService(const ImageContext& context, const LinkSetConfig& links,
                           std::unique_ptr<ImageCommandServer> commands, Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      channels_(context.loop, std::bind_front(&ImageService::handle_answer, this)),
      protocol_(*this, links.node_index, context.roster.placement.get_node_count(), kFreezeTimeout),
      protocol_timer_(context.loop, [this] { protocol_.handle_timer(); }),
      vote_timer_(context.loop, [this] { protocol_.cast_vote(std::nullopt); }),
      links_(context.loop, links.select_plane(Plane::kFreeze),
             [this](int source, ByteView message) { protocol_.handle_message(source, message); }),
      commands_(commands ? std::move(commands)
                         : std::make_unique<ImageCommandServer>(context.loop, context.roster.job_id)),
      schedule_(context.job, context.roster.get_restart_count()),
      round_timer_(context.loop, [this] { start_next_round(); }) {
  if (context.job.checkpoint_mode == CheckpointMode::kApplication) {
    standing_objection_ = kApplicationObjection;
  } else if (const std::optional<std::string> obstacle = context.processes.find_image_obstacle()) {
    standing_objection_ = {Kind::kUnsupported, *obstacle};
  }
  commands_->set_request_handler([this](ImageRequest request) { protocol_.send_request(request); });
}

// An image from before the program's restore would replace the checkpoint that the program is about to ask for.
bool ImageService::prepare_fresh_start(bool has_checkpoint) {
  if (has_checkpoint && context_.job.checkpoint_mode == CheckpointMode::kImage) {
    standing_objection_ = {
        Kind::kUnsupported,
        "--checkpoint-dir has a checkpoint that the program has saved; resume it without that option"};
  } else if (has_checkpoint) {
    standing_objection_ = kApplicationObjection;
  }
  context_.routers.start_threads();
  is_running_ = context_.processes.has_run_program = true;
  if (standing_objection_ && context_.job.checkpoint_mode == CheckpointMode::kImage) {
    report_unsupported_job(*standing_objection_);
    return false;
  }
  start_preallocation();
  handlers_.on_released();
  end_round(standing_objection_ == kApplicationObjection ? std::nullopt : std::optional(schedule_.get_interval()));
  return true;
}

void ImageService::prepare_restore(LoadedImage image, bool has_checkpoint) {
  if (has_checkpoint) standing_objection_ = kApplicationObjection;
  restoration_.emplace(context_, channels_, std::move(image),
                       ImageRestoration::Handlers{[this] { handle_restored_ranks(); }, handlers_.on_restore_refused});
}

void ImageService::handle_restored_ranks() {
  handlers_.on_restored();
  vote_timer_.start_after({});
}

void ImageService::prepare_rank_start(RankStart& start) {
  if (!context_.segments.get_configuration().takes_images && !restoration_) return;
  start.image_socket = channels_.add_rank(start.local_index);
  if (restoration_) restoration_->prepare_rank_start(start);
}

void ImageService::handle_rank_exit(int local_index) {
  channels_.read_messages(local_index);
  has_rank_exited_ = true;
  if (capture_) capture_->handle_rank_exit(local_index);
  if (move_capture_) move_capture_->handle_rank_exit(local_index);
}

void ImageService::handle_confirmation(const CheckpointSummary& checkpoint) {
  checkpoint_ = checkpoint;
  if (!std::exchange(should_stop_after_save_, false)) return;
  commands_->answer_served_clients({true, "stopping at " + checkpoint.describe()});
  stop_job(checkpoint);
}

bool ImageService::are_ranks_expendable() const {
  return restoration_ || (capture_ && (!round_ || (round_->purpose == ImageRequest::kStop && round_->is_stored)));
}

// A rank reports that it is ready a moment after MPI_Init has returned.
bool ImageService::are_ranks_initialized() const {
  for (int local_index = 0; local_index < context_.segments.get_local_rank_count(); ++local_index) {
    if (context_.segments.get_rank_status(local_index).phase != RankPhase::kRunning) return false;
  }
  return is_running_;
}

StopReadiness ImageService::get_stop_readiness() const {
  if (round_ && round_->purpose == ImageRequest::kStop) return StopReadiness::kInProgress;
  if (restoration_ && !is_stopped_) return StopReadiness::kPossible;
  const std::optional<FreezeObjection> objection = find_objection();
  const bool is_ruled_out = objection && (objection->kind == Kind::kUnsupported || objection->kind == Kind::kEnding);
  return are_ranks_initialized() && !is_ruled_out ? StopReadiness::kPossible : StopReadiness::kImpossible;
}

void ImageService::request_stop() {
  if (!should_stop_after_save_) protocol_.send_request(ImageRequest::kStop);
}

void ImageService::request_final_image() {
  const std::optional<FreezeObjection> objection = find_objection();
  is_final_image_pending_ = are_ranks_initialized() && (!objection || objection->kind <= Kind::kTemporary);
  if (is_final_image_pending_) protocol_.send_request(ImageRequest::kStop);
}

// A round that is decided later fails on all nodes, since this one gives no image.
void ImageService::stop() {
  is_stopped_ = true;
  is_final_image_pending_ = false;
  capture_.reset();
  if (!round_ || round_->is_stored) return;
  round_->image = CapturedImage{storage::Failure{ErrorClass::kOther, "the job is ending"}};
  round_->is_decided ? store_image_if_complete() : protocol_.cast_vote(find_objection());
}

std::optional<FreezeObjection> ImageService::find_move_objection(CapturePurpose purpose) const {
  if (is_stopped_ || has_rank_exited_ || should_stop_after_save_ || (capture_ && !round_))
    return FreezeObjection{Kind::kEnding, "the job is ending"};
  if (context_.job.checkpoint_mode == CheckpointMode::kApplication)
    return FreezeObjection{Kind::kUnsupported, "the job has --checkpoint-mode application"};
  if (const std::optional<std::string> obstacle = context_.processes.find_image_obstacle())
    return FreezeObjection{Kind::kUnsupported, *obstacle};
  if (restoration_ || round_) return FreezeObjection{Kind::kBusy, "an image is being saved or restored"};
  return find_freeze_objection(context_.segments, channels_, purpose);
}

void ImageService::start_move_capture(ImageCapture::Handlers handlers, CapturePurpose purpose) {
  move_capture_.emplace(context_, channels_, std::move(handlers), purpose);
}

void ImageService::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused && std::exchange(has_missed_round_, false)) round_timer_.start_after({});
}

void ImageService::abandon_image() {
  if (round_ && round_->is_stored && round_->purpose == ImageRequest::kSave) context_.storage.abandon_save();
}

void ImageService::send_message(int node_index, const Bytes& message) {
  links_.send(node_index, message);
  links_.flush();
}

void ImageService::freeze_node(ImageRequest purpose) {
  if (round_) {
    delayed_start_ = Round{purpose};
    return;
  }
  const std::optional<FreezeObjection> objection = find_objection();
  round_ = {purpose};
  commands_->handle_round_start(purpose);
  if (objection) return protocol_.cast_vote(objection);
  capture_.emplace(context_, channels_,
                   ImageCapture::Handlers{
                       [this](const std::optional<FreezeObjection>& objection) { protocol_.cast_vote(objection); },
                       [this](CapturedImage image) {
                         round_->image = std::move(image);
                         store_image_if_complete();
                       }});
}

std::optional<FreezeObjection> ImageService::find_objection() const {
  if (is_stopped_ || has_rank_exited_ || (capture_ && !round_))
    return FreezeObjection{Kind::kEnding, "the job is ending"};
  std::optional<FreezeObjection> objection = find_freeze_objection(context_.segments, channels_);
  if (standing_objection_ && (!objection || objection->kind < standing_objection_->kind)) return standing_objection_;
  return !objection && move_capture_ ? FreezeObjection{Kind::kNotReady, "a move is in progress"} : objection;
}

std::string ImageService::describe_unfrozen_part() {
  if (move_capture_) return move_capture_->describe_unfrozen_part();
  return capture_ ? capture_->describe_unfrozen_part()
                  : describe_node(context_.segments.get_configuration().node_index);
}

std::string ImageService::describe_node(int node_index) {
  return format_text("node {} ({})", context_.roster.node_numbers[node_index],
                     context_.roster.nodes[node_index].host_name);
}

void ImageService::abandon_freeze() {
  if (!delayed_start_) return capture_.reset();
  delayed_start_->is_decided = true;
}

void ImageService::handle_decision(const std::optional<FreezeObjection>& objection, bool is_intact) {
  if (restoration_) {
    if (is_stopped_) return;
    restoration_->release_nodes();
    restoration_.reset();
    is_running_ = context_.processes.has_run_program = true;
    start_preallocation();
    handlers_.on_released();
    const std::optional<Move>& move = context_.roster.move;
    return end_round(move ? convert_to_duration(move->image_delay_s) : schedule_.get_interval());
  }
  // Without this node's vote, the decision is an objection.
  if (std::exchange(delayed_start_, std::nullopt)) return;
  if (objection) return handle_objection(*objection);
  round_->is_decided = true;
  handlers_.on_frozen(++save_count_);
  if (!is_intact) {
    round_->image = CapturedImage{storage::Failure{
        ErrorClass::kOther, describe_unfrozen_part() + " has continued before all nodes were known to have stopped"}};
  }
  store_image_if_complete();
}

// Before the ranks run, it is not known whether round 0 is needed. A stopped root still releases the other nodes.
void ImageService::handle_request(ImageRequest request) {
  if (round_) context_.storage.expedite_save();
  pending_request_ = std::max(request, pending_request_.value_or(request));
  if ((is_running_ || (is_stopped_ && !restoration_)) && !round_) round_timer_.start_after({});
}

void ImageService::handle_answer(int local_index, const ImageMessage& answer) {
  if (restoration_) restoration_->handle_answer(local_index, answer);
  if (capture_) capture_->handle_answer(local_index, answer);
  if (move_capture_) move_capture_->handle_answer(local_index, answer);
}

void ImageService::start_preallocation() {
  preallocator_.emplace(context_, [this] {
    using Prospect = CapturePreallocator::Prospect;
    const std::optional<FreezeObjection> objection = find_objection();
    if (!objection) return Prospect::kImagePossible;
    return objection->kind <= Kind::kTemporary ? Prospect::kNotYet : Prospect::kNoImage;
  });
}

// Where this node's ranks show that no image is needed, the other nodes are not disturbed.
void ImageService::start_next_round() {
  has_missed_round_ = is_paused_;
  if (is_paused_) return;
  was_round_requested_ = pending_request_.has_value();
  const std::optional<FreezeObjection> objection = find_objection();
  if (!was_round_requested_ && objection && objection->kind >= Kind::kEnding) return;
  if (was_round_requested_) context_.storage.expedite_save();
  protocol_.start_round(std::exchange(pending_request_, std::nullopt).value_or(ImageRequest::kSave));
}

void ImageService::store_image_if_complete() {
  if (!round_->is_decided || !round_->image) return;
  round_->is_stored = true;
  round_->stall_time = Clock::now() - round_->start_time;
  if (capture_) handlers_.on_captured(round_->stall_time);
  context_.storage.save_image(*std::exchange(round_->image, std::nullopt),
                              std::bind_front(&ImageService::handle_verdict, this));
  if (round_->purpose != ImageRequest::kStop) capture_.reset();
}

void ImageService::handle_verdict(const storage::Outcome& failure) {
  if (failure) {
    capture_.reset();
    if (failure->text.ends_with(storage::kAbandonedSaveText)) {
      commands_->repeat_requests();
      return end_round(Duration());
    }
    commands_->answer_served_clients({false, failure->text});
    warn_once("an image has failed, and the job continues: " + failure->text);
    return end_round(schedule_.get_interval());
  }
  const Duration store_time = Clock::now() - round_->start_time - round_->stall_time;
  schedule_.record_save(round_->stall_time, std::max(store_time - handlers_.get_paced_time(), Duration::zero()),
                        handlers_.get_job_time());
  preallocator_.reset();
  has_warned_ = false;
  const bool is_stop = round_->purpose == ImageRequest::kStop;
  commands_->answer_served_clients(
      {true, format_text("{} {}: the ranks stood still for {:.3f} s, and storing took {:.3f} s",
                         is_stop ? "stopping at" : "saved", checkpoint_.describe(),
                         convert_to_seconds(round_->stall_time), convert_to_seconds(store_time))});
  if (is_stop) stop_job(checkpoint_);
  end_round(is_stop ? std::nullopt : std::optional(schedule_.get_interval()));
}

void ImageService::handle_objection(const FreezeObjection& objection) {
  capture_.reset();
  if (objection.kind <= Kind::kNotReady) {
    if (was_round_requested_ && !is_stopped_)
      pending_request_ = std::max(round_->purpose, pending_request_.value_or(round_->purpose));
    round_.reset();  // so that a final image stays pending
    return end_round(std::min(kReadinessPollInterval, schedule_.get_interval()));
  }
  if (objection.kind == Kind::kApplication && round_->purpose == ImageRequest::kStop) {
    if (!std::exchange(should_stop_after_save_, true) && protocol_.is_root())
      handlers_.print_diagnostic("the job will stop after the program's next save");
    return end_round(std::nullopt);
  }
  commands_->answer_served_clients({false, objection.text});
  if (objection.kind == Kind::kTemporary) {
    if (schedule_.get_retry_count() >= kSilentRetryCount) warn_once("images are postponed: " + objection.text);
    return end_round(schedule_.take_retry_delay());
  }
  if (objection.kind == Kind::kUnsupported) report_unsupported_job(objection);
  end_round(std::nullopt);
}

void ImageService::report_unsupported_job(const FreezeObjection& objection) {
  if (context_.job.checkpoint_mode == CheckpointMode::kImage)
    return handlers_.on_cause(
        {StopKind::kInterrupt, 1, "--checkpoint-mode image cannot take images: " + objection.text});
  handlers_.on_unsupported();
  warn_once("the job takes no images, so a failure loses its progress: " + objection.text);
}

void ImageService::end_round(std::optional<Duration> next_round_delay) {
  if (round_ && round_->purpose == ImageRequest::kStop) is_final_image_pending_ = false;
  round_.reset();
  if (pending_request_) next_round_delay = std::min(next_round_delay.value_or(Duration::max()), kReadinessPollInterval);
  has_missed_round_ = false;
  next_round_time_ = Clock::now() + next_round_delay.value_or(schedule_.get_interval());
  if (next_round_delay && protocol_.is_root()) round_timer_.start_at(next_round_time_);
  handlers_.on_save_ended();
  if (!delayed_start_ || delayed_start_->is_decided) return;
  const Round start = *std::exchange(delayed_start_, std::nullopt);
  freeze_node(start.purpose);
}

void ImageService::stop_job(const CheckpointSummary& checkpoint) {
  const std::string hint = context_.job.is_join_mode ? kJoinModeResumeHint : context_.job.format_resume_hint(true);
  handlers_.on_cause({StopKind::kInterrupt, kStoppedExitStatus,
                      "stopped at " + checkpoint.describe() + (hint.empty() ? "" : '\n' + hint)});
}

void ImageService::warn_once(const std::string& text) {
  if (protocol_.is_root() && !is_stopped_ && !std::exchange(has_warned_, true))
    handlers_.print_diagnostic("warning: " + text);
}

}  // namespace libra
