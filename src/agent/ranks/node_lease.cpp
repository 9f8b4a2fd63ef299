#include "agent/ranks/node_lease.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <limits>

#include "agent/job_description.h"

namespace libra {
namespace {

constexpr double kLongestTimeS = 1e9;

}  // namespace

NodeLease::NodeLease(EventLoop& loop, RankProcesses& processes, std::function<void()> on_changed)
    : processes_(processes), on_changed_(std::move(on_changed)), timer_(loop, [this] { apply_lease(); }) {}

void NodeLease::renew(const Lease& lease) {
  lease_ = lease;
  for (const auto& [local_index, mapping] : mappings_) mapping.get_page().expiry_time_s.store(get_rank_expiry_time_s());
  update_watchdog();
  apply_lease();
}

bool NodeLease::is_valid() const {
  const double now_s = read_lease_clock_s();
  return now_s >= lease_.start_time_s && now_s < lease_.expiry_time_s;
}

Duration NodeLease::get_remaining_time() const {
  return convert_to_duration(std::clamp(lease_.expiry_time_s - read_lease_clock_s(), 0.0, kLongestTimeS));
}

FileDescriptor NodeLease::add_rank(int local_index, bool has_images) {
  if (std::isinf(lease_.expiry_time_s) && !has_images) return {};
  FileDescriptor file = create_memory_file("libra-lease", sizeof(LeasePage));
  mappings_.try_emplace(local_index, file.get()).first->second.get_page().expiry_time_s.store(get_rank_expiry_time_s());
  update_watchdog();
  return file;
}

void NodeLease::remove_rank(int local_index) {
  mappings_.erase(local_index);
  update_watchdog();
}

void NodeLease::remove_all_ranks() {
  mappings_.clear();
  update_watchdog();
}

NodeLease::RankLeases NodeLease::release_ranks() {
  update_watchdog();
  RankLeases leases{std::exchange(mappings_, {}), should_continue_};
  update_watchdog();
  return leases;
}

void NodeLease::adopt_ranks(RankLeases leases) {
  mappings_ = std::move(leases.mappings);
  should_continue_ |= leases.are_processes_stopped;
  renew(lease_);
}

// The ranks convert it to a timer's deadline.
double NodeLease::get_rank_expiry_time_s() const {
  return std::min(lease_.expiry_time_s, read_lease_clock_s() + kLongestTimeS);
}

void NodeLease::update_watchdog() {
  if (!processes_.watchdog_lease) return;
  LeasePage& page = processes_.watchdog_lease->get_page();
  page.expiry_time_s.store(mappings_.empty() ? std::numeric_limits<double>::infinity() : lease_.expiry_time_s);
  should_continue_ |= page.blocked_thread_count.exchange(0) > 0 && !mappings_.empty();
}

void NodeLease::apply_lease() {
  const double now_s = read_lease_clock_s();
  if (now_s < lease_.start_time_s) {
    timer_.start_after(convert_to_duration(lease_.start_time_s - now_s));
    return on_changed_();
  }
  if (now_s >= lease_.expiry_time_s) {
    should_continue_ = !mappings_.empty();
    return should_continue_ ? processes_.signal_all_processes(SIGSTOP) : void();
  }
  timer_.start_after(get_remaining_time());
  if (!is_suspended_ && (std::exchange(should_continue_, false) || has_blocked_rank())) {
    processes_.signal_all_processes(SIGCONT);
  }
  on_changed_();
}

bool NodeLease::has_blocked_rank() const {
  return std::ranges::any_of(mappings_,
                             [](const auto& entry) { return entry.second.get_page().blocked_thread_count.load() > 0; });
}

}  // namespace libra
