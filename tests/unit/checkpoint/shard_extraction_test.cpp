#include "checkpoint/file_capture.h"
#include "shard_fixture.h"
#include "storage/failure.h"
#include "support/byte_mutation.h"
#include "support/error_matcher.h"

namespace libra::storage {
namespace {

using enum FileType;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class ShardExtractionTest : public DirectoryTest {
 protected:
  void extract(const std::shared_ptr<MemoryShard>& shard) const {
    extract_shard(shard, shard->digest, MemoryShard::kBlockSize, output_);
  }

  const std::filesystem::path output_ = root_ / "output";
};

FileEntry create_link(FileType type, const std::string& target) { return {.type = type, .link_target = target}; }

TEST_F(ShardExtractionTest, WritesRegionsAndFilesInOneSequentialPass) {
  const ShardManifest manifest{.regions = {{"salinity", 300}, {"time", 2}},
                               .files = {{"a", {kDirectory, 0500}},
                                         {"a/b", {kRegular, 0400, 5, FileTime{7, 8}, {{1, 2}, {4, 1}}}},
                                         {"link", create_link(kRebasedLink, "/a/b")}}};
  const auto shard = create_shard(manifest, std::string(300, 's') + "ttxy");
  extract(shard);
  EXPECT_EQ(shard->seek_count, 0);
  EXPECT_EQ(read_text(output_ / "regions/salinity"), std::string(300, 's'));
  EXPECT_EQ(read_text(output_ / "regions/time"), "tt");
  EXPECT_EQ(read_text(output_ / "files/link"), std::string("x\0\0y\0", 5));
}

TEST_F(ShardExtractionTest, GivesEachRegionAFileOfItsOwn) {
  // The region with the empty name is the library's own.
  const std::string long_name(254, '/');
  extract(create_shard(
      {.regions = {{"", 0}, {"..", 0}, {"../a", 0}, {long_name + 'a', 0}, {long_name + 'b', 0}, {"a%2F", 0}}}));
  EXPECT_THAT(
      PosixDisk().list_directory(output_ / "regions"),
      UnorderedElementsAre("%2E.", "%2E.%2Fa", testing::EndsWith("%2F%-2"), testing::EndsWith("%2F%-3"), "a%252F"));
}

TEST_F(ShardExtractionTest, LeavesNothingOfADamagedShard) {
  const auto shard = create_shard({.files = {{"a", {kRegular, 0600, 500}}}}, std::string(500, 'a'));
  shard->bytes[300] = std::byte{};
  EXPECT_THAT([&] { extract(shard); }, throws_error(ErrorClass::kIo, "shard is damaged"));
  EXPECT_FALSE(std::filesystem::exists(output_));
}

TEST_F(ShardExtractionTest, RefusesAndKeepsAnExistingDirectory) {
  create_directory("output/files/result");
  EXPECT_THAT([&] { extract(create_shard({})); }, throws_error(ErrorClass::kIo, "File exists"));
  EXPECT_TRUE(std::filesystem::exists(output_ / "files/result"));
}

TEST_F(ShardExtractionTest, RejectsInvalidEntries) {
  const std::string outside = create_directory("outside");
  const std::vector<FileEntries> cases = {
      {{"a", create_link(kSymbolicLink, outside)}, {"a/b", {}}},
      {{"a", create_link(kRebasedLink, "/../../outside")}, {"a/b", {}}},
      {{"a", create_link(kSymbolicLink, outside)}, {"b", create_link(kHardLink, "a")}, {"b/c", {}}},
      {{"a", create_link(kSymbolicLink, outside)}, {"b", create_link(kHardLink, "a/file")}},
      {{"a/b", {}}},
      {{"a", create_link(kHardLink, outside + "/file")}},
      {{"a", create_link(kHardLink, "a")}},
      {{"a", {kDirectory}}, {"b", create_link(kHardLink, "a")}},
      {{"a", create_link(kSymbolicLink, "")}},
      {{"a", create_link(kSymbolicLink, std::string("a\0b", 3))}},
      {{"a", create_link(kRebasedLink, "0/file")}},
      {{"a", {static_cast<FileType>(5)}}},
      {{"a", {kRegular, 04755}}},
      {{"a", {kRegular, 0600, 0, FileTime{0, UTIME_NOW}}}},
      {{"a", {kRegular, 0600, 8, {}, {{4, 4}, {0, 4}}}}},
      {{"a", {kRegular, 0600, 8, {}, {{1, UINT64_MAX}}}}},
      {{"a", {kRegular, 0600, UINT64_MAX, {}, {{0, UINT64_MAX}}}}},
  };
  for (const FileEntries& files : cases) {
    EXPECT_THAT([&] { extract(create_shard({.files = files})); }, throws_error(ErrorClass::kIo, "is invalid"))
        << "case " << &files - cases.data();
  }
  EXPECT_TRUE(std::filesystem::is_empty(outside));
}

using Version1Files = std::map<std::string, std::tuple<bool, std::uint32_t, std::uint64_t>>;

Bytes encode_version_1(const Version1Files& files) {
  return encode(std::tuple(std::int32_t{3}, std::int64_t{42}, RegionSizes{{"state", 2}}, files));
}

TEST(ShardManifest, ConvertsFormatVersionOne) {
  const auto manifest =
      ShardManifest::decode_version_1(encode_version_1({{"a", {true, 0750, 0}}, {"a/b", {false, 0640, 5}}}));
  const ShardManifest expected{3, 42, {{"state", 2}}, {{"a", {kDirectory, 0750}}, {"a/b", {kRegular, 0640, 5}}}};
  EXPECT_EQ(encode(manifest), encode(expected));
}

TEST(ShardManifest, BoundsEveryLengthOfAMutatedVersionOneBody) {
  const Bytes original = encode_version_1({{"a", {true, 0750, 0}}, {"a/b", {false, 0640, 5}}});
  int rejected_count = 0;
  check_property(5000, [&] {
    const FrameBody body{1, mutate_bytes(original)};
    const Outcome failure =
        capture_failure([&] { RC_ASSERT(decode_record<ShardManifest>(body, "shard").files.size() <= 2U); });
    if (failure) RC_ASSERT(failure->text.starts_with("shard is damaged"));
    rejected_count += failure ? 1 : 0;
  });
  EXPECT_GT(rejected_count, 1000);
}

// The checksums are valid here, so the mutations reach the range checks and the writer. One flipped bit moves a file of
// the directory "b" below a link.
TEST_F(ShardExtractionTest, NoMutatedManifestWritesOutsideTheDirectory) {
  const std::filesystem::path outside = create_directory("outside");
  std::ofstream(outside / "file") << "original";
  ShardManifest before;
  list_file_tree(outside, {}, before);
  const ShardManifest original{.regions = {{"./", 2}},
                               .files = {{"b", {kDirectory, 0500, 0, FileTime{1, 2}}},
                                         {"b/file", {kRegular, 0400, 9, FileTime{3, 4}, {{2, 3}}}},
                                         {"c", {kSymbolicLink, 0, 0, FileTime{5, 6}, {}, "../../outside"}},
                                         {"f", create_link(kRebasedLink, "/../../outside")},
                                         {"j", create_link(kHardLink, "c")},
                                         {"k", create_link(kHardLink, "b/file")}}};
  const Bytes data(original.compute_data_size());
  int extracted_count = 0;
  check_property(5000, [&] {
    const Bytes frame = frame_body(ShardManifest::kMagic, mutate_bytes(encode(original)));
    extracted_count += capture_failure([&] { extract(std::make_shared<MemoryShard>(frame, data)); }) ? 0 : 1;
    RC_ASSERT(std::filesystem::hard_link_count(outside / "file") == 1U);
    PosixDisk().remove_path(output_);
  });
  ShardManifest after;
  list_file_tree(outside, {}, after);
  EXPECT_EQ(encode(after), encode(before));
  EXPECT_THAT(PosixDisk().list_directory(root_), ElementsAre("outside"));
  EXPECT_THAT(extracted_count, testing::AllOf(testing::Gt(200), testing::Lt(4000)));
}

}  // namespace
}  // namespace libra::storage
