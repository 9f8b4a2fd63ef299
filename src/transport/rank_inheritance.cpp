#include "transport/rank_inheritance.h"

#include <fcntl.h>

#include <cstdlib>
#include <fstream>

#include "transport/control_socket.h"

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

}  // namespace

void check_inherited_descriptor(const char* variable, int descriptor) {
  if (::fcntl(descriptor, F_GETFD) >= 0) return;
  throw_error(ErrorClass::kOther,
              "{}={} is not an open descriptor: a program between the launcher and this one closed it; start this one "
              "with exec, or with close_fds=False in Python",
              variable, descriptor);
}

bool has_inherited_segment() {
  if (const char* value = std::getenv(kSegmentDescriptorVariable)) return *value != '\0';
  if (!has_agent_ancestor()) return false;
  throw_error(ErrorClass::kOther,
              "{0} is missing: a program between mpiexec and this one, such as env -i or sudo, removed it; pass on all "
              "LIBRA_ variables, or set {0} to an empty value for a one-rank job",
              kSegmentDescriptorVariable);
}

}  // namespace libra
