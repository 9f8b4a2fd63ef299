#include "agent/ranks/slurm_task_variables.h"

#include <CLI/StringTools.hpp>
#include <algorithm>
#include <cstdlib>

namespace libra {
namespace {

std::string get_value(const Environment& environment, const std::string& name) {
  const auto entry = environment.find(name);
  return entry == environment.end() ? "" : entry->second;
}

int count_gpus_per_task(const Environment& environment) {
  int count = 0;
  for (const std::string& item : CLI::detail::split(get_value(environment, "SLURM_GPUS_PER_TASK"), ','))
    count += parse_resource_count(item);
  if (count > 0) return count;
  for (const std::string& item : CLI::detail::split(get_value(environment, "SLURM_TRES_PER_TASK"), ',')) {
    if (item.starts_with("gres/gpu") || item.starts_with("gres:gpu")) count += parse_resource_count(item);
  }
  return count;
}

bool is_gpu_binding_disabled(const Environment& environment) {
  return get_value(environment, "SLURM_GPU_BIND").ends_with("none") ||
         get_value(environment, "SLURM_TRES_BIND").find("gpu:none") != std::string::npos;
}

// The shares wrap around if the ranks outnumber the allocation's tasks, as after a restart on the survivors.
std::string select_devices(const std::string& device_list, std::size_t share_index, std::size_t share_size) {
  const std::vector<std::string> devices = CLI::detail::split(device_list, ',');
  std::vector<std::string> share;
  for (std::size_t offset = 0; offset < std::min(share_size, devices.size()); ++offset)
    share.push_back(devices[(share_index * share_size + offset) % devices.size()]);
  return CLI::detail::join(share, ",");
}

void bind_gpus(int local_index, Environment& environment) {
  const int gpus_per_task = count_gpus_per_task(environment);
  const int tasks_per_gpu = parse_resource_count(get_value(environment, "SLURM_NTASKS_PER_GPU"));
  if ((gpus_per_task <= 0 && tasks_per_gpu <= 0) || is_gpu_binding_disabled(environment)) return;
  for (const char* name : {"CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK"}) {
    if (get_value(environment, name).empty()) continue;
    environment[name] =
        select_devices(environment[name], local_index / std::max(tasks_per_gpu, 1), std::max(gpus_per_task, 1));
  }
}

}  // namespace

void set_slurm_task_variables(const TaskIdentity& task, Environment& environment) {
  if (!environment.contains("SLURM_JOB_ID")) return;
  environment["SLURM_PROCID"] = std::to_string(task.rank);
  environment["SLURM_LOCALID"] = std::to_string(task.local_index);
  environment["SLURM_NTASKS"] = environment["SLURM_NPROCS"] = std::to_string(task.rank_count);
  bind_gpus(task.local_index, environment);
}

int parse_resource_count(const std::string& text) {
  return std::atoi(text.substr(text.find_last_of(":=") + 1).c_str());
}

}  // namespace libra
