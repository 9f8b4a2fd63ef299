#include "checkpoint/write_free_interval.h"

#include <poll.h>
#include <sys/inotify.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <thread>

#include "base/file_descriptor.h"
#include "base/format.h"
#include "storage/posix_disk.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr int kAttemptCount = 8;
constexpr std::uint64_t kMinCallCount = 2;  // The first may be the write of a flush.
constexpr Duration kMinUserTime = std::chrono::milliseconds(20);
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
constexpr Duration kProgressTimeout = std::chrono::seconds(10);

struct CallCounts {
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
};

std::optional<CallCounts> read_call_counts(const std::string& path) {
  std::ifstream file(path);
  CallCounts counts;
  std::uint64_t count = 0;
  for (std::string label; file >> label >> count;) {
    if (label == "syscr:") counts.read_count = count;
    if (label == "syscw:") return CallCounts{counts.read_count, count};
  }
  return std::nullopt;
}

// The process's count of write calls is cheap, but includes other files. inotify has few instances, and closing one
// takes milliseconds.
class WriteWatch {
 public:
  WriteWatch(const std::set<int>& descriptors, bool should_use_inotify) {
    if (should_use_inotify) events_.reset(::inotify_init1(IN_CLOEXEC));
    for (const int descriptor : descriptors) {
      const std::string path = format_text("/proc/thread-self/fd/{}", descriptor);
      if (events_ && ::inotify_add_watch(events_.get(), path.c_str(), IN_MODIFY | IN_CLOSE_WRITE) < 0) events_.reset();
    }
  }

  bool may_have_seen_write() const {
    if (write_count_ && read_write_count() == write_count_) return false;
    pollfd request{events_.get(), POLLIN, 0};
    return !events_ || ::poll(&request, 1, 0) != 0;
  }

 private:
  // It includes the threads that have exited. /proc/self/io is unreadable after the main thread's exit.
  static std::optional<std::uint64_t> read_write_count() {
    const std::optional<CallCounts> counts = read_call_counts(format_text("/proc/{}/io", ::gettid()));
    return counts ? std::optional(counts->write_count) : std::nullopt;
  }

  const std::optional<std::uint64_t> write_count_ = read_write_count();
  FileDescriptor events_;
};

struct ThreadProgress {
  Duration user_time;
  std::optional<std::uint64_t> call_count;

  bool has_advanced_from(const ThreadProgress& start) const {
    return user_time >= start.user_time + kMinUserTime ||
           (start.call_count && call_count >= *start.call_count + kMinCallCount);
  }
};

// Returns nothing once the thread has exited.
std::optional<ThreadProgress> read_thread_progress(pid_t thread_id) {
  const std::optional<Duration> user_time = read_thread_user_time(thread_id);
  if (!user_time) return std::nullopt;
  const std::optional<CallCounts> counts = read_call_counts(format_text("/proc/self/task/{}/io", thread_id));
  return ThreadProgress{*user_time, counts ? std::optional(counts->read_count + counts->write_count) : std::nullopt};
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
  std::map<pid_t, ThreadProgress> remaining_threads;
  const std::vector<std::string> names = storage::PosixDisk().list_directory("/proc/self/task");
  // /proc may belong to another PID namespace.
  if (std::ranges::count(names, std::to_string(::gettid())) == 0) return false;
  for (const std::string& name : names) {
    const pid_t id = std::stoi(name);
    if (id == ::gettid() || is_library_thread(id) || (id == ::getpid() && has_main_thread_exited())) continue;
    if (const std::optional<ThreadProgress> progress = read_thread_progress(id)) remaining_threads[id] = *progress;
  }
  for (const TimePoint deadline = Clock::now() + kProgressTimeout; Clock::now() < deadline;) {
    std::erase_if(remaining_threads, [&](const auto& entry) {
      const std::optional<ThreadProgress> progress = read_thread_progress(entry.first);
      return !progress || progress->has_advanced_from(entry.second) ||
             is_blocked_outside_flush(entry.first, descriptors);
    });
    if (remaining_threads.empty()) return true;
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

}  // namespace

bool run_in_write_free_interval(const std::set<int>& descriptors, const std::function<void()>& read_buffers) {
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const WriteWatch watch(descriptors, attempt > 0);
    if (!wait_for_thread_progress(descriptors)) return false;
    if (watch.may_have_seen_write()) continue;
    read_buffers();
    if (!wait_for_thread_progress(descriptors)) return false;
    if (!watch.may_have_seen_write()) return true;
  }
  return false;
}

}  // namespace libra
