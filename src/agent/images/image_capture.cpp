#include "agent/images/image_capture.h"

#include "agent/images/segment_image.h"
#include "base/rank_list.h"
#include "base/signal_blocker.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

using Kind = FreezeObjection::Kind;

// For the snapshots of large files, whose size the ranks do not know.
constexpr Duration kOutputTimeout = std::chrono::minutes(10);

FreezeObjection describe_thread_error(const std::system_error& error) {
  return {Kind::kTemporary, format_text("cannot start a thread on {}: {}", get_host_name(), error.what())};
}

FreezeObjection create_rank_objection(Kind kind, int rank, std::string_view text) {
  return {kind, format_text("rank {}: {}", rank, text)};
}

std::optional<FreezeObjection> find_rank_objection(const HostSegments& segments, const ImageChannels& channels,
                                                   int local_index, CapturePurpose purpose) {
  const RankStatus& status = segments.get_rank_status(local_index);
  const int rank = segments.get_first_rank() + local_index;
  if (status.uses_checkpoint_calls && purpose == CapturePurpose::kCheckpoint)
    return FreezeObjection{Kind::kApplication, "the program saves its own checkpoints"};
  if (status.phase == RankPhase::kFinalized || status.termination_code != 0 || status.has_error || status.is_deadlocked)
    return FreezeObjection{Kind::kEnding, format_text("rank {} is ending", rank)};
  if (const auto text = channels.find_permanent_refusal(local_index);
      text && (purpose != CapturePurpose::kStay || !channels.is_ready(local_index)))
    return create_rank_objection(Kind::kUnsupported, rank, *text);
  if (!channels.is_ready(local_index))
    return FreezeObjection{Kind::kNotReady, format_text("rank {} has not finished MPI_Init", rank)};
  if (channels.is_congested(local_index))
    return FreezeObjection{Kind::kTemporary, format_text("rank {} does not answer", rank)};
  // Under --checkpoint-mode image, such a call does not involve the agent.
  if (status.open_checkpoint_call_count > 0 && purpose != CapturePurpose::kCheckpoint)
    return create_rank_objection(Kind::kBusy, rank, "it is in a checkpoint call");
  return std::nullopt;
}

}  // namespace

std::optional<FreezeObjection> find_freeze_objection(const HostSegments& segments, const ImageChannels& channels,
                                                     CapturePurpose purpose) {
  std::optional<FreezeObjection> result;
  for (int local_index = 0; local_index < segments.get_local_rank_count(); ++local_index) {
    auto objection = find_rank_objection(segments, channels, local_index, purpose);
    if (objection && (!result || objection->kind > result->kind)) result = std::move(objection);
  }
  return result;
}

ImageCapture::ImageCapture(const ImageContext& context, ImageChannels& channels, Handlers handlers,
                           CapturePurpose purpose)
    : context_(context),
      channels_(channels),
      handlers_(std::move(handlers)),
      purpose_(purpose),
      copy_timer_(context.loop, [this] {
        fail_capture({Kind::kTemporary, format_text("the copy of the ranks on {} has stalled", get_host_name())});
      }) {
  context_.segments.set_ranks_frozen(true);
  channels_.start_round();
  channels_.send_to_all_ranks(purpose == CapturePurpose::kStay ? ImageMessageKind::kHold : ImageMessageKind::kFreeze);
}

ImageCapture::~ImageCapture() {
  segment_thread_ = {};
  pauses_.clear();
  if (have_nodes_ended_) return;
  channels_.send_to_all_ranks(ImageMessageKind::kThaw);
  context_.segments.set_ranks_frozen(false);
}

void ImageCapture::end_nodes() {
  have_nodes_ended_ = true;
  for (DataRouter::Pause& pause : pauses_) pause.end_thread();
}

void ImageCapture::handle_answer(int local_index, const ImageMessage& answer) {
  if (answer.kind == ImageMessageKind::kRefused) {
    fail_capture(create_rank_objection(answer.is_permanent ? Kind::kUnsupported : Kind::kTemporary,
                                       context_.segments.get_first_rank() + local_index, answer.get_text()));
  } else if (answer.kind == ImageMessageKind::kFrozen && phase_ == Phase::kFreezingRanks) {
    size_bounds_[local_index] = answer.byte_count;
    if (std::ssize(size_bounds_) == context_.segments.get_local_rank_count()) pause_routers();
  } else if (answer.kind == ImageMessageKind::kCaptured && phase_ == Phase::kCopying) {
    image_.processes.at(local_index).byte_count = answer.byte_count;
    finish_copy();
  }
}

