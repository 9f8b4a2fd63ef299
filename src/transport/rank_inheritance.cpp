#include "transport/rank_inheritance.h"

#include <fcntl.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "transport/control_socket.h"
#include "transport/foreign_launcher.h"
#include "transport/lease_page.h"

namespace libra {
namespace {

// Returns an empty string if /proc hides the process.
std::string read_status_field(const std::string& pid, const std::string& name) {
  std::ifstream status(format_text("/proc/{}/status", pid));
  const std::string prefix = name + ":\t";
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return "";
}

bool has_agent_ancestor() {
  for (std::string pid = read_status_field("self", "PPid"); !pid.empty(); pid = read_status_field(pid, "PPid")) {
    if (read_status_field(pid, "Name") == kAgentProcessName) return true;
  }
  return false;
}

bool is_segment_path(const std::string& path) {
  return path.ends_with(format_text("/memfd:{} (deleted)", kSegmentFileName));
}

// It also finds the segment below a wrapper whose PID namespace hides the agent.
bool has_segment_descriptor() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/thread-self/fd", error), end; entry != end;
       entry.increment(error)) {
    if (is_segment_path(std::filesystem::read_symlink(entry->path(), error))) return true;
  }
  return false;
}

// A rank maps the segment in MPI_Init.
bool has_initialized_ancestor() {
  for (std::string pid = read_status_field("self", "PPid"); !pid.empty(); pid = read_status_field(pid, "PPid")) {
    if (read_status_field(pid, "Name") == kAgentProcessName) return false;
    std::ifstream maps(format_text("/proc/{}/maps", pid));
    for (std::string line; std::getline(maps, line);) {
      if (is_segment_path(line)) return true;
    }
  }
  return false;
}

}  // namespace

// Python passes on the copy of the environment that it made at its start.
void discard_stale_inheritance() {
  const char* value = std::getenv(kSegmentDescriptorVariable);
  const char* pmi_descriptor = std::getenv("PMI_FD");
  const bool is_invalid = value != nullptr
                              ? *value != '\0' && !has_segment_descriptor()
                              : pmi_descriptor != nullptr && ::fcntl(std::atoi(pmi_descriptor), F_GETFD) < 0;
  if (!is_invalid || !has_initialized_ancestor()) return;
  ::setenv(kSegmentDescriptorVariable, "", 1);
  ::unsetenv(kLeaseDescriptorVariable);
  remove_launcher_variables();
}

void check_inherited_descriptor(const char* variable, int descriptor) {
  if (::fcntl(descriptor, F_GETFD) >= 0) return;
  throw_error(ErrorClass::kOther,
              "{}={} is not an open descriptor: a program between the launcher and this one closed it; start this one "
              "with exec, or with close_fds=False in Python",
              variable, descriptor);
}

bool has_inherited_segment() {
  if (const char* value = std::getenv(kSegmentDescriptorVariable)) return *value != '\0';
  if (!has_agent_ancestor() && !has_segment_descriptor()) return false;
  throw_error(ErrorClass::kOther,
              "{0} is missing: a program between mpiexec and this one, such as env -i or sudo, removed it; pass on all "
              "LIBRA_ variables, or set {0} to an empty value for a one-rank job",
              kSegmentDescriptorVariable);
}

}  // namespace libra
