#include "launcher/job_steps.h"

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

std::map<std::string, int> query_gpu_counts() {
  if (list_gpu_request_variables().empty()) return {};
  const std::string job_id = find_variable("SLURM_JOB_ID").value_or("");
  const auto text = read_command_output({"scontrol", "--details", "show", "job", job_id});
  if (!text) throw_error(ErrorClass::kOther, "cannot list the allocation's GPUs: scontrol show job {} failed", job_id);
  // The id of one task of a job array selects all tasks.
  const std::size_t start = std::min(text->find(format_text("JobId={} ", job_id)), text->size());
  return parse_gpu_counts(text->substr(start, text->find("\nJobId=", start) - start));
}

// The step outlives the loss of a node. SLURM_EXACT contradicts --whole.
std::vector<std::string> create_step_command(const std::vector<std::string>& host_names,
                                             const std::string& gpu_option) {
  std::string node_list;
  for (const std::string& name : host_names) node_list += (node_list.empty() ? "" : ",") + name;
  const std::vector<std::string> command = split_text(
      format_text(
          "env --unset=SLURM_EXACT srun --quiet --nodes={0} --ntasks={0} --ntasks-per-node=1 --nodelist={1} --no-kill "
          "--kill-on-bad-exit=0 --wait=0 --whole --overlap --cpu-bind=none --mpi=none --input=all --export=ALL {2}",
          host_names.size(), node_list, gpu_option),
      " ");
  return gpu_option.empty() ? command : omit_gpu_request(command);
}

}  // namespace

std::vector<std::vector<std::string>> plan_job_steps(const std::vector<std::string>& host_names) {
  find_executable("srun");
  std::map<std::string, int> gpu_counts = query_gpu_counts();
  int min_count = gpu_counts.empty() ? 0 : INT_MAX;
  for (const auto& [name, count] : gpu_counts) min_count = std::min(min_count, count);
  std::vector<std::vector<std::string>> commands;
  std::vector<std::string> common_names;
  for (const std::string& name : host_names) {
    if (gpu_counts[name] > min_count) {
      commands.push_back(create_step_command({name}, format_text("--gpus={}", gpu_counts[name])));
    } else {
      common_names.push_back(name);
    }
  }
  if (!common_names.empty())
    commands.push_back(create_step_command(common_names, min_count > 0 ? format_text("--gres=gpu:{}", min_count) : ""));
  return commands;
}

Environment list_gpu_request_variables() {
  Environment variables;
  for (const std::string name :
       {"SLURM_GPUS", "SLURM_GPUS_PER_NODE", "SLURM_GPUS_PER_SOCKET", "SLURM_GPUS_PER_TASK", "SLURM_NTASKS_PER_GPU",
        "SLURM_CPUS_PER_GPU", "SLURM_MEM_PER_GPU", "SLURM_GPU_BIND", "SLURM_TRES_BIND", "SLURM_TRES_PER_TASK"}) {
    const std::optional<std::string> value = find_variable(name);
    if (value && (name.find("GPU") != std::string::npos || value->find("gpu") != std::string::npos))
      variables[name] = *value;
  }
  return variables;
}

std::vector<std::string> omit_gpu_request(const std::vector<std::string>& command) {
  std::vector<std::string> words{"env"};
  for (const auto& [name, value] : list_gpu_request_variables()) words.push_back("--unset=" + name);
  words.insert(words.end(), command.begin(), command.end());
  return words;
}

}  // namespace libra