void ImageCapture::handle_rank_exit(int local_index) {
  fail_capture({Kind::kEnding, format_text("rank {} has exited", context_.segments.get_first_rank() + local_index)});
}

std::string ImageCapture::describe_unfrozen_part() const {
  std::vector<int> ranks;
  for (int local_index = 0; local_index < context_.segments.get_local_rank_count(); ++local_index) {
    if (!size_bounds_.contains(local_index)) ranks.push_back(context_.segments.get_first_rank() + local_index);
  }
  return ranks.empty() ? format_text("the agent on {}", get_host_name()) : format_rank_list(ranks);
}

// A rank may have changed its status between the request and its freeze.
void ImageCapture::pause_routers() {
  if (const auto objection = find_freeze_objection(context_.segments, channels_, purpose_))
    return fail_capture(*objection);
  phase_ = Phase::kPausingRouters;
  std::list<DataRouter>& routers = context_.routers.get_routers();
  if (routers.empty()) return handle_router_pause(0, {});
  auto segment = context_.segments.get_nodes().begin();
  for (DataRouter& router : routers) {
    const int local_index = context_.segments.get_local_index((segment++)->get_first_rank());
    // The data thread may outlive the capture.
    pauses_.push_back(router.pause(
        [this, &loop = context_.loop, lifetime = std::weak_ptr(lifetime_), local_index](RouterState state) {
          loop.post([this, lifetime, local_index, state = std::move(state)]() mutable {
            if (!lifetime.expired()) handle_router_pause(local_index, std::move(state));
          });
        }));
  }
}

void ImageCapture::handle_router_pause(int first_local_index, RouterState state) {
  if (phase_ != Phase::kPausingRouters) return;
  const storage::Outcome failure = storage::capture_failure([&] {
    image_.nodes[first_local_index].state = {std::move(state), context_.processes.read_input_position()};
  });
  if (failure) return fail_capture({Kind::kTemporary, failure->text});
  if (image_.nodes.size() == context_.segments.get_nodes().size()) start_copies();
}

void ImageCapture::start_copies() {
  phase_ = Phase::kCopying;
  post_task([on_frozen = handlers_.on_frozen] { on_frozen(std::nullopt); });
  CaptureRequest request = create_request();
  // The request runs after a failure too, since it has taken the uses from the journal.
  const storage::Outcome failure = handlers_.extend_path_uses
                                       ? storage::capture_failure([&] { handlers_.extend_path_uses(request.uses); })
                                       : std::nullopt;
  std::uint64_t byte_count = 0;
  for (const CaptureSource& source : request.sources) byte_count += source.max_byte_count;
  open_copy_count_ = purpose_ == CapturePurpose::kStay ? 1 : context_.segments.get_local_rank_count() + 3;
  copy_timer_.start_after(compute_image_copy_timeout(byte_count));
  if (purpose_ != CapturePurpose::kStay) copy_partial_lines();
  try {
    context_.storage.get_capture_thread().start_capture(std::move(request));
  } catch (const std::system_error& error) {
    return fail_capture(describe_thread_error(error));
  }
  if (failure) fail_capture({Kind::kTemporary, failure->text});
}

// The segments are the first sources.
CaptureRequest ImageCapture::create_request() {
  CaptureRequest request{.uses = context_.read_path_uses(), .purpose = purpose_};
  for (const NodeSegment& segment : context_.segments.get_nodes())
    request.sources.push_back({estimate_segment_image_size(segment)});
  for (const auto& [local_index, byte_count] : size_bounds_)
    request.sources.push_back({byte_count, context_.segments.get_rank_status(local_index).pid});
  const auto is_copying = [this, lifetime = std::weak_ptr(lifetime_)] {
    return !lifetime.expired() && phase_ == Phase::kCopying;
  };
  request.on_files_opened = [this, is_copying](const storage::Outcome& failure, std::vector<FileDescriptor> files) {
    if (is_copying()) handle_files(failure, std::move(files));
  };
  request.on_output_captured = [this, is_copying](const storage::Outcome& failure) {
    if (is_copying()) handle_output(failure);
  };
  return request;
}

