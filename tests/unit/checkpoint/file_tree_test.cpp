#include <sys/stat.h>

#include "checkpoint/file_capture.h"
#include "checkpoint/file_holes.h"
#include "shard_fixture.h"
#include "storage/file_tree_writer.h"
#include "support/error_matcher.h"

namespace libra::storage {
namespace {

namespace fs = std::filesystem;

class FileTreeTest : public DirectoryTest {
 protected:
  std::shared_ptr<MemoryShard> capture_source() const {
    ShardManifest manifest;
    list_file_tree(source_, {}, manifest);
    Bytes data(manifest.compute_data_size());
    copy_file_data(source_, manifest.files, data);
    return std::make_shared<MemoryShard>(encode_record(manifest), data);
  }

  ino_t read_inode(const std::string& path) const {
    struct stat status {};
    EXPECT_EQ(::stat((destination_ / path).c_str(), &status), 0) << path;
    return status.st_ino;
  }

  void restore_source(const std::set<std::string>& open_paths = {}, bool is_written = true) const {
    FileUses uses;
    for (const std::string& path : open_paths) uses[read_inode(path)] = {path, is_written};
    ShardReader reader = open_shard(capture_source());
    write_file_tree(reader, destination_, uses);
  }

  const fs::path source_ = create_directory("source");
  const fs::path destination_ = create_directory("destination");
};

TEST_F(FileTreeTest, RebasesEverySpellingOfTheDirectory) {
  const std::string root = root_;
  fs::create_symlink(root + "/source", source_ / "whole");
  fs::create_symlink('/' + root + "/.//source//a/", source_ / "irregular");
  fs::create_symlink(root + "/source2/a", source_ / "sibling");
  restore_source();
  EXPECT_EQ(fs::read_symlink(destination_ / "whole").string(), root + "/destination");
  EXPECT_EQ(fs::read_symlink(destination_ / "irregular").string(), root + "/destination//a/");
  EXPECT_EQ(fs::read_symlink(destination_ / "sibling").string(), root + "/source2/a");
}

TEST_F(FileTreeTest, FollowsNoLinkThatItReplaces) {
  const fs::path outside = create_directory("outside");
  std::ofstream(outside / "file") << "original";
  for (const char* path : {"directory/file", "hard", "symbolic"}) {
    fs::create_directories((source_ / path).parent_path());
    std::ofstream(source_ / path) << "saved";
  }
  fs::create_symlink(outside, destination_ / "directory");
  fs::create_hard_link(outside / "file", destination_ / "hard");
  fs::create_symlink(outside / "file", destination_ / "symbolic");
  EXPECT_THAT([&] { restore_source({"hard"}); }, throws_error(ErrorClass::kIo, "has a hard link outside"));
  restore_source({"directory/file", "hard", "symbolic"}, false);
  EXPECT_EQ(read_text(outside / "file"), "original");
  for (const char* path : {"directory/file", "hard", "symbolic"}) EXPECT_EQ(read_text(destination_ / path), "saved");
}

TEST_F(FileTreeTest, AnOpenFileKeepsItsInodeUnderEitherOfItsNames) {
  std::ofstream(source_ / "a") << "saved";
  fs::create_hard_link(source_ / "a", source_ / "b");
  for (const char* open_path : {"a", "b"}) {
    restore_source();
    std::ofstream(destination_ / "a") << "a later version";
    std::ifstream reader(destination_ / open_path);
    restore_source({open_path});
    EXPECT_EQ(std::string(std::istreambuf_iterator<char>(reader), {}), "saved");
    EXPECT_EQ(read_inode("a"), read_inode("b"));
  }
}

TEST_F(FileTreeTest, AWrittenFileThatCannotKeepItsInodeIsAnErrorAndChangesNothing) {
  std::ofstream(source_ / "parent") << "saved";
  fs::create_directory(source_ / "directory");
  fs::create_directory(destination_ / "parent");
  for (const char* path : {"directory", "parent/file"}) {
    std::ofstream(destination_ / path) << "later";
    EXPECT_THAT([&] { restore_source({path}); }, throws_error(ErrorClass::kIo, "close it before the restore"));
    EXPECT_EQ(read_text(destination_ / path), "later");
  }
}

TEST_F(FileTreeTest, OmitsTheNameThatNfsGivesToADeletedFile) {
  std::ofstream(source_ / ".nfs00000000000a1b2c00000001") << "deleted";
  std::ofstream(source_ / ".nfsrc") << "kept";
  restore_source();
  EXPECT_FALSE(fs::exists(destination_ / ".nfs00000000000a1b2c00000001"));
  EXPECT_EQ(read_text(destination_ / ".nfsrc"), "kept");
}

TEST_F(FileTreeTest, AFileThatIsWrittenAfterTheListingIsAnError) {
  std::ofstream(source_ / "a") << "12345";
  fs::last_write_time(source_ / "a", fs::last_write_time(source_ / "a") - std::chrono::seconds(1));
  ShardManifest manifest;
  list_file_tree(source_, {}, manifest);
  std::ofstream(source_ / "a") << "54321";
  Bytes data(5);
  EXPECT_THAT([&] { copy_file_data(source_, manifest.files, data); },
              throws_error(ErrorClass::kIo, "source/a was written during the save"));
}

TEST_F(FileTreeTest, KeepsAnInheritedSetGroupIdBit) {
  fs::create_directory(source_ / "a");
  fs::permissions(destination_, fs::perms::set_gid, fs::perm_options::add);
  restore_source();
  EXPECT_EQ(fs::status(destination_ / "a").permissions(), fs::status(source_ / "a").permissions() | fs::perms::set_gid);
}

TEST_F(FileTreeTest, AFileThatChangesItsSizeIsAnError) {
  for (const int new_size : {3, 9}) {
    std::ofstream(source_ / "a") << "12345";
    ShardManifest manifest;
    list_file_tree(source_, {}, manifest);
    fs::resize_file(source_ / "a", new_size);
    Bytes data(5);
    EXPECT_THAT([&] { copy_file_data(source_, manifest.files, data); },
                throws_error(ErrorClass::kIo, format_text("source/a changed its size from 5 to {} bytes", new_size)));
  }
}

TEST_F(FileTreeTest, ComparesBytesAsWellAsAttributes) {
  std::ofstream(source_ / "a") << "12345";
  ShardReader reader = open_shard(capture_source());
  EXPECT_TRUE(has_identical_files(source_, reader));
  const fs::file_time_type time = fs::last_write_time(source_ / "a");
  std::ofstream(source_ / "a") << "12346";
  fs::last_write_time(source_ / "a", time);
  EXPECT_FALSE(has_identical_files(source_, reader));
  write_file_tree(reader, source_);
  EXPECT_EQ(read_text(source_ / "a"), "12345");
}

TEST(FileHoles, FindsRunsOfZeroBlocks) {
  Bytes bytes(5 * kZeroBlockSize + 1);
  bytes[3 * kZeroBlockSize - 1] = bytes[3 * kZeroBlockSize] = std::byte{1};
  EXPECT_THAT(find_zero_blocks(MemoryShard(bytes, {}), bytes.size()),
              testing::ElementsAre(FileRange{0, 2 * kZeroBlockSize}, FileRange{4 * kZeroBlockSize, kZeroBlockSize}));
}

}  // namespace
}  // namespace libra::storage
