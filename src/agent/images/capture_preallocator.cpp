#include "agent/images/capture_preallocator.h"

namespace libra {
namespace {

// A short job needs no image, and a longer one is still allocating its own memory.
constexpr Duration kStartDelay = std::chrono::seconds(3);
constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
// A plan reads the status of every rank.
constexpr int kChecksPerPlan = 16;
constexpr Duration kSampleInterval = std::chrono::milliseconds(20);
// Bounds the cost of the samples on a node with many ranks.
constexpr int kMinIntervalPerSampleTime = 50;
// A shorter wait is probably one for messages.
constexpr Duration kMinIdleStreak = std::chrono::milliseconds(50);

}  // namespace

CapturePreallocator::CapturePreallocator(const ImageContext& context, std::function<Prospect()> get_prospect)
    : context_(context), get_prospect_(std::move(get_prospect)), timer_(context.loop, [this] { handle_timer(); }) {
  timer_.start_after(kStartDelay);
}

void CapturePreallocator::handle_timer() {
  const TimePoint now = Clock::now();
  if (now >= next_check_time_) return check_memory();
  if (!has_work_ || context_.segments.are_ranks_frozen()) return timer_.start_at(next_check_time_);
  if (idle_cores_.count_idle_cores(now - std::exchange(last_sample_time_, now)) == 0) last_busy_time_ = now;
  if (now - last_busy_time_ >= kMinIdleStreak) return allocate_chunk();
  timer_.start_after(std::max(kSampleInterval, kMinIntervalPerSampleTime * (Clock::now() - now)));
}

// The program may grow, need the memory back, or turn out to save its own checkpoints.
void CapturePreallocator::check_memory() {
  const Prospect prospect = get_prospect_();
  CaptureThread& thread = context_.storage.get_capture_thread();
  if (prospect == Prospect::kNoImage) return thread.post_file_task(&CaptureFiles::free_memory, [] {});
  const auto has_work = std::make_shared<bool>(has_work_);
  const bool should_plan = prospect == Prospect::kImagePossible && check_count_++ % kChecksPerPlan == 0;
  const auto sources = should_plan ? list_sources() : std::vector<CaptureSource>();
  thread.post_file_task(
      [has_work, sources](CaptureFiles& files) {
        files.free_memory_if_scarce();
        if (!sources.empty()) *has_work = files.plan_allocation(sources);
      },
      [this, has_work, lifetime = std::weak_ptr(lifetime_)] {
        if (lifetime.expired()) return;
        if (!std::exchange(has_work_, *has_work)) last_busy_time_ = Clock::now();
        next_check_time_ = Clock::now() + kCheckInterval;
        handle_timer();
      });
}

void CapturePreallocator::allocate_chunk() {
  const auto has_work = std::make_shared<bool>();
  context_.storage.get_capture_thread().post_file_task(
      [has_work](CaptureFiles& files) { *has_work = files.allocate_next_chunk(); },
      [this, has_work, lifetime = std::weak_ptr(lifetime_)] {
        if (lifetime.expired()) return;
        has_work_ = *has_work;
        handle_timer();
      });
}

// As in ImageCapture, the segments are the first sources. They are small.
std::vector<CaptureSource> CapturePreallocator::list_sources() const {
  std::vector<CaptureSource> sources(context_.segments.get_nodes().size());
  for (int index = 0; index < context_.segments.get_local_rank_count(); ++index)
    sources.push_back({.pid = context_.segments.get_rank_status(index).pid});
  return sources;
}

}  // namespace libra
