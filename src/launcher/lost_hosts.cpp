#include "launcher/lost_hosts.h"

#include <algorithm>
#include <cstdio>
#include <set>

#include "launcher/job_steps.h"
#include "launcher/shell_quoting.h"
#include "process/command_output.h"
#include "process/slurm_query.h"
#include "transport/mailbox.h"

namespace libra {
namespace {

// Slurm's optional rate limit allows a user 30 requests at once and then 2 per second, and a step makes about 3.
constexpr std::ptrdiff_t kMaxConcurrentStepCount = 4;

void place_on_fewer_nodes(JobDescription& job, int node_count, const std::string& finding) {
  const int rank_count = job.placement.get_rank_count();
  if (!job.should_restart_on_survivors) {
    throw_error(ErrorClass::kArgument, "{}, and --restart-on-survivors=no needs {} nodes instead of {}", finding,
                job.placement.get_node_count(), node_count);
  }
  if (rank_count > node_count * kMaxLocalRankCount)
    throw_error(ErrorClass::kArgument, "{}, and -n={} exceeds the limit of the remaining nodes", finding, rank_count);
  job.omitted_hosts.node_count += job.placement.get_node_count() - node_count;
  job.placement = Placement::create_even(rank_count, node_count);
}

}  // namespace

std::vector<Host> query_remaining_hosts() {
  const std::string node_list = query_slurm_job("%N");
  return node_list.empty() ? std::vector<Host>() : parse_slurm_hosts(node_list, "");
}

std::vector<Host> list_responsive_hosts(const std::vector<std::string>& names, const HostProbe& probe) {
  std::set<std::string> responsive_names;
  for (HostGroups queue{names}; !queue.empty();) {
    const HostGroups groups(queue.begin(), queue.begin() + std::min(std::ssize(queue), kMaxConcurrentStepCount));
    queue.erase(queue.begin(), queue.begin() + std::ssize(groups));
    for (const std::string& name : probe(groups)) responsive_names.insert(name);
    for (std::vector<std::string> group : groups) {
      if (group.size() == 1) continue;
      std::erase_if(group, [&](const std::string& name) { return responsive_names.contains(name); });
      const std::ptrdiff_t part_count = std::min(std::ssize(group), kMaxConcurrentStepCount);
      const auto get_bound = [&](std::ptrdiff_t index) {
        return group.begin() + std::ssize(group) * index / part_count;
      };
      for (std::ptrdiff_t index = 0; index < part_count; ++index)
        queue.emplace_back(get_bound(index), get_bound(index + 1));
    }
  }
  std::vector<Host> hosts;
  for (const std::string& name : names) {
    if (responsive_names.contains(name)) hosts.push_back({name});
  }
  return hosts;
}

std::vector<std::string> run_probe_steps(const HostGroups& groups) {
  std::string script;
  for (const std::vector<std::string>& group : groups) {
    script += format_text("timeout -s KILL 15 {} printenv SLURMD_NODENAME & ",
                          format_shell_command(create_step_command(group, "--gres=none")));
  }
  return split_text(read_command_output({"sh", "-c", script}).value_or(""), " \n");
}

bool replace_lost_hosts(JobPlan& plan, const std::vector<Host>& remaining_hosts) {
  std::set<std::string> remaining_names;
  for (const Host& host : remaining_hosts) remaining_names.insert(host.name);
  std::string lost_names;
  std::vector<std::string> names;
  for (const std::string& name : plan.host_names) {
    remaining_names.erase(name) > 0 ? names.push_back(name)
                                    : void(lost_names += (lost_names.empty() ? "" : ",") + name);
  }
  if (lost_names.empty() || remaining_hosts.empty()) return false;
  plan.job.omitted_hosts.host_count += static_cast<int>(plan.host_names.size() - names.size());
  names.insert(names.end(), remaining_names.begin(), remaining_names.end());
  names.resize(std::min(names.size(), plan.host_names.size()));
  plan.host_names = std::move(names);

  JobDescription& job = plan.job;
  const int host_count = static_cast<int>(plan.host_names.size());
  const std::string finding = "the allocation has lost " + lost_names;
  if (host_count < job.placement.get_node_count()) place_on_fewer_nodes(job, host_count, finding);
  job.spare_count = host_count - job.placement.get_node_count();
  std::fprintf(stderr, "mpiexec: warning: %s; the job has %d of its nodes for ranks and %d as spares\n",
               finding.c_str(), job.placement.get_node_count(), job.spare_count);
  return true;
}

}  // namespace libra
