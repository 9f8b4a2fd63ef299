#include "output_writer.h"

#include <unistd.h>

#include <chrono>
#include <csignal>
#include <functional>

#include "record_log.h"

namespace audit {
namespace {

std::jthread repeat_with_blocked_signals(std::function<void()> append_line) {
  append_line();
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &old_signals);
  std::jthread writer([append_line = std::move(append_line)](const std::stop_token& token) {
    while (!token.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      append_line();
    }
  });
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  return writer;
}

// An image can be taken between any two calls, so an unchanged pid shows that one process has read all three values.
std::string describe_process() {
  while (true) {
    const pid_t pid = getpid();
    std::string text = format_unix_time() + ' ' + get_host_name() + ' ' + std::to_string(pid);
    if (getpid() == pid) return text;
  }
}

}  // namespace

std::jthread start_output_writer(const std::filesystem::path& path, const std::string& attempt) {
  return repeat_with_blocked_signals([file = RecordFile(path), attempt] { file.append_record(attempt, ""); });
}

std::jthread start_heartbeat_writer(const std::filesystem::path& path) {
  return repeat_with_blocked_signals([file = RecordFile(path), index = std::uint64_t{0}]() mutable {
    file.append_line(std::to_string(index++) + ' ' + describe_process() + '\n');
  });
}

}  // namespace audit
