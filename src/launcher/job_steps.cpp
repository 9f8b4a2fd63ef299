#include "launcher/job_steps.h"

#include <CLI/StringTools.hpp>
#include <algorithm>
#include <climits>

#include "agent/ranks/slurm_task_variables.h"
#include "base/error.h"
#include "launcher/host_list.h"
#include "process/command_output.h"
#include "process/spawn.h"

namespace libra {
namespace {

// Reads lines such as "Nodes=node[1-2] CPU_IDs=0-3 Mem=0 GRES=gpu:a100:4(IDX:0-3),nic:1(IDX:0)".
std::map<std::string, int> parse_gpu_counts(const std::string& job_text) {
  std::map<std::string, int> counts;
  std::vector<Host> hosts;
  for (const std::string& word : split_text(job_text, " \n")) {
    const std::string value = word.substr(word.find('=') + 1);
    if (word.starts_with("Nodes=")) hosts = parse_slurm_hosts(value, "");
    if (!word.starts_with("GRES=")) continue;
    for (const std::string& resource : split_text(value, ",(")) {
      if (!resource.starts_with("gpu:")) continue;
      for (const Host& host : hosts) counts[host.name] += parse_resource_count(resource);
    }
  }
  return counts;
}

bool has_gpu_request() {
  return std::ranges::any_of(list_task_request_variables(), [](const auto& variable) {
    return variable.first.find("GPU") != std::string::npos || variable.second.find("gpu") != std::string::npos;
  });
}

std::map<std::string, int> query_gpu_counts() {
  if (!has_gpu_request()) return {};
  const std::string job_id = find_variable("SLURM_JOB_ID").value_or("");
  const auto text = read_command_output({"scontrol", "--details", "show", "job", job_id});
  if (!text) throw_error(ErrorClass::kOther, "cannot list the allocation's GPUs: scontrol show job {} failed", job_id);
  // The id of one task of a job array selects all tasks.
  const std::size_t start = std::min(text->find(format_text("JobId={} ", job_id)), text->size());
  return parse_gpu_counts(text->substr(start, text->find("\nJobId=", start) - start));
}

}  // namespace

// SLURM_EXACT contradicts --whole. Without SLURM_OOM_KILL_STEP=0, a site's OOMKillStep would end the agents of all
// nodes when one rank exceeds the memory limit.
std::vector<std::string> create_step_command(const std::vector<std::string>& host_names, const std::string& options) {
  std::string command = "env --unset=SLURM_EXACT";
  for (const auto& [name, value] : list_task_request_variables()) command += " --unset=" + name;
  command += format_text(
      " SLURM_OOM_KILL_STEP=0 srun --quiet --nodes={0} --ntasks={0} --ntasks-per-node=1 --nodelist={1} --no-kill "
      "--kill-on-bad-exit=0 --wait=0 --whole --overlap --cpu-bind=none --mpi=none --export=ALL {2}",
      host_names.size(), CLI::detail::join(host_names, ","), options);
  return split_text(command, " ");
}

std::vector<std::vector<std::string>> plan_job_steps(const std::vector<std::string>& host_names) {
  find_executable("srun");
  std::map<std::string, int> gpu_counts = query_gpu_counts();
  int min_count = gpu_counts.empty() ? 0 : INT_MAX;
  for (const auto& [name, count] : gpu_counts) min_count = std::min(min_count, count);
  std::vector<std::vector<std::string>> commands;
  std::vector<std::string> common_names;
  for (const std::string& name : host_names) {
    if (gpu_counts[name] > min_count) {
      commands.push_back(create_step_command({name}, format_text("--input=all --gpus={}", gpu_counts[name])));
    } else {
      common_names.push_back(name);
    }
  }
  const std::string gpu_option = min_count > 0 ? format_text("--gres=gpu:{}", min_count) : "";
  if (!common_names.empty()) commands.push_back(create_step_command(common_names, "--input=all " + gpu_option));
  return commands;
}

Environment list_task_request_variables() {
  Environment variables;
  for (const std::string name : {"SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK", "SLURM_TRES_BIND",
                                 "SLURM_GPUS", "SLURM_GPUS_PER_NODE", "SLURM_GPUS_PER_SOCKET", "SLURM_GPUS_PER_TASK",
                                 "SLURM_NTASKS_PER_GPU", "SLURM_CPUS_PER_GPU", "SLURM_MEM_PER_GPU", "SLURM_GPU_BIND"}) {
    if (const std::optional<std::string> value = find_variable(name)) variables[name] = *value;
  }
  return variables;
}

}  // namespace libra
