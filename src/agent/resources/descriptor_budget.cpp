#include "agent/resources/descriptor_budget.h"

#include <sys/resource.h>

#include <algorithm>
#include <limits>

#include "agent/routing/host_fabric.h"
#include "storage/layout.h"

namespace libra {
namespace {

constexpr std::int64_t kBaseCount = 32;
constexpr int kTypicalLinkCount = 32;
// Of the links that the deadlock detector and the disk check open at the start.
constexpr int kInitialLinkCount = 10;
// The fragments that a save receives, its shard files, and the files of its records and of a copy to the archive.
constexpr int kStorageFileCount = 24;
constexpr std::int64_t kMinShardFileCount = 4;

std::int64_t count_shared_descriptors(const JobDescription& job) {
  const int peer_count = job.get_slot_count() - 1;
  return kBaseCount + (job.checkpoint_directory.empty() ? 0 : kStorageFileCount) + 2 * std::int64_t{peer_count} +
         std::min(peer_count, kTypicalLinkCount) + std::min(2 * peer_count, kInitialLinkCount);
}

// With a fabric, every rank opens one. Otherwise a rank can do without it, but it must not displace a file of a save.
bool is_broker_socket_charged(const JobDescription& job) {
  const bool may_have_links = job.network_mode != NetworkMode::kAgent && job.placement.get_node_count() > 1;
  return may_have_links && (!job.checkpoint_directory.empty() || may_use_fabric(job));
}

// The output pipes and the control socket; the GroupKiller; the staging file, the state that the rank submits, and the
// image socket; the socket to the link broker; the layers of a shard during its copy to the archive.
std::int64_t count_descriptors_per_rank(const JobDescription& job, bool has_merged_output) {
  return (has_merged_output ? 2 : 3) + (job.max_restarts > 0 ? 1 : 0) + (job.checkpoint_directory.empty() ? 0 : 3) +
         (is_broker_socket_charged(job) ? 1 : 0) +
         (job.archive_directory.empty() ? 0 : 1 + storage::kMaxBaseLayerCount);
}

}  // namespace

std::int64_t read_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<std::int64_t>(std::min<rlim_t>(limit.rlim_cur, std::numeric_limits<int>::max()));
}

void check_descriptor_limit(const JobDescription& job, bool has_merged_output) {
  int rank_count = 0;
  for (int index = 0; index < job.placement.get_node_count(); ++index)
    rank_count = std::max(rank_count, job.placement.get_local_rank_count(index));
  if (rank_count <= count_affordable_ranks(job, has_merged_output)) return;
  throw_error(ErrorClass::kArgument,
              "the hard limit on file descriptors (ulimit -Hn) on {} is {}, but a job with up to {} ranks on {} needs "
              "at least {}",
              get_host_name(), read_descriptor_limit(), rank_count,
              job.get_slot_count() == 1 ? "1 node" : format_text("each of {} nodes", job.get_slot_count()),
              count_shared_descriptors(job) + rank_count * count_descriptors_per_rank(job, has_merged_output));
}

int count_affordable_ranks(const JobDescription& job, bool has_merged_output) {
  return static_cast<int>((read_descriptor_limit() - count_shared_descriptors(job)) /
                          count_descriptors_per_rank(job, has_merged_output));
}

std::size_t count_affordable_shard_files(const JobDescription& job, int local_rank_count) {
  const std::int64_t free_count = read_descriptor_limit() - count_shared_descriptors(job) -
                                  local_rank_count * count_descriptors_per_rank(job, /*has_merged_output=*/false);
  return std::max(free_count, kMinShardFileCount);
}

}  // namespace libra
