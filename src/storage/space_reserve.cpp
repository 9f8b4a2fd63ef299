#include "storage/space_reserve.h"

#include "storage/failure.h"
#include "storage/layout.h"

namespace libra::storage {
namespace {

// For directories and attempt records, and for the commit record.
constexpr std::size_t kFixedByteCount = 128 * kKiB;
constexpr std::size_t kByteCountPerRank = 28;
constexpr std::size_t kByteCountPerNode = 96;
constexpr std::size_t kByteCountPerParityFragment = 8;

std::string get_reserve_path(const NodeOptions& options) { return join_path(options.get_node_directory(), "reserve"); }

}  // namespace

void create_space_reserve(Disk& disk, const NodeOptions& options) {
  const Bytes contents(
      kFixedByteCount + encode(options.command).size() + kByteCountPerRank * options.placement.get_rank_count() +
      (kByteCountPerNode + kByteCountPerParityFragment * options.redundancy) * options.placement.get_node_count());
  capture_failure([&] { disk.write_file(get_reserve_path(options), contents, Durability::kVolatile); });
}

void release_space_reserve(Disk& disk, const NodeOptions& options) {
  capture_failure([&] { disk.remove_path(get_reserve_path(options)); });
}

}  // namespace libra::storage
