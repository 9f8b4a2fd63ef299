#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "storage/output_restorer.h"

namespace libra::storage {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
namespace fs = std::filesystem;

class HostFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "host-files-XXXXXX";
    directory_ = fs::canonical(::mkdtemp(path.data()));
  }
  void TearDown() override { fs::remove_all(directory_); }

  std::string get_path(const std::string& name) const { return directory_ / name; }

  std::string write_file(const std::string& name, const std::string& text) const {
    std::ofstream(get_path(name)) << text;
    return get_path(name);
  }

  std::string read_file(const std::string& name) const {
    std::ifstream file(get_path(name));
    return {std::istreambuf_iterator<char>(file), {}};
  }

  // Adds the section of `rank`, as saved on `host_name`, to the restorer.
  OutputRecord save_section(int rank, OutputTracker& tracker, const std::string& host_name = "") {
    OutputRecord record = tracker.create_section().get_record();
    if (!host_name.empty()) record.host = {host_name, host_name};
    add_section(rank, OutputSection(record));
    return record;
  }

  void add_section(int rank, const OutputSection& section) {
    Bytes bytes(section.get_byte_count());
    section.copy_bytes(bytes);
    restorer_.add_section(rank, [bytes] {
      return [bytes, offset = std::size_t{0}](std::uint64_t byte_count, const auto& consumer) mutable {
        consumer(ByteView(bytes).subspan(std::exchange(offset, offset + byte_count), byte_count));
      };
    });
  }

  OutputRecord save_file(int rank, const std::string& path, const std::string& host_name = "") {
    OutputTracker tracker({true, true}, {});
    tracker.add_uses({.changed_paths = {path}, .open_paths = {path}});
    return save_section(rank, tracker, host_name);
  }

  fs::path directory_;
  OutputRestorer restorer_;
};

TEST_F(HostFilesTest, RestoresATreeAfterItsDirectoryWasRenamed) {
  OutputTracker tracker({true, true}, {});
  fs::create_directories(get_path("old/empty"));
  const std::string path = write_file("old/data", "saved");
  fs::permissions(path, fs::perms::owner_read | fs::perms::group_read);
  const fs::file_time_type time = fs::last_write_time(path);
  fs::create_symlink("data", get_path("old/link"));
  tracker.add_uses({.changed_paths = {get_path("old"), get_path("old/empty"), path, get_path("old/link")}});
  fs::rename(get_path("old"), get_path("new"));
  tracker.add_uses({.changed_paths = {get_path("old"), get_path("new")}});
  EXPECT_THAT(tracker.start_sync(), Contains(get_path("new/data")));
  save_section(0, tracker);
  fs::remove_all(get_path("new"));
  EXPECT_THAT(restorer_.restore_files(), ElementsAre(HasSubstr("restored")));
  EXPECT_EQ(read_file("new/link"), "saved");
  EXPECT_TRUE(fs::is_symlink(get_path("new/link")) && fs::is_directory(get_path("new/empty")));
  EXPECT_EQ(fs::status(get_path("new/data")).permissions(), fs::perms::owner_read | fs::perms::group_read);
  EXPECT_EQ(fs::last_write_time(get_path("new/data")), time);
  EXPECT_THAT(restorer_.restore_files(), IsEmpty());
}

TEST_F(HostFilesTest, SetsAsideWhatTheRankHasRemovedOnAnotherHost) {
  fs::create_directory(get_path("old"));
  OutputTracker tracker({true, true}, {});
  tracker.add_uses({.changed_paths = {get_path("old"), write_file("old/data", "saved"), write_file("again", "1")}});
  tracker.create_section();
  fs::remove_all(get_path("old"));
  fs::remove(get_path("again"));
  tracker.add_uses({.changed_paths = {get_path("input"), get_path("shared_name")}});
  tracker.create_section();
  tracker.add_uses({.changed_paths = {write_file("again", "2")}});
  save_section(0, tracker, "other");
  save_file(1, write_file("shared_name", "of rank 1"), "third");
  fs::create_directory(get_path("old"));
  write_file("old/data", "stale");
  write_file("input", "consumed");
  MoveChanges changes;
  EXPECT_THAT(restorer_.restore_files(&changes), ElementsAre(HasSubstr("input on other"), HasSubstr("old on other")));
  EXPECT_FALSE(fs::exists(get_path("old")) || fs::exists(get_path("input")));
  EXPECT_EQ(read_file("old.replaced-1/data") + read_file("again") + read_file("shared_name"), "stale2of rank 1");
  EXPECT_THAT(changes.displaced_paths,
              ElementsAre(testing::Pair(get_path("input"), get_path("input.replaced-1")),
                          testing::Pair(get_path("old"), ""), testing::Pair(get_path("old/data"), "")));
  EXPECT_TRUE(restorer_.get_history(0, true).removed_paths.at(get_path("old")).was_saved);
}

