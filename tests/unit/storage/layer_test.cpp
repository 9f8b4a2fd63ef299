// The search for unchanged pages, and the plan that follows from it.
#include <gmock/gmock.h>

#include <random>

#include "storage/layer_plan.h"
#include "storage/retention.h"
#include "storage/shard_manifest.h"

namespace libra::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::uint32_t kPageSize = 4 * kKiB;
constexpr std::uint32_t kBlockSize = 256 * kKiB;

Bytes create_random_bytes(std::uint64_t seed, std::size_t byte_count) {
  std::mt19937_64 random(seed);
  Bytes bytes(byte_count);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

FilePart create_shard(const std::map<std::string, Bytes>& regions) {
  ShardManifest manifest;
  for (const auto& [name, bytes] : regions) manifest.regions[name] = bytes.size();
  Bytes shard = encode_record(manifest);
  for (const auto& [name, bytes] : regions) codec::write_bytes(shard, bytes);
  return create_memory_part(std::move(shard));
}

PageList hash_pages(const FilePart& shard, std::optional<int> sample_phase = std::nullopt) {
  PageHasher hasher(shard, kBlockSize, kPageSize, sample_phase);
  while (!hasher.is_at_end()) hasher.hash_next_block();
  return hasher.take_pages();
}

Bytes read_all_bytes(const ReadableFile& file) {
  Bytes bytes(file.get_byte_count());
  file.read_bytes(0, bytes);
  return bytes;
}

// Returns the size of the difference file of `next`, after checking that it restores that shard.
std::uint64_t measure_difference(const FilePart& first, const FilePart& next) {
  PageList first_pages = hash_pages(first);
  split_shard(first, first_pages, {});
  PageList pages = hash_pages(next);
  locate_pages(pages, first_pages);
  const ShardSplit split = split_shard(next, pages, {{{kTopLayer, 1}}});
  EXPECT_EQ(read_all_bytes(*open_shard(split.top_file.file, [&](int) { return first.file; })),
            read_all_bytes(*next.file));
  return split.top_file.byte_count;
}

TEST(PageSearch, OneChangedWordCostsOnePage) {
  Bytes field = create_random_bytes(1, kMiB);
  const FilePart first = create_shard({{"field", field}});
  field[500'000] ^= std::byte{1};
  EXPECT_LT(measure_difference(first, create_shard({{"field", field}})), kPageSize + 100);
}

TEST(PageSearch, FindsARegionBehindOneThatHasGrown) {
  const Bytes field = create_random_bytes(1, kMiB);
  EXPECT_LT(measure_difference(create_shard({{"a", create_random_bytes(2, 100)}, {"b", field}}),
                               create_shard({{"a", create_random_bytes(2, 9001)}, {"b", field}})),
            10'000);
}

TEST(PageSearch, KeepsEqualPagesInOneExtent) {
  const FilePart zeros = create_memory_part(Bytes(kMiB));
  EXPECT_EQ(measure_difference(zeros, zeros), encode_difference_frame({{}}).size());
}

TEST(PageSearch, FindsALongRunOfZerosBehindShorterOnes) {
  for (const std::size_t zero_page_count : {1, 2}) {
    const auto create_shifted_shard = [&](std::size_t page_count) {
      return create_shard({{"a", Bytes(zero_page_count * kPageSize)},
                           {"b", create_random_bytes(page_count, page_count * kPageSize)},
                           {"c", Bytes(4 * kMiB)}});
    };
    EXPECT_LT(measure_difference(create_shifted_shard(2000), create_shifted_shard(3)), 3 * kPageSize + 500);
  }
}

TEST(PageSearch, TwoSamplesHaveTheSamePagesOfARegionThatHasMoved) {
  const Bytes field = create_random_bytes(1, 8 * kMiB);
  PageList previous_sample = hash_pages(create_shard({{"a", Bytes(100)}, {"b", field}}), 5);
  for (Page& page : previous_sample) page.layer = kTopLayer;
  PageList sample = hash_pages(create_shard({{"a", Bytes(100 * kPageSize)}, {"b", field}}), 5);
  locate_pages(sample, previous_sample);
  EXPECT_EQ(std::ranges::count(sample, kTopLayer, &Page::layer), field.size() / kPageSize / PageHasher::kSamplePeriod);
}

TEST(PageSearch, ASampleHasOnePageInThirtyTwo) {
  const FilePart shard = create_memory_part(create_random_bytes(1, 8 * kMiB));
  PageList sample = hash_pages(shard, 5);
  EXPECT_EQ(sample.size(), 8 * kMiB / kPageSize / PageHasher::kSamplePeriod);
  PageList pages = hash_pages(shard);
  split_shard(shard, pages, {});
  locate_pages(sample, pages);
  EXPECT_EQ(std::ranges::count(sample, kTopLayer, &Page::layer), std::ssize(sample));
}

TEST(LayerPlan, KeepsAHalfLiveLayerOnlyForSomeSaves) {
  EXPECT_THAT(plan_layers({{0, {100, 50}}}, 100, 1).kept_layers, ElementsAre(Pair(0, 1)));
  const LayerPlan compaction = plan_layers({{0, {50, 0}}, {1, {100, 50, 8}}}, 100, 1);
  EXPECT_THAT(compaction.kept_layers, IsEmpty());
  EXPECT_EQ(compaction.new_base, 1);
}

TEST(LayerPlan, SeparatesAFewConstantPagesForLaterSaves) {
  const LayerPlan plan = plan_layers({{0, {100, 20}}}, 100, 1);
  EXPECT_THAT(plan.kept_layers, IsEmpty());
  EXPECT_EQ(plan.new_base, 1);
  EXPECT_EQ(plan_layers({{0, {100, 5}}}, 100, 1).new_base, std::nullopt);
}

TEST(LayerPlan, WritesEveryLayerAgainAfterManySaves) {
  EXPECT_THAT(plan_layers({{1, {100, 100, 63}}}, 100, 1).kept_layers, ElementsAre(Pair(1, 1)));
  EXPECT_THAT(plan_layers({{1, {100, 100, 64}}}, 100, 1).kept_layers, IsEmpty());
}

TEST(LayerPlan, MergesTheSmallestLayers) {
  const LayerPlan plan =
      plan_layers({{0, {10, 10}}, {1, {500, 500}}, {2, {90, 90}}, {3, {15, 15}}, {4, {10, 10}}}, 635, 1);
  EXPECT_THAT(plan.kept_layers, ElementsAre(Pair(1, 1), Pair(2, 2)));
  EXPECT_EQ(plan.new_base, 3);
}

TEST(ExcessBytes, CountsASharedBaseOnce) {
  const CommitRecord whole{.shards = {{100, 1}}};
  const CommitRecord layered{.shards = {{100, 2}}, .layering = {{{0, {50, 3}}}, {{1, {{{0, {100, 1}}}}}}}};
  EXPECT_FALSE(has_excess_bytes(whole, layered, Placement::create_even(1, 1)));
  EXPECT_TRUE(has_excess_bytes(layered, {.shards = {{100, 4}}}, Placement::create_even(1, 1)));
}

}  // namespace
}  // namespace libra::storage
