#include "process/process_files.h"

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/bytes.h"
#include "base/format.h"

namespace libra {
namespace {

// The field numbers of proc_pid_stat(5), and the kernel's PF_EXITING and PF_DUMPCORE.
constexpr std::size_t kStateField = 3;
constexpr std::size_t kParentField = 4;
constexpr std::size_t kFlagsField = 9;
constexpr std::size_t kExitCodeField = 52;
constexpr long kExitingFlag = 0x4;
constexpr long kDumpingCoreFlag = 0x200;

// The format is "pid (name) state parent ...", and the name can contain any character.
TaskStatus read_stat_file(const std::string& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  std::vector<std::string> fields(kStateField);
  fields.insert(fields.end(), std::istream_iterator<std::string>(stream), {});
  fields.resize(kExitCodeField + 1);
  const long flags = std::atol(fields[kFlagsField].c_str());
  return {.state = fields[kStateField][0],
          .parent_pid = std::atoi(fields[kParentField].c_str()),
          .is_exiting = (flags & kExitingFlag) != 0,
          .is_dumping_core = (flags & (kDumpingCoreFlag | kExitingFlag)) == kDumpingCoreFlag,
          .wait_status = std::atoi(fields[kExitCodeField].c_str())};
}

// Returns the numbers that name entries of `directory`.
std::vector<pid_t> list_ids(const std::string& directory) {
  std::vector<pid_t> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    if (const pid_t id = std::atoi(entry->path().filename().c_str()); id > 0) ids.push_back(id);
  }
  return ids;
}

std::vector<pid_t> list_threads(pid_t pid) { return list_ids(format_text("/proc/{}/task", pid)); }

// Returns the last number on the line of /proc/PID/status that starts with `name`, or 0.
std::uint64_t read_status_number(pid_t pid, std::string_view name, int base = 10) {
  std::ifstream file(format_text("/proc/{}/status", pid));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(name)) return std::strtoull(line.c_str() + line.rfind('\t'), nullptr, base);
  }
  return 0;
}

bool is_signal_in_mask(pid_t pid, std::string_view name, int signal_number) {
  return (read_status_number(pid, name, 16) >> (signal_number - 1) & 1) != 0;
}

}  // namespace

TaskStatus read_process_status(pid_t pid) { return read_stat_file(format_text("/proc/{}/stat", pid)); }

std::vector<TaskStatus> read_thread_statuses(pid_t pid) {
  std::vector<TaskStatus> statuses;
  for (const pid_t thread_id : list_threads(pid)) {
    const TaskStatus status = read_stat_file(format_text("/proc/{}/task/{}/stat", pid, thread_id));
    if (status.state != 0) statuses.push_back(status);
  }
  return statuses;
}

std::vector<pid_t> list_all_processes() { return list_ids("/proc"); }

std::vector<pid_t> read_children_files(pid_t pid) {
  std::vector<pid_t> children;
  for (const pid_t thread_id : list_threads(pid)) {
    std::ifstream file(format_text("/proc/{}/task/{}/children", pid, thread_id));
    children.insert(children.end(), std::istream_iterator<pid_t>(file), {});
  }
  return children;
}

std::string read_process_name(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(format_text("/proc/{}/comm", pid)), name);
  return name;
}

bool has_mapped_file(pid_t pid, std::string_view path_part) {
  std::ifstream file(format_text("/proc/{}/maps", pid));
  for (std::string line; std::getline(file, line);) {
    if (line.find(path_part) != std::string::npos) return true;
  }
  return false;
}

bool is_signal_caught(pid_t pid, int signal_number) { return is_signal_in_mask(pid, "SigCgt:", signal_number); }

bool is_signal_pending(pid_t pid, int signal_number) { return is_signal_in_mask(pid, "ShdPnd:", signal_number); }

bool is_signal_handled(pid_t pid, int signal_number) {
  return is_signal_caught(pid, signal_number) || is_signal_in_mask(pid, "SigBlk:", signal_number) ||
         is_signal_in_mask(pid, "SigIgn:", signal_number);
}

bool is_signal_handled_by_choice(pid_t pid, int signal_number) {
  const std::uint64_t blocked_mask = read_status_number(pid, "SigBlk:", 16);
  const auto is_blocked = [&](int number) { return (blocked_mask >> (number - 1) & 1) != 0; };
  // No program chooses to block SIGILL.
  return (is_blocked(signal_number) && !is_blocked(SIGILL)) || is_signal_caught(pid, signal_number) ||
         is_signal_in_mask(pid, "SigIgn:", signal_number);
}

pid_t read_innermost_pid(pid_t pid) { return static_cast<pid_t>(read_status_number(pid, "NSpid:")); }

std::uint64_t read_peak_resident_size(pid_t pid) { return read_status_number(pid, "VmHWM:") * kKiB; }

std::uint64_t read_anonymous_resident_size(pid_t pid) { return read_status_number(pid, "RssAnon:") * kKiB; }

std::uint64_t read_released_resident_size(pid_t pid) {
  const std::uint64_t peak_size = read_peak_resident_size(pid);
  return peak_size - std::min(peak_size, read_status_number(pid, "VmRSS:") * kKiB);
}

}  // namespace libra
