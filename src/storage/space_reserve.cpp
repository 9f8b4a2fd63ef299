#include "storage/space_reserve.h"

#include "storage/failure.h"
#include "storage/layout.h"

namespace libra::storage {
namespace {

// For directories and attempt records, and for the commit record.
constexpr std::size_t kFixedByteCount = 128 * kKiB;
constexpr std::size_t kByteCountPerRank = 20;

std::string get_reserve_path(const NodeOptions& options) {
  return join_path(join_path(options.directory, format_node_name(options.node_index)), "reserve");
}

}  // namespace

void create_space_reserve(Disk& disk, const NodeOptions& options) {
  const Bytes contents(kFixedByteCount + kByteCountPerRank * options.placement.get_rank_count());
  capture_failure([&] { disk.write_file(get_reserve_path(options), contents, Durability::kVolatile); });
}

void release_space_reserve(Disk& disk, const NodeOptions& options) {
  capture_failure([&] { disk.remove_path(get_reserve_path(options)); });
}

}  // namespace libra::storage
