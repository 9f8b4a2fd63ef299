#include "p2p/outbox.h"

namespace libra {

bool Outbox::run_backlog() {
  const std::uint64_t initial_packet_count = port_.get_sent_packet_count();
  bool has_ended_job = false;
  for (auto position = backlogs_.begin(); position != backlogs_.end();) {
    auto& jobs = position->second;
    for (; !jobs.empty() && jobs.front()(); jobs.pop_front()) has_ended_job = true;
    position = jobs.empty() ? backlogs_.erase(position) : std::next(position);
  }
  return has_ended_job || port_.get_sent_packet_count() != initial_packet_count;
}

void Outbox::request_space_notifications() {
  for (const auto& backlog : backlogs_) port_.request_space_notification(backlog.first);
}

}  // namespace libra
