#include "agent/health/disk_watchdog.h"

#include "agent/monitoring/node_sample.h"

namespace libra {
namespace {

constexpr int kMinChecksPerTimeout = 16;
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(250);
constexpr int kTimeoutsPerWarning = 10;
// A disk is fast while its longest series of slow operations is this many times shorter than the timeout.
constexpr int kFastDiskFactor = 8;

}  // namespace

DiskWatchdog::DiskWatchdog(EventLoop& loop, const LinkSetConfig& links, CheckpointService& storage, Duration timeout,
                           Handlers handlers)
    : node_index_(links.node_index),
      sample_(list_sample_nodes(links.node_index, static_cast<int>(links.node_addresses.size()))),
      storage_(storage),
      timeout_(timeout),
      handlers_(std::move(handlers)),
      links_(loop, links.select_plane(Plane::kDiskCheck),
             [this](int source, ByteView message) { handle_message(source, decode<Message>(message)); }) {
  if (timeout == Duration::zero()) return;
  timer_.emplace(loop, std::min(timeout / kMinChecksPerTimeout, kMaxCheckInterval), [this](Duration interval) {
    slow_disk_meter_.record_sample(storage_.get_stall_duration(), interval);
    check_for_stall();
    check_for_slowdown();
  });
  // One open link suffices for a verdict if the network blocks new connections later.
  if (!sample_.empty()) send_message(sample_.front(), {MessageKind::kGreeting, 0});
}

// Returns the stall number that the replies carry.
std::uint64_t DiskWatchdog::request_probes() {
  ++stall_count_;
  for (const int node_index : sample_) send_message(node_index, {MessageKind::kProbeRequest, stall_count_});
  return stall_count_;
}

void DiskWatchdog::check_for_stall() {
  const Duration duration = storage_.get_stall_duration();
  if (duration < timeout_ / 2) return stall_.reset();
  if (!stall_) stall_ = Stall{request_probes()};
  // A node that has not acknowledged the request by now is lost, and says nothing about the file system.
  const auto node_count = duration >= timeout_ - timeout_ / 4 ? stall_->live_node_count : std::ssize(sample_);
  if (!stall_->quorum_time && 2 * stall_->reply_count > node_count) stall_->quorum_time = duration;
  if (duration < timeout_) return;
  if (stall_->quorum_time) {
    const bool has_failed = duration >= *stall_->quorum_time + timeout_ / 4;
    if (has_failed && !std::exchange(stall_->has_failed, true)) handlers_.on_failure(duration);
  } else if (!std::exchange(stall_->has_warned, true)) {
    warn_of_outage();
    if (node_index_ != 0) send_message(0, {MessageKind::kOutageNotice, stall_->number});
  }
}

// A disk that works again after one long stall gets no verdict, so that needs a slow operation in progress.
void DiskWatchdog::check_for_slowdown() {
  const Duration slow_time = slow_disk_meter_.get_slow_time();
  if (slow_time == Duration::zero()) return slowdown_.reset();
  if (slow_time < timeout_ / 2 || !slow_disk_meter_.is_slow_now()) return;
  if (!slowdown_) slowdown_ = Slowdown{request_probes()};
  if (2 * slowdown_->fast_reply_count <= std::ssize(sample_)) return;
  if (!std::exchange(slowdown_->has_warned, true)) handlers_.on_slow_disk(slow_time, false);
  if (slow_time >= timeout_ && !std::exchange(slowdown_->has_timed_out, true)) handlers_.on_slow_disk(slow_time, true);
}

void DiskWatchdog::handle_message(int source, const Message& message) {
  const auto [kind, stall_number] = message;
  if (kind == MessageKind::kGreeting) return;
  if (kind == MessageKind::kProbeRequest) {
    send_message(source, {MessageKind::kRequestAcknowledgement, stall_number});
    storage_.probe_disk([this, lifetime = std::weak_ptr(lifetime_), source, number = stall_number] {
      if (lifetime.expired()) return;
      const bool is_fast = slow_disk_meter_.get_peak_time() < timeout_ / kFastDiskFactor;
      send_message(source, {is_fast ? MessageKind::kFastProbeReply : MessageKind::kProbeReply, number});
    });
  } else if (kind == MessageKind::kOutageNotice) {
    warn_of_outage();
  } else if (stall_ && stall_number == stall_->number) {
    ++(kind == MessageKind::kRequestAcknowledgement ? stall_->live_node_count : stall_->reply_count);
  } else if (slowdown_ && stall_number == slowdown_->stall_number && kind == MessageKind::kFastProbeReply) {
    ++slowdown_->fast_reply_count;
  }
}

void DiskWatchdog::warn_of_outage() {
  if (Clock::now() < next_warning_time_) return;
  next_warning_time_ = Clock::now() + kTimeoutsPerWarning * timeout_;
  handlers_.on_warning(
      format_text("warning: --checkpoint-dir has stalled for --storage-timeout of {:g} s on most nodes; the job waits",
                  convert_to_seconds(timeout_)));
}

void DiskWatchdog::send_message(int node_index, const Message& message) {
  links_.send(node_index, encode(message));
  links_.flush();
}

}  // namespace libra
