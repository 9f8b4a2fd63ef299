#include "agent/membership_options.h"

#include <random>

#include "base/checksum.h"

namespace libra {
namespace {

// The program is not covered: in join mode each agent runs the one on its own command line.
std::uint64_t compute_parameter_digest(const JobDescription& job) {
  const Bytes bytes = encode(std::tuple(job.placement, job.spare_count, job.checkpoint_directory.empty(),
                                        job.max_restarts, job.failure_timeout_s, job.is_strict_send));
  return compute_checksum(bytes);
}

}  // namespace

JobOptions create_membership_options(const JobDescription& job, const AgentOptions& agent) {
  std::random_device entropy("/dev/urandom");
  JobOptions options{.placement = job.placement,
                     .spare_count = job.spare_count,
                     .slot = agent.slot,
                     .address = format_address(agent.endpoint.address),
                     .host_name = get_host_name(),
                     .parameter_digest = compute_parameter_digest(job),
                     .max_restarts = job.max_restarts,
                     .failure_timeout = convert_to_duration(job.failure_timeout_s),
                     .grace_period = convert_to_duration(job.grace_period_s),
                     .join_timeout = convert_to_duration(job.join_timeout_s),
                     .restart_timeout = convert_to_duration(job.restart_timeout_s),
                     .resume_command = job.resume_command,
                     .random_seed = std::uniform_int_distribution<std::uint64_t>()(entropy)};
  for (const Address& address : agent.rendezvous_addresses) {
    options.rendezvous_addresses.push_back(format_address(address));
  }
  return options;
}

}  // namespace libra