TEST_F(HostFilesTest, LeavesAFileOfTheUserAtARemovedName) {
  OutputTracker tracker({true, true}, {});
  tracker.add_uses({.changed_paths = {get_path("stop")}});
  EXPECT_EQ(save_section(0, tracker).removed_paths.size(), 1);
  write_file("stop", "user");
  EXPECT_THAT(restorer_.restore_files(), IsEmpty());
  EXPECT_EQ(read_file("stop"), "user");
}

TEST_F(HostFilesTest, BoundsTheNamesOfTemporaryFiles) {
  OutputTracker tracker({true, true}, {});
  tracker.add_uses({.changed_paths = {write_file("saved", "")}});
  for (int index = 0; index < 2000; ++index) tracker.add_uses({.changed_paths = {get_path(std::to_string(index))}});
  fs::remove(get_path("saved"));
  const OutputRecord record = tracker.create_section().get_record();
  EXPECT_EQ(record.removed_paths.size(), 1024 + 1);
  EXPECT_TRUE(record.removed_paths.contains(get_path("saved")));
}

TEST_F(HostFilesTest, SyncsAPathUntilASaveIsConfirmed) {
  OutputTracker tracker({}, {});
  tracker.add_uses({.changed_paths = {write_file("data", "saved"), get_path("deleted")}});
  for (int save_count = 0; save_count < 2; ++save_count)
    EXPECT_THAT(tracker.start_sync(), ElementsAre(directory_.string(), get_path("data")));
  tracker.handle_confirmation();
  EXPECT_THAT(tracker.start_sync(), IsEmpty());
}

TEST_F(HostFilesTest, LeavesTheSavedFileToTheJournal) {
  save_file(0, write_file("data", "saved"));
  write_file("data", "rolled back");
  EXPECT_THAT(restorer_.restore_files(), IsEmpty());
  EXPECT_EQ(read_file("data"), "rolled back");
}

TEST_F(HostFilesTest, LeavesFinishedFilesThatTheUserHasMovedOrReplaced) {
  OutputTracker tracker({true, true}, {});
  tracker.add_uses({.changed_paths = {write_file("kept", "1"), write_file("moved", "2"), write_file("replaced", "3")}});
  save_section(0, tracker);
  fs::rename(get_path("moved"), get_path("replaced"));
  EXPECT_THAT(restorer_.restore_files(), IsEmpty());
  EXPECT_FALSE(fs::exists(get_path("moved")));
  EXPECT_EQ(read_file("replaced"), "2");
}

TEST_F(HostFilesTest, RestoresFinishedFilesIntoAnEmptiedDirectory) {
  OutputTracker tracker({true, true}, {});
  tracker.add_uses({.changed_paths = {write_file("data", "saved")}});
  save_section(0, tracker);
  fs::remove(get_path("data"));
  restorer_.restore_files();
  EXPECT_EQ(read_file("data"), "saved");
}

TEST_F(HostFilesTest, SkipsAFinishedFileThatVanishesDuringTheSave) {
  OutputTracker tracker({true, true}, {});
  tracker.add_uses({.changed_paths = {write_file("first", "gone"), write_file("second", "saved")}});
  const OutputSection section = tracker.create_section();
  fs::remove(get_path("first"));
  add_section(0, section);
  fs::remove(get_path("second"));
  restorer_.restore_files();
  EXPECT_FALSE(fs::exists(get_path("first")));
  EXPECT_EQ(read_file("second"), "saved");
}

TEST_F(HostFilesTest, KeepsADifferentFileOfAClonedHost) {
  save_file(0, write_file("data", "saved"), "clone");
  write_file("data", "other");
  EXPECT_THAT(restorer_.restore_files(), Contains(HasSubstr("data.replaced-1")));
  EXPECT_EQ(read_file("data"), "saved");
  EXPECT_EQ(read_file("data.replaced-1"), "other");
}

