#include "launcher/job_plan.h"

#include <algorithm>
#include <filesystem>
#include <future>
#include <numeric>
#include <thread>

#include "affinity/hardware_topology.h"
#include "agent/ranks/child_ranks.h"
#include "base/signal_blocker.h"
#include "file_journal/exclusions.h"
#include "launcher/batch_allocation.h"
#include "launcher/parse_number.h"
#include "transport/mailbox.h"

namespace libra {
namespace {

constexpr int kDefaultMaxRestarts = 3;
constexpr Duration kPathResolutionTimeout = std::chrono::seconds(2);

using NamedFlags = std::initializer_list<std::pair<const char*, bool>>;

void check_mode_options(const CommandLine& command) {
  const NamedFlags join_options{{"--nodes", command.node_count.has_value()},
                                {"--node-index", command.node_index.has_value()},
                                {"--rendezvous", command.rendezvous.has_value()},
                                {"--key-file", command.key_file.has_value()}};
  const auto* join_option = std::ranges::find_if(join_options, [](const auto& option) { return option.second; });
  const bool is_join = join_option != join_options.end();
  const char* selected_name = is_join ? join_option->first : nullptr;
  for (const auto& [name, is_given] : NamedFlags{{"--virtual-nodes", command.virtual_node_count.has_value()},
                                                 {"--hosts", command.hosts.has_value()},
                                                 {"--hostfile", command.host_file.has_value()}}) {
    if (is_given && selected_name != nullptr)
      throw_error(ErrorClass::kArgument, "{} contradicts {}", name, selected_name);
    if (is_given) selected_name = name;
  }
  for (const auto& [name, is_given] : join_options) {
    if (is_join && !is_given) throw_error(ErrorClass::kArgument, "{} needs {}", selected_name, name);
  }
}

void check_recovery_options(const CommandLine& command) {
  const JobDescription& job = command.job;
  if (job.start_mode != StartMode::kFresh && job.checkpoint_directory.empty()) {
    throw_error(ErrorClass::kArgument, "{} needs --checkpoint-dir", get_option_name(job.start_mode));
  }
  if (job.checkpoint_mode == CheckpointMode::kImage && job.checkpoint_directory.empty())
    throw_error(ErrorClass::kArgument, "--checkpoint-mode=image needs --checkpoint-dir");
  if (job.checkpoint_interval_s > 0 && job.checkpoint_directory.empty())
    throw_error(ErrorClass::kArgument, "--checkpoint-interval needs --checkpoint-dir");
  if (job.checkpoint_interval_s > 0 && job.checkpoint_mode == CheckpointMode::kApplication)
    throw_error(ErrorClass::kArgument, "--checkpoint-interval contradicts --checkpoint-mode=application");
  if (command.node_index && *command.node_index >= *command.node_count + job.spare_count) {
    throw_error(ErrorClass::kArgument, "--node-index={} is not below --nodes={} plus --spare-nodes={}",
                *command.node_index, *command.node_count, job.spare_count);
  }
}

// Returns the path with a final slash. Its links stay unresolved if the file system fails or hangs.
std::string resolve_directory(const std::filesystem::path& path) {
  std::packaged_task task([path] {
    std::error_code code;
    const std::filesystem::path resolved_path = std::filesystem::weakly_canonical(path, code);
    return code ? path : resolved_path;
  });
  auto result = task.get_future();
  const SignalBlocker signal_blocker;
  std::thread thread(std::move(task));
  const bool is_resolved = result.wait_for(kPathResolutionTimeout) == std::future_status::ready;
  is_resolved ? thread.join() : thread.detach();
  return ((is_resolved ? result.get() : path) / "").lexically_normal();
}

void check_archive_directory(const JobDescription& job) {
  if (job.checkpoint_directory.empty()) throw_error(ErrorClass::kArgument, "--archive-dir needs --checkpoint-dir");
  const std::string archive_path = resolve_directory(job.archive_directory);
  const std::string checkpoint_path = resolve_directory(job.checkpoint_directory);
  if (archive_path.starts_with(checkpoint_path) || checkpoint_path.starts_with(archive_path)) {
    throw_error(ErrorClass::kArgument, "--archive-dir={} overlaps --checkpoint-dir={}; neither may contain the other",
                job.archive_directory, job.checkpoint_directory);
  }
}

// Either option implies --resume. A script that is submitted repeatedly must not go back to one step each time.
StartMode select_rollback_mode(const JobDescription& job) {
  const char* name = job.rollback.step ? "--resume-from" : "--allow-older-checkpoint";
  if (job.checkpoint_directory.empty()) throw_error(ErrorClass::kArgument, "{} needs --checkpoint-dir", name);
  if (job.rollback.step && job.rollback.allows_older)
    throw_error(ErrorClass::kArgument, "--resume-from contradicts --allow-older-checkpoint");
  if (job.start_mode == StartMode::kDiscard || (job.start_mode == StartMode::kResumeOrStart && job.rollback.step))
    throw_error(ErrorClass::kArgument, "{} contradicts {}", name, get_option_name(job.start_mode));
  return job.start_mode == StartMode::kFresh ? StartMode::kResume : job.start_mode;
}

// A single program without -n gets `default_count` ranks; one of several gets one.
int assign_rank_counts(std::vector<Program>& programs, std::int64_t default_count) {
  std::int64_t total_count = 0;
  for (Program& program : programs) {
    const std::int64_t count = program.rank_count > 0 ? program.rank_count : programs.size() == 1 ? default_count : 1;
    total_count += count;
    if (total_count > kMaxRankCount) throw_error(ErrorClass::kArgument, "-n={} exceeds {}", total_count, kMaxRankCount);
    program.rank_count = static_cast<int>(count);
  }
  return static_cast<int>(total_count);
}

void check_capacity(int rank_count, int node_count, std::optional<int> ranks_per_node) {
  if (ranks_per_node && rank_count > std::int64_t{*ranks_per_node} * node_count) {
    throw_error(ErrorClass::kArgument, "-n={} exceeds --ranks-per-node={} on {} node{}", rank_count, *ranks_per_node,
                node_count, node_count == 1 ? "" : "s");
  }
}

Placement place_on_nodes(const CommandLine& command, std::vector<Program>& programs) {
  const int node_count = command.node_count.value_or(command.virtual_node_count.value_or(1));
  const int rank_count = assign_rank_counts(programs, std::int64_t{node_count} * command.ranks_per_node.value_or(1));
  if (rank_count < node_count) {
    throw_error(ErrorClass::kArgument, "-n={} is less than {}={}", rank_count,
                command.node_count ? "--nodes" : "--virtual-nodes", node_count);
  }
  check_capacity(rank_count, node_count, command.ranks_per_node);
  return Placement::create_even(rank_count, node_count);
}

// Fills the slots of each host in turn. If the ranks outnumber the slots, every host is oversubscribed alike.
Placement fill_slots(int rank_count, std::span<const Host> hosts, std::int64_t slot_count) {
  const int round_count = static_cast<int>(rank_count / slot_count);
  int remaining_count = static_cast<int>(rank_count % slot_count);
  std::vector<int> rank_counts;
  for (const Host& host : hosts) {
    const int extra_count = std::min(remaining_count, host.slot_count);
    remaining_count -= extra_count;
    if (round_count + extra_count > 0) rank_counts.push_back(round_count * host.slot_count + extra_count);
  }
  return Placement(rank_counts);
}

Placement place_on_hosts(const CommandLine& command, std::span<const Host> hosts, std::vector<Program>& programs) {
  if (command.job.spare_count >= std::ssize(hosts)) {
    throw_error(ErrorClass::kArgument, "--spare-nodes={} leaves none of the {} hosts for ranks",
                command.job.spare_count, hosts.size());
  }
  hosts = hosts.first(hosts.size() - command.job.spare_count);
  std::int64_t slot_count = 0;
  for (const Host& host : hosts) slot_count += command.ranks_per_node.value_or(host.slot_count);
  const int rank_count = assign_rank_counts(programs, slot_count);
  if (!command.ranks_per_node) return fill_slots(rank_count, hosts, slot_count);
  check_capacity(rank_count, static_cast<int>(hosts.size()), command.ranks_per_node);
  return Placement::create_even(rank_count, (rank_count - 1) / *command.ranks_per_node + 1);
}

// As in Open MPI, "--map-by slot:PE=N" implies a binding to cores, and "--map-by ppr:N:UNIT" one to that unit.
BindingPolicy select_binding(const CommandLine& command) {
  if (!command.cores_per_rank)
    return command.binding.value_or(BindingPolicy{command.domain_mapping.value_or(DomainMapping()).domain});
  const BindingPolicy policy{command.binding ? command.binding->unit : BindingUnit::kCore, *command.cores_per_rank};
  if (policy.unit <= BindingUnit::kCore) return policy;
  throw_error(ErrorClass::kArgument, "--map-by PE={} contradicts --bind-to={}", policy.unit_count,
              policy.get_unit_name());
}

// Under another launcher the job has no program, and its nodes are not known yet.
void set_redundancy(JobDescription& job, int loss_count) {
  if (job.checkpoint_directory.empty())
    throw_error(ErrorClass::kArgument, "--checkpoint-redundancy needs --checkpoint-dir");
  const int node_count = job.placement.get_node_count();
  if (loss_count > storage::RedundancyLayout::kMaxLossCount) {
    throw_error(ErrorClass::kArgument, "--checkpoint-redundancy={} exceeds {}", loss_count,
                storage::RedundancyLayout::kMaxLossCount);
  }
  if (loss_count >= node_count && !job.programs.front().arguments.empty()) {
    throw_error(ErrorClass::kArgument, "--checkpoint-redundancy={} is not below the job's {} node{}", loss_count,
                node_count, node_count == 1 ? "" : "s");
  }
  job.checkpoint_redundancy = loss_count;
}

// One name can mean different programs in different directories. A missing program is reported later, unless
// the job resumes from an image.
std::string resolve_program_path(const Program& program) {
  try {
    return std::filesystem::canonical(locate_program(program));
  } catch (const std::runtime_error&) {
    const std::filesystem::path path = program.arguments.front();
    std::error_code error;
    const std::filesystem::path directory =
        std::filesystem::absolute(std::filesystem::path(program.working_directory) / ".", error);
    return path.has_parent_path() ? std::filesystem::weakly_canonical(directory / path, error) : path;
  }
}

void describe_command(JobDescription& job) {
  std::vector<std::string>& words = job.command;
  for (const Program& program : job.programs) {
    if (program.arguments.empty()) continue;
    if (!words.empty()) words.emplace_back(":");
    words.push_back(resolve_program_path(program));
    const std::size_t first_index = words.size();
    words.insert(words.end(), program.arguments.begin() + 1, program.arguments.end());
    storage::add_argument_paths(words, first_index, program.working_directory, job.argument_paths);
  }
}

Allocation select_hosts(const CommandLine& command, const Allocation& allocation) {
  if (command.node_count) return {{}, LaunchMode::kJoin};
  if (command.hosts) return {parse_host_list(*command.hosts), LaunchMode::kSsh};
  if (command.host_file) return {read_host_file(*command.host_file), LaunchMode::kSsh};
  if (command.virtual_node_count || allocation.hosts.empty()) return {{}, LaunchMode::kLocal};
  return allocation;
}

// The other hosts are taken to have as many domains as this one.
int count_mapped_ranks(const DomainMapping& mapping) {
  const BindingPolicy domains{mapping.domain};
  const auto rank_count = std::ssize(list_hardware_units(domains, CpuMask::list_allowed_cpus())) * mapping.rank_count;
  if (rank_count > 0 && rank_count <= kMaxLocalRankCount) return static_cast<int>(rank_count);
  throw_error(ErrorClass::kArgument, "--map-by ppr:{}:{} gives {} ranks per node on this host", mapping.rank_count,
              domains.get_unit_name(), rank_count);
}

}  // namespace

Allocation find_allocation(const CommandLine& command) {
  if (command.node_count || command.hosts || command.host_file || command.virtual_node_count) return {};
  const auto node_list = find_variable("SLURM_JOB_NODELIST");
  if (!node_list || !find_variable("SLURM_JOB_ID")) return {list_batch_hosts(), LaunchMode::kSsh};
  return {parse_slurm_hosts(*node_list, find_variable("SLURM_TASKS_PER_NODE").value_or(""))};
}

JobPlan plan_job(CommandLine command, const Allocation& allocation) {
  check_mode_options(command);
  check_recovery_options(command);
  if (command.domain_mapping && !command.ranks_per_node)
    command.ranks_per_node = count_mapped_ranks(*command.domain_mapping);
  const auto [hosts, mode] = select_hosts(command, allocation);
  JobPlan plan{.mode = mode,
               .job = command.job,
               .network = add_network_variables(command.network),
               .should_release_allocation = command.should_release_allocation};
  JobDescription& job = plan.job;
  job.max_restarts = command.max_restarts.value_or(job.checkpoint_directory.empty() ? 0 : kDefaultMaxRestarts);
  if (!job.archive_directory.empty()) check_archive_directory(job);
  if (job.rollback.is_set()) job.start_mode = select_rollback_mode(job);
  file_journal::complete_exclusions(job.rollback_exclusions);
  job.binding = select_binding(command);
  job.binding.mapping = command.domain_mapping.value_or(DomainMapping());
  job.is_join_mode = mode == LaunchMode::kJoin;
  job.is_on_one_host = mode == LaunchMode::kLocal;
  if (!job.checkpoint_directory.empty()) describe_command(job);
  job.placement = hosts.empty() ? place_on_nodes(command, job.programs) : place_on_hosts(command, hosts, job.programs);
  if (job.placement.get_local_rank_count(0) > kMaxLocalRankCount) {
    throw_error(ErrorClass::kArgument, "-n={} exceeds the limit of {} ranks per node", job.placement.get_rank_count(),
                kMaxLocalRankCount);
  }
  if (command.checkpoint_redundancy) set_redundancy(job, *command.checkpoint_redundancy);
  if (hosts.empty()) return plan;
  for (const Host& host : std::span(hosts).first(job.get_slot_count())) {
    plan.host_names.push_back(host.name);
    if (!host.interface_host.empty()) plan.interface_hosts[host.name] = host.interface_host;
  }
  if (std::ranges::all_of(plan.host_names, is_own_host_name)) plan.mode = LaunchMode::kLocal;
  return plan;
}

bool is_own_host_name(const std::string& name) {
  const std::string host = normalize_host_name(name);
  return host == "localhost" || host == "127.0.0.1" || host == normalize_host_name(get_host_name());
}

}  // namespace libra
