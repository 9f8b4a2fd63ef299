#include "agent/disk_watchdog.h"

namespace libra {
namespace {

constexpr int kChecksPerTimeout = 16;
constexpr int kMaxSampleSize = 9;
constexpr int kTimeoutsPerWarning = 10;

}  // namespace

DiskWatchdog::DiskWatchdog(EventLoop& loop, const LinkSetConfig& links, CheckpointService& storage, Duration timeout,
                           Handlers handlers)
    : node_index_(links.node_index),
      node_count_(static_cast<int>(links.node_addresses.size())),
      storage_(storage),
      timeout_(timeout),
      handlers_(std::move(handlers)),
      links_(loop, links.select_plane(Plane::kDiskCheck),
             [this](int source, ByteView message) { handle_message(source, decode<Message>(message)); }),
      timer_(loop, [this] { check_disk(); }) {
  if (timeout == Duration::zero()) return;
  timer_.start_after({});
  // One open link suffices for a verdict if the network blocks new connections later.
  if (node_count_ > 1) send_message(list_sample().front(), {MessageKind::kGreeting, 0});
}

void DiskWatchdog::check_disk() {
  timer_.start_after(timeout_ / kChecksPerTimeout);
  const Duration duration = storage_.get_stall_duration();
  if (duration < timeout_ / 2) return stall_.reset();
  const std::vector<int> sample = list_sample();
  if (!stall_) {
    stall_ = Stall();
    ++stall_number_;
    for (const int node_index : sample) send_message(node_index, {MessageKind::kProbeRequest, stall_number_});
  }
  // A node that has not acknowledged the request by now is lost, and says nothing about the file system.
  const auto node_count = duration >= timeout_ - timeout_ / 4 ? stall_->live_node_count : std::ssize(sample);
  if (!stall_->quorum_time && 2 * stall_->reply_count > node_count) stall_->quorum_time = duration;
  if (duration < timeout_) return;
  if (stall_->quorum_time) {
    const bool has_failed = duration >= *stall_->quorum_time + timeout_ / 4;
    if (has_failed && !std::exchange(stall_->has_failed, true)) handlers_.on_failure(duration);
  } else if (!std::exchange(stall_->has_warned, true)) {
    warn_of_outage();
    if (node_index_ != 0) send_message(0, {MessageKind::kOutageNotice, stall_number_});
  }
}

void DiskWatchdog::handle_message(int source, const Message& message) {
  const std::uint64_t stall_number = message.second;
  if (message.first == MessageKind::kGreeting) return;
  if (message.first == MessageKind::kProbeRequest) {
    send_message(source, {MessageKind::kRequestAcknowledgement, stall_number});
    storage_.probe_disk([this, lifetime = std::weak_ptr(lifetime_), source, stall_number] {
      if (!lifetime.expired()) send_message(source, {MessageKind::kProbeReply, stall_number});
    });
  } else if (message.first == MessageKind::kOutageNotice) {
    warn_of_outage();
  } else if (stall_ && stall_number == stall_number_) {
    ++(message.first == MessageKind::kProbeReply ? stall_->reply_count : stall_->live_node_count);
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

// The other nodes of the sample, evenly spaced.
std::vector<int> DiskWatchdog::list_sample() const {
  const int sample_size = std::min(node_count_, kMaxSampleSize);
  std::vector<int> node_indices;
  for (int part = 1; part < sample_size; ++part)
    node_indices.push_back((node_index_ + part * node_count_ / sample_size) % node_count_);
  return node_indices;
}

}  // namespace libra
