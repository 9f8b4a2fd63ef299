#include "launcher/lost_hosts.h"

#include <algorithm>
#include <cstdio>
#include <set>

#include "launcher/job_steps.h"
#include "process/command_output.h"
#include "process/slurm_query.h"
#include "transport/mailbox.h"

namespace libra {
namespace {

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

std::vector<Host> list_responsive_hosts(const std::vector<std::string>& names) {
  std::vector<std::string> command{"sh", "-c",
                                   "for name; do timeout -s KILL 15 srun --nodes=1 --ntasks=1 --nodelist=$name "
                                   "--overlap --gres=none --mpi=none echo $name & done",
                                   "sh"};
  command.insert(command.end(), names.begin(), names.end());
  std::vector<Host> hosts;
  for (const std::string& name : split_text(read_command_output(omit_gpu_request(command)).value_or(""), " \n")) {
    if (std::ranges::find(names, name) != names.end()) hosts.push_back({name});
  }
  return hosts;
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
