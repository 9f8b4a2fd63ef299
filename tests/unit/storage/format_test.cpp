#include "base/memory_mapping.h"
#include "storage/block_reader.h"
#include "storage/posix_disk.h"
#include "storage/shard_manifest.h"
#include "support/byte_mutation.h"
#include "support/error_matcher.h"
#include "support/property.h"

namespace libra::storage {
namespace {

constexpr const char* kPath = "/checkpoints/example";

std::unique_ptr<ReadableFile> create_file(const Bytes& bytes) {
  FileDescriptor file = create_memory_file("example", bytes.size());
  std::copy(bytes.begin(), bytes.end(), MemoryMapping(file.get(), 0, bytes.size()).get_bytes().begin());
  return adopt_file(std::move(file), kPath);
}

template <typename Record>
Record create_example();
template <>
CommitRecord create_example() {
  return {7,
          compose_version(2, 3),
          9,
          400,
          64,
          {2, 1},
          {{10, 1}, {20, 2}, {30, 3}},
          1'700'000'000,
          {"/bin/model", "-v"},
          2,
          {{0, {2, 1, {28, 38}, {4}}}, {2, {1, 2, {48}, {5, 6, 7}}}},
          {{compose_version(1, 4), 7}},
          {},
          false,
          {{{1, {12, 8}}}, {{2, {{{1, {16, 9}}}, {{0, {2, 1, {18, 34}, {10}}}}}}}}};
}
template <>
AttemptRecord create_example() {
  return {7, 2, 9, {compose_version(1, 4), compose_version(2, 0)}, {1, 2}, {3}, true, compose_version(1, 4)};
}
template <>
ShardManifest create_example() {
  return {1,
          400,
          {{"salinity", 16}, {"temperature", 8}},
          {{"a", {FileType::kDirectory, 0700, 0}}, {"a/b", {FileType::kRegular, 0600, 5}}}};
}

// Returns nothing if the parser rejects `bytes` with an error that names the file.
template <typename Record>
std::optional<Record> parse_record(const Bytes& bytes) {
  try {
    return read_record<Record>(*create_file(bytes));
  } catch (const Error& error) {
    RC_ASSERT(std::string(error.what()).starts_with(kPath));
    return std::nullopt;
  }
}

template <typename Record>
class RecordTest : public testing::Test {};
using RecordTypes = testing::Types<CommitRecord, AttemptRecord, ShardManifest>;
TYPED_TEST_SUITE(RecordTest, RecordTypes);

TYPED_TEST(RecordTest, SurvivesARoundTrip) {
  const auto record = create_example<TypeParam>();
  EXPECT_EQ(encode(read_record<TypeParam>(*create_file(encode_record(record)))), encode(record));
}

TYPED_TEST(RecordTest, NeverReadsDamagedBytesAsAnotherRecord) {
  const auto record = create_example<TypeParam>();
  check_property(5000, [&] {
    const auto parsed = parse_record<TypeParam>(mutate_bytes(encode_record(record)));
    if (parsed) RC_ASSERT(encode(*parsed) == encode(record));
  });
}

// The checksum is valid here, so the mutations reach the decoder and the range checks.
TYPED_TEST(RecordTest, BoundsEveryLengthOfAMutatedBody) {
  int rejected_count = 0;
  check_property(5000, [&] {
    const Bytes body = mutate_bytes(encode(create_example<TypeParam>()));
    const auto parsed = parse_record<TypeParam>(frame_body(TypeParam::kMagic, body));
    rejected_count += parsed ? 0 : 1;
    if (parsed) RC_ASSERT(encode(*parsed).size() <= body.size());
  });
  EXPECT_GT(rejected_count, 1000);
}

TYPED_TEST(RecordTest, NamesAnUnknownFormatVersion) {
  Bytes bytes = encode_record(create_example<TypeParam>());
  bytes[sizeof(Magic)] = std::byte{6};
  EXPECT_THAT([&] { read_record<TypeParam>(*create_file(bytes)); },
              throws_error(ErrorClass::kIo, "has format version 6"));
}

TEST(CommitRecord, ReadsFormatVersionFour) {
  auto record = create_example<CommitRecord>();
  record.layering = {};
  record.is_image = true;
  std::map<int, std::tuple<Generation, std::uint32_t, std::vector<std::uint64_t>, std::vector<std::uint64_t>>> sets;
  for (const auto& [rank, set] : record.fragment_sets)
    sets[rank] = {set.generation, set.data_count, set.encoded_sizes, set.checksums};
  const Bytes body =
      encode(std::tie(record.series, record.version, record.job_id, record.step, record.block_size,
                      record.mapping_rank_counts, record.shards, record.unix_time_s, record.command, record.revision,
                      sets, record.ancestors, record.argument_targets, record.is_image));
  EXPECT_EQ(encode(decode_record<CommitRecord>({4, body}, kPath)), encode(record));
}

TEST(CommitRecord, RejectsTwoFragmentsOnOneHolder) {
  auto record = create_example<CommitRecord>();
  record.fragment_sets.at(2).holder_positions = {3, 0, 1};
  record.check_fields();
  for (const HolderPositions& positions : {HolderPositions{3, 0, 3}, HolderPositions{3, 0}}) {
    record.fragment_sets.at(2).holder_positions = positions;
    EXPECT_THROW(record.check_fields(), Error);
  }
}

TEST(CommitRecord, FindsOnlyTheFilesOfItsBaseLayers) {
  const auto record = create_example<CommitRecord>();
  EXPECT_EQ(record.find_file("base-2-rank-1"), (FileId{.rank = 1, .layer = 2}));
  EXPECT_EQ(record.find_file("base-2-fragment-0-0-2"), (FileId{0, 0, 2}));
  for (const char* name : {"base-2-rank-0", "base-1-rank-1", "base-0-rank-1", "base-2-fragment-0-1-2",
                           "base-2-fragment-0-0-1", "base-2", "base-"})
    EXPECT_EQ(record.find_file(name), std::nullopt) << name;
}

TEST(ShardManifest, RejectsPathsOutsideTheDirectory) {
  for (const char* path : {"", "/etc/file", "..", "../file", "a/../../file", "a//b", "./a", "a/"}) {
    const Bytes bytes = encode_record(ShardManifest{.files = {{path, {}}}});
    EXPECT_THAT([&] { read_shard_manifest(*create_file(bytes)); }, throws_error(ErrorClass::kIo, "is invalid")) << path;
  }
}

TEST(ShardManifest, MustDescribeTheWholeShard) {
  Bytes bytes = encode_record(create_example<ShardManifest>());
  bytes.resize(bytes.size() + 16 + 8 + 5);
  EXPECT_EQ(read_shard_manifest(*create_file(bytes)).step, 400);
  bytes.pop_back();
  EXPECT_THAT([&] { read_shard_manifest(*create_file(bytes)); }, throws_error(ErrorClass::kIo, "bytes instead of"));
}

TEST(ShardManifest, RejectsSizesWhoseSumOverflows) {
  const Bytes bytes = encode_record(ShardManifest{.regions = {{"a", 1}, {"b", UINT64_MAX}}});
  EXPECT_THAT([&] { read_shard_manifest(*create_file(bytes)); }, throws_error(ErrorClass::kIo, "is too large"));
}

ShardDigest read_all_blocks(BlockReader reader) {
  while (!reader.is_at_end()) reader.read_block();
  return reader.get_digest();
}

TEST(BlockReader, KeepsTheChecksumOfFormatVersionOne) {
  Bytes shard(2500);
  for (std::size_t index = 0; index < shard.size(); ++index) shard[index] = static_cast<std::byte>(index % 251);
  EXPECT_EQ(read_all_blocks({create_file(shard), shard.size(), 1024}).checksum, 0xbde3c2cf1cdc5d8U);
}

TEST(BlockReader, DetectsAChangeInAnyBlock) {
  const Bytes shard(100, std::byte{1});
  const ShardDigest digest = read_all_blocks({create_file(shard), shard.size(), 32});
  EXPECT_EQ(read_all_blocks({create_file(shard), digest, 32}), digest);
  for (std::size_t offset = 0; offset < shard.size(); ++offset) {
    Bytes damaged = shard;
    damaged[offset] = std::byte{0};
    EXPECT_THAT([&] { read_all_blocks({create_file(damaged), digest, 32}); }, throws_error(ErrorClass::kIo, kPath));
  }
}

TEST(Layout, ParsesOnlyCanonicalNames) {
  EXPECT_EQ(parse_checkpoint_name("checkpoint-2-17"), compose_version(2, 17));
  EXPECT_EQ(parse_series_name("job-00000000000000ff"), 255U);
  EXPECT_EQ(parse_node_name("node-12"), 12);
  for (const char* name : {"", "-", "node-", "node--1", "node-01", "node-1x", "node-99999999999", "rank-1"}) {
    EXPECT_EQ(parse_node_name(name), std::nullopt) << name;
  }
  EXPECT_EQ(parse_fragment_name("fragment-8-0-3"), std::pair(FileId{8, 0}, Generation{3}));
  for (const char* name : {"fragment-8-0", "fragment--8-0-3", "fragment-8--1-3", "fragment-8-0-3.tmp", "rank-8"}) {
    EXPECT_EQ(parse_fragment_name(name), std::nullopt) << name;
  }
  for (const char* name : {"checkpoint-2", "checkpoint-0-0", "checkpoint-1-2-3", "checkpoint-1-4294967296"}) {
    EXPECT_EQ(parse_checkpoint_name(name), std::nullopt) << name;
  }
}

}  // namespace
}  // namespace libra::storage