void ImageCapture::handle_files(const storage::Outcome& failure, std::vector<FileDescriptor> files) {
  if (failure) return fail_capture({Kind::kTemporary, failure->text});
  const std::size_t segment_count = image_.nodes.size();
  for (int local_index = 0; local_index < std::ssize(size_bounds_); ++local_index) {
    FileDescriptor& file = files[segment_count + local_index];
    channels_.send_request(local_index, {.kind = ImageMessageKind::kCapture}, file.get());
    image_.processes.push_back({std::move(file)});
  }
  files.resize(segment_count);
  try {
    const SignalBlocker blocker;  // so that a limit on the size of a file fails the write
    segment_thread_ = std::jthread([this, files = std::move(files)](const std::stop_token& stop) mutable {
      copy_segments(std::move(files), stop);
    });
  } catch (const std::system_error& error) {
    fail_capture(describe_thread_error(error));
  }
}

void ImageCapture::handle_output(const storage::Outcome& failure) {
  has_output_ = true;
  failure ? fail_capture({Kind::kTemporary, failure->text}) : finish_copy();
}

// The thread of the output may outlive the capture.
void ImageCapture::copy_partial_lines() {
  context_.processes.copy_partial_lines([this, &loop = context_.loop, lifetime = std::weak_ptr(lifetime_)](auto lines) {
    loop.post([this, lifetime, lines = std::move(lines)] {
      if (lifetime.expired() || phase_ != Phase::kCopying) return;
      for (const auto& entry : lines) {
        const int local_index = context_.segments.get_local_index(entry.first);
        if (local_index < 0 || local_index >= context_.segments.get_local_rank_count()) continue;
        const auto next_node = image_.nodes.upper_bound(local_index);
        std::prev(next_node)->second.state.partial_lines.insert(entry);
      }
      finish_copy();
    });
  });
}

// Runs on a thread of its own, so that a large segment delays no heartbeat.
void ImageCapture::copy_segments(std::vector<FileDescriptor> files, const std::stop_token& stop) {
  std::vector<storage::FilePart> copies;
  const storage::Outcome failure = storage::capture_failure([&] {
    for (const NodeSegment& segment : context_.segments.get_nodes()) {
      FileDescriptor& file = files[copies.size()];
      const std::uint64_t byte_count = copy_segment(segment, file, stop);
      copies.push_back(
          {storage::adopt_file(std::move(file), "the image of a segment", storage::ReadMode::kCached), 0, byte_count});
    }
  });
  post_task([this, failure, copies = std::move(copies)]() mutable {
    if (phase_ != Phase::kCopying) return;
    if (failure) return fail_capture({Kind::kTemporary, failure->text});
    auto copy = copies.begin();
    for (auto& [local_index, node] : image_.nodes) node.segment = std::move(*copy++);
    finish_copy();
  });
}

// The agent may have written a deadlock into the segment during the copy.
void ImageCapture::finish_copy() {
  if (--open_copy_count_ == 1 && !has_output_) copy_timer_.start_after(kOutputTimeout);
  if (open_copy_count_ > 0) return;
  const std::optional<FreezeObjection> objection = find_freeze_objection(context_.segments, channels_, purpose_);
  objection ? fail_capture(*objection) : report_image();
}

void ImageCapture::fail_capture(const FreezeObjection& objection) {
  if (phase_ == Phase::kCopying) {
    image_.failure = {ErrorClass::kOther, objection.text};
    return report_image();
  }
  if (std::exchange(phase_, Phase::kOver) != Phase::kOver)
    post_task([on_frozen = handlers_.on_frozen, objection] { on_frozen(objection); });
}

void ImageCapture::report_image() {
  phase_ = Phase::kOver;
  copy_timer_.cancel();
  post_task([this, on_captured = handlers_.on_captured] { on_captured(std::move(image_)); });
}

void ImageCapture::post_task(std::function<void()> task) const {
  context_.loop.post([lifetime = std::weak_ptr(lifetime_), task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

}  // namespace libra
