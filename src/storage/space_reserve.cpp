#include "storage/space_reserve.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "storage/failure.h"
#include "storage/layout.h"

namespace libra::storage {
namespace {

// For directories and attempt records, and for the commit record.
constexpr std::size_t kFixedByteCount = 128 * kKiB;
constexpr std::size_t kLayerCount = kMaxBaseLayerCount + 1;
constexpr std::size_t kByteCountPerRank = 20 + 28 * kLayerCount;
constexpr std::size_t kByteCountPerNode = 96 * kLayerCount;
constexpr std::size_t kByteCountPerParityFragment = 8 * kLayerCount;
// For the lock, the vote, the directories and the records, under a quota on the number of files.
constexpr int kEmptyFileCount = 8;
// XFS and Btrfs create no file unless they have space for the worst case of its metadata.
constexpr std::size_t kMetadataByteCount = 2 * kMiB;

std::size_t get_metadata_byte_count(const std::string& directory) {
  struct statfs status {};
  if (::statfs(directory.c_str(), &status) < 0) return 0;
  return status.f_type == XFS_SUPER_MAGIC || status.f_type == BTRFS_SUPER_MAGIC ? kMetadataByteCount : 0;
}

std::string get_reserve_path(const NodeOptions& options) { return join_path(options.get_node_directory(), "reserve"); }

}  // namespace

bool create_space_reserve(Disk& disk, const NodeOptions& options) {
  const Bytes contents(kFixedByteCount + get_metadata_byte_count(options.get_node_directory()) +
                       encode(options.command).size() + kByteCountPerRank * options.placement.get_rank_count() +
                       (kByteCountPerNode + kByteCountPerParityFragment * options.redundancy) *
                           options.placement.get_node_count());
  const std::string path = get_reserve_path(options);
  return !capture_failure([&] {
    disk.create_directory(path);
    for (int index = 0; index < kEmptyFileCount; ++index)
      disk.write_file(join_path(path, format_text("file-{}", index)), {}, Durability::kVolatile);
    // A delayed allocation would not outlast a power loss.
    disk.write_file(join_path(path, "bytes"), contents, Durability::kDurable);
  });
}

void release_space_reserve(Disk& disk, const NodeOptions& options) {
  capture_failure([&] { disk.remove_path(get_reserve_path(options)); });
}

}  // namespace libra::storage
