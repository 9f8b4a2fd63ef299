#include "checkpoint/write_free_interval.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <thread>

#include "base/format.h"
#include "storage/posix_disk.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr int kAttemptCount = 8;
constexpr Duration kMinUserTime = std::chrono::milliseconds(20);
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
constexpr Duration kProgressTimeout = std::chrono::seconds(10);

// It includes the threads that have exited. /proc/self/io is unreadable after the main thread's exit.
std::optional<std::uint64_t> read_write_call_count() {
  std::ifstream file(format_text("/proc/{}/io", ::gettid()));
  std::uint64_t count = 0;
  for (std::string label; file >> label >> count;) {
    if (label == "syscw:") return count;
  }
  return std::nullopt;
}

// The file says "running" for a thread that is not blocked, and -1 for one in a page fault.
bool is_blocked_outside_flush(pid_t thread_id, const std::set<int>& descriptors) {
  std::ifstream file(format_text("/proc/self/task/{}/syscall", thread_id));
  long call_number = -1;
  std::uint64_t first_argument = 0;
  if (!(file >> call_number >> std::hex >> first_argument) || call_number < 0) return false;
  return (call_number != SYS_write && call_number != SYS_writev) ||
         !descriptors.contains(static_cast<int>(first_argument));
}

bool wait_for_thread_progress(const std::set<int>& descriptors) {
  std::map<pid_t, Duration> start_times;
  const std::vector<std::string> names = storage::PosixDisk().list_directory("/proc/self/task");
  // /proc may belong to another PID namespace.
  if (std::ranges::count(names, std::to_string(::gettid())) == 0) return false;
  for (const std::string& name : names) {
    const pid_t id = std::stoi(name);
    if (id == ::gettid() || is_library_thread(id) || (id == ::getpid() && has_main_thread_exited())) continue;
    if (const std::optional<Duration> time = read_thread_user_time(id)) start_times[id] = *time;
  }
  for (const TimePoint deadline = Clock::now() + kProgressTimeout; Clock::now() < deadline;) {
    std::erase_if(start_times, [&](const auto& entry) {
      const std::optional<Duration> time = read_thread_user_time(entry.first);
      return !time || *time >= entry.second + kMinUserTime || is_blocked_outside_flush(entry.first, descriptors);
    });
    if (start_times.empty()) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

}  // namespace

bool run_in_write_free_interval(const std::set<int>& descriptors, const std::function<void()>& read_buffers) {
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const std::optional<std::uint64_t> call_count = read_write_call_count();
    if (!call_count || !wait_for_thread_progress(descriptors)) return false;
    if (read_write_call_count() != call_count) continue;
    read_buffers();
    if (!wait_for_thread_progress(descriptors)) return false;
    if (read_write_call_count() == call_count) return true;
  }
  return false;
}

}  // namespace libra
