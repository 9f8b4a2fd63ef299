#include "simulation/storage/evolving_state.h"

#include "base/checksum.h"
#include "storage/layered_shard.h"

namespace libra::storage {
namespace {

constexpr std::uint32_t kPageSize = 24;  // so that pages straddle blocks
constexpr std::int64_t kGrowthPeriod = 24;

template <typename... Values>
std::uint64_t mix_values(Values... values) {
  return compute_checksum(encode(std::tuple(values...)));
}

}  // namespace

void enable_small_pages(NodeOptions& options) {
  options.page_size = kPageSize;
  options.min_base_size = std::uint64_t{2} * kPageSize;
}

Bytes create_evolving_shard(std::uint64_t seed, std::int64_t step, int rank) {
  if (mix_values(seed, step, rank) % 50 == 0) return {};
  constexpr int kHotPercentages[] = {0, 0, 20, 50, 50, 80, 100};
  const int hot_percentage = kHotPercentages[mix_values(seed, step / 12, rank / 3) % std::size(kHotPercentages)];
  const bool is_append_only = seed % 4 == 0;
  const auto fixed_page_count = static_cast<int>(mix_values(seed, rank) % 40);
  const auto page_count = static_cast<int>(fixed_page_count + (is_append_only ? 2 * (step % kGrowthPeriod) : 0));
  Bytes shard;
  for (int page = 0; page < page_count; ++page) {
    const std::uint64_t kind = mix_values(seed, rank, page / 3);
    const bool is_constant = is_append_only && page > 0;
    if (!is_constant && mix_values(kind, step / 5) % 12 == 0) continue;
    const std::int64_t period = static_cast<int>(kind % 100) < hot_percentage ? 1 : kind / 100 % 4 == 0 ? 3 : 1000;
    const std::uint64_t value = kind / 400 % 10 == 0 ? 0 : mix_values(kind, page, is_constant ? 0 : step / period);
    codec::write_bytes(shard, encode(std::tuple(value, value * 3, value * 5)));
  }
  shard.resize(shard.size() + mix_values(seed, step / 2, rank) % kPageSize, static_cast<std::byte>(step));
  return shard;
}

Bytes read_shard(Disk& disk, const std::string& path) {
  const auto file = open_shard(disk, path);
  Bytes shard(file->get_byte_count());
  file->read_bytes(0, shard);
  return shard;
}

}  // namespace libra::storage
