#include "agent/membership_options.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>

#include "agent/health/disk_probe.h"
#include "agent/resources/descriptor_budget.h"
#include "base/checksum.h"
#include "process/standard_output.h"
#include "storage/host_scan.h"
#include "storage/posix_disk.h"
#include "transport/mailbox.h"

namespace libra {
namespace {

// The program is not covered: in join mode each agent runs the one on its own command line.
std::uint64_t compute_parameter_digest(const JobDescription& job) {
  const Bytes bytes = encode(std::tuple(job.placement, job.spare_count, job.checkpoint_directory.empty(),
                                        job.archive_directory.empty(), job.max_restarts, job.failure_timeout_s,
                                        job.is_strict_send, job.network_mode, job.checkpoint_redundancy,
                                        job.checkpoint_mode, job.should_restart_on_survivors, job.progress_timeout_s));
  return compute_checksum(bytes);
}

// Only in join mode can a process of another job ask for admission. `job.command` is set only with checkpoints.
std::uint64_t compute_command_digest(const JobDescription& job) {
  if (!job.is_join_mode) return 0;
  if (!job.command.empty()) return storage::compute_command_digest(job.command);
  std::vector<storage::Command> commands;
  std::ranges::transform(job.programs, std::back_inserter(commands), &Program::arguments);
  return compute_checksum(encode(commands));
}

// Does not access the directory, whose disk may stall.
std::uint64_t compute_directory_digest(const JobDescription& job) {
  return compute_checksum(encode((std::filesystem::path(job.checkpoint_directory) / "").lexically_normal().string()));
}

// Returns an empty string if the file is missing or empty.
std::string read_id_file(const std::string& path) {
  std::string id;
  std::ifstream(path) >> id;
  return id;
}

// Covers `id` and the network namespace. Returns nothing for an empty `id`, and without /proc.
std::optional<std::uint64_t> compute_system_id(const std::string& id) {
  struct stat network_namespace {};
  if (id.empty() || ::stat("/proc/self/ns/net", &network_namespace) < 0) return std::nullopt;
  return compute_checksum(encode(std::tuple(id, std::uint64_t{network_namespace.st_ino})));
}

}  // namespace

// The hosts of one system image may share that file, or lack it.
std::optional<std::uint64_t> compute_machine_id(const std::string& id_path) {
  return compute_system_id(get_host_name() + " " + read_id_file(id_path));
}

JobOptions create_membership_options(const JobDescription& job, const AgentOptions& agent) {
  std::random_device entropy("/dev/urandom");
  const auto draw_number = [&] { return std::uniform_int_distribution<std::uint64_t>()(entropy); };
  JobOptions options{
      .placement = job.placement,
      .spare_count = job.spare_count,
      .slot = agent.slot,
      .address = format_address(agent.endpoint.address),
      .host_name = get_host_name(),
      .host_id = compute_system_id(read_id_file("/proc/sys/kernel/random/boot_id")).value_or(draw_number()),
      .machine_id = compute_machine_id("/etc/machine-id").value_or(draw_number()),
      .command_digest = compute_command_digest(job),
      .directory_digest = compute_directory_digest(job),
      .fingerprint =
          job.checkpoint_directory.empty() || find_image_obstacle() ? HostFingerprint() : read_host_fingerprint(),
      .parameter_digest = compute_parameter_digest(job),
      .max_restarts = job.max_restarts,
      .should_restart_on_survivors = job.should_restart_on_survivors,
      .max_local_rank_count = std::min(kMaxLocalRankCount, count_affordable_ranks(job, is_output_merged())),
      .needs_all_nodes_at_end = !job.archive_directory.empty(),
      .can_hosts_rejoin = job.is_join_mode,
      .failure_timeout = convert_to_duration(job.failure_timeout_s),
      .grace_period = convert_to_duration(job.grace_period_s),
      .join_timeout = convert_to_duration(job.join_timeout_s),
      .restart_timeout = convert_to_duration(job.restart_timeout_s),
      .random_seed = draw_number()};
  for (const Address& address : agent.rendezvous_addresses) {
    options.rendezvous_addresses.push_back(format_address(address));
  }
  const bool may_resume = job.start_mode == StartMode::kResume || job.start_mode == StartMode::kResumeOrStart;
  options.can_join_next_job = job.is_join_mode && may_resume && !job.rollback.is_set();
  options.needs_stored_checkpoint = job.start_mode == StartMode::kResume && job.archive_directory.empty();
  if (may_resume || job.start_mode == StartMode::kDiscard) {
    storage::PosixDisk disk;
    options.stored_checkpoints =
        storage::scan_host_directory(disk, job.checkpoint_directory, agent.slot, job.placement.get_node_count(),
                                     job.get_slot_count(), job.omitted_hosts);
    if (!may_resume) options.stored_checkpoints = storage::convert_to_pending_discards(*options.stored_checkpoints);
  }
  if (job.is_join_mode && !job.checkpoint_directory.empty())
    options.disk_error = probe_directory(job.get_node_directory(agent.slot));
  return options;
}

}  // namespace libra
