#include "launcher/host_limits.h"

#include <sys/resource.h>

#include <cinttypes>
#include <cstdio>
#include <fstream>

#include "base/error.h"
#include "process/environment.h"
#include "process/standard_output.h"

namespace libra {
namespace {

constexpr std::int64_t kBaseDescriptorCount = 32;

// Both ends of two control pipes and of the output pipes, and a socket for each direction.
void check_descriptor_count(std::int64_t host_count) {
  const std::int64_t required_count = kBaseDescriptorCount + host_count * (is_output_merged() ? 8 : 10);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur >= static_cast<rlim_t>(required_count)) return;
  throw_error(ErrorClass::kArgument,
              "the hard limit on file descriptors (ulimit -Hn) on {} is {}, but mpiexec needs at least {} for {} hosts",
              get_host_name(), limit.rlim_cur, required_count, host_count);
}

// The launcher and nodes 0 and 1 contact every host. A tenth of the table stays for routers and file servers.
void check_neighbour_table(std::int64_t host_count) {
  std::int64_t entry_count = 0;
  if (!(std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> entry_count)) return;
  if (host_count <= entry_count - entry_count / 10) return;
  std::fprintf(stderr,
               "mpiexec: warning: net.ipv4.neigh.default.gc_thresh3 is %" PRId64
               ", so connections can fail if the %" PRId64 " hosts share one subnet; have it raised on all of them\n",
               entry_count, host_count);
}

}  // namespace

void check_host_limits(std::int64_t host_count) {
  check_neighbour_table(host_count);
  check_descriptor_count(host_count);
}

}  // namespace libra
