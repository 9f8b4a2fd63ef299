#include "launcher/local_launch.h"

#include "launcher/agent_endpoint.h"
#include "launcher/launcher.h"

namespace libra {
namespace {

int supervise_agents(const JobDescription& job, std::vector<AgentHandle> agents) {
  EventLoop loop;
  return Launcher(loop, job, std::move(agents)).run();
}

}  // namespace

int run_local_job(const JobDescription& job, rlim_t rank_descriptor_limit) {
  const JobKey key = generate_job_key();
  std::vector<Address> rendezvous_addresses;
  std::vector<AgentHandle> agents;
  for (int slot = 0; slot < job.get_slot_count(); ++slot) {
    AgentOptions options{.slot = slot,
                         .key = key,
                         .endpoint = open_endpoint(create_loopback_address()),
                         .rank_descriptor_limit = rank_descriptor_limit};
    if (slot == 0) rendezvous_addresses.push_back(options.endpoint.address);
    options.rendezvous_addresses = rendezvous_addresses;
    agents.push_back(fork_agent(job, std::move(options)));
  }
  return supervise_agents(job, std::move(agents));
}

int run_join_node(JobPlan plan, const CommandLine& command, rlim_t rank_descriptor_limit) {
  AgentOptions options{.slot = *command.node_index,
                       .key = read_job_key(*command.key_file),
                       .rank_descriptor_limit = rank_descriptor_limit};
  const FileDescriptor port_marker = open_join_endpoint(options, *command.rendezvous, plan.network);
  plan.job.network_description = describe_network(list_network_interfaces(), options.endpoint.address);
  return run_single_agent(plan.job, std::move(options));
}

int run_single_agent(const JobDescription& job, AgentOptions options) {
  std::vector<AgentHandle> agents;
  agents.push_back(fork_agent(job, std::move(options)));
  return supervise_agents(job, std::move(agents));
}

}  // namespace libra
