#include "process_usage.h"

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <string>

namespace benchmarks {
namespace {

std::string get_proc_path(pid_t pid, const char* name) { return "/proc/" + std::to_string(pid) + '/' + name; }

double read_field(const std::string& path, const std::string& label) {
  std::ifstream file(path);
  for (std::string word; file >> word && word != label;) continue;
  double value = 0;
  file >> value;
  return value;
}

}  // namespace

double read_cpu_time_s(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

double read_pss_mib(pid_t pid) { return read_field(get_proc_path(pid, "smaps_rollup"), "Pss:") / 1024; }

int count_sockets(pid_t pid) {
  const auto is_socket = [](const std::filesystem::directory_entry& entry) {
    std::error_code error;
    return entry.is_socket(error);
  };
  return static_cast<int>(std::count_if(std::filesystem::directory_iterator(get_proc_path(pid, "fd")), {}, is_socket));
}

pid_t read_parent_pid(pid_t pid) { return static_cast<pid_t>(read_field(get_proc_path(pid, "status"), "PPid:")); }

}  // namespace benchmarks
