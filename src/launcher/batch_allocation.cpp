#include "launcher/batch_allocation.h"

#include <cstdio>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "process/environment.h"

namespace libra {
namespace {

// PBS and LSF write a line per slot. SGE writes "HOST SLOTS QUEUE BINDING".
std::vector<Host> read_allocation_file(const char* variable, const std::string& path) {
  std::ifstream file(path);
  if (!file) {
    std::fprintf(stderr, "mpiexec: warning: cannot read %s=%s: %s; the job runs on this host only\n", variable,
                 path.c_str(), std::strerror(errno));
    return {};
  }
  std::string content;
  for (std::string line; std::getline(file, line); content += '\n') {
    const std::vector<std::string> words = split_text(line, " \t");
    for (std::size_t index = 0; index < std::min<std::size_t>(words.size(), 2); ++index) content += words[index] + ' ';
  }
  if (split_text(content, " \n").empty()) throw_error(ErrorClass::kArgument, "{}={} lists no host", variable, path);
  return parse_host_file(content, path);
}

std::vector<Host> read_allocation() {
  for (const char* variable : {"PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "PE_HOSTFILE"}) {
    if (const auto path = find_variable(variable); path && !path->empty()) return read_allocation_file(variable, *path);
  }
  const std::string host_list = find_variable("LSB_MCPU_HOSTS").value_or("");
  return host_list.empty() ? std::vector<Host>() : parse_host_list(host_list);
}

// A batch system and the kernel may differ in whether the name has a domain.
bool is_own_host(const std::string& name) {
  const std::string host_name = normalize_host_name(name) + '.';
  const std::string own_name = normalize_host_name(get_host_name()) + '.';
  return host_name.starts_with(own_name) || own_name.starts_with(host_name);
}

}  // namespace

std::vector<Host> list_batch_hosts() {
  std::vector<Host> hosts = read_allocation();
  for (Host& host : hosts) {
    if (is_own_host(host.name)) host.name = get_host_name();
  }
  return hosts;
}

}  // namespace libra