TEST_F(HostFilesTest, TakesTheLastCopyOfAFileWithSeveralWriters) {
  save_file(1, write_file("data", "one"), "lost");
  save_file(0, write_file("data", "one two"), "lost");
  fs::remove(get_path("data"));
  restorer_.restore_files();
  EXPECT_EQ(read_file("data"), "one two");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory_), {}), 1);
}

TEST_F(HostFilesTest, KeepsTheFilesOfTwoHostsWithOnePath) {
  save_file(1, write_file("data", "arriving"), "lost");
  save_file(0, write_file("data", "resident"));
  EXPECT_THAT(restorer_.restore_files(), Contains(HasSubstr("data.rank-1")));
  EXPECT_EQ(read_file("data"), "resident");
  EXPECT_EQ(read_file("data.rank-1"), "arriving");
}

class SnapshotTest : public HostFilesTest {
 protected:
  OutputTracker create_tracker() const { return {{true, true, get_path("snapshots")}, {}}; }

  // Only files of up to 4 bytes in all are copied into memory.
  static OutputSection create_section(OutputTracker& tracker, const std::set<std::string>& changed_paths,
                                      SnapshotMode mode = SnapshotMode::kRunningRanks) {
    tracker.add_uses({.changed_paths = changed_paths});
    return tracker.create_section({}, mode, 4);
  }

  static std::string read_carried_bytes(const OutputSection& section) {
    Bytes copied_bytes(section.get_copied_byte_count());
    section.copy_bytes(copied_bytes);
    const FilePart whole = insert_snapshots(create_memory_part(copied_bytes), section.list_snapshots(0));
    EXPECT_EQ(whole.byte_count, section.get_byte_count());
    std::string text(whole.byte_count, '\0');
    whole.file->read_bytes(0, std::as_writable_bytes(std::span(text)));
    return text.substr(encode_output_record(section.get_record()).size());
  }
};

TEST_F(SnapshotTest, KeepsTheBytesOfTheSaveBetweenThoseOfSmallFiles) {
  OutputTracker tracker = create_tracker();
  const OutputSection section =
      create_section(tracker, {write_file("a", "1"), write_file("b", "large"), write_file("c", "3")});
  write_file("b", "later");
  EXPECT_EQ(read_carried_bytes(section), "1large3");
}

TEST_F(SnapshotTest, FollowsAChangeThatKeepsTheSizeAndTheTime) {
  OutputTracker tracker = create_tracker();
  const std::string path = write_file("data", "first");
  create_section(tracker, {path});
  const fs::file_time_type time = fs::last_write_time(path);
  fs::last_write_time(write_file("data", "other"), time);
  EXPECT_EQ(read_carried_bytes(create_section(tracker, {path})), "other");
  write_file("data", "changed by something else");
  EXPECT_EQ(read_carried_bytes(create_section(tracker, {})), "changed by something else");
  fs::remove(path);
  create_section(tracker, {path});
  EXPECT_TRUE(fs::is_empty(get_path("snapshots")));
}

TEST_F(SnapshotTest, OneRankCarriesAFileThatSeveralWrite) {
  OutputTracker first = create_tracker(), second = create_tracker();
  const std::string path = write_file("data", "shared");
  EXPECT_EQ(read_carried_bytes(create_section(first, {path})), "shared");
  EXPECT_FALSE(create_section(second, {path}).get_record().host_files.at(path).is_carried);
  EXPECT_THAT(create_section(second, {path}, SnapshotMode::kFrozenRanks).get_record().host_files, IsEmpty());
}

TEST_F(SnapshotTest, WarnsOfAFileBeyondTheLimit) {
  OutputTracker tracker = create_tracker();
  const std::string path = write_file("data", "");
  fs::resize_file(path, kMaxSnapshotByteCount + 1);
  EXPECT_THAT(tracker.take_warning(create_section(tracker, {path}).get_record()), HasSubstr(path + " is on a disk"));
  EXPECT_TRUE(fs::is_empty(get_path("snapshots")));
}

TEST_F(HostFilesTest, NamesAFileThatIsTooLargeToCarry) {
  const std::string path = write_file("data", "");
  fs::resize_file(path, kMaxCopiedByteCount + 1);
  const OutputRecord record = save_file(0, path, "lost");
  EXPECT_THAT(OutputTracker({}, {}).take_warning(record), HasSubstr(path + " is on a disk of lost"));
  fs::remove(path);
  EXPECT_THAT([&] { restorer_.restore_files(); }, testing::ThrowsMessage<Error>(HasSubstr(path + " on lost")));
}

}  // namespace
}  // namespace libra::storage
