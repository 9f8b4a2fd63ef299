#include "agent/vote_file.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/codec.h"

namespace libra {
namespace {

void flip_bit(const std::string& path, std::streamoff offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ 2));
}

TEST(VoteFile, IgnoresARecordWithAnyDamagedByte) {
  const std::string directory = testing::TempDir() + "libra-vote-" + std::to_string(::getpid());
  const std::string path = directory + "/vote";
  const Bytes record = encode(std::string("192.168.0.1:7000"));
  EventLoop loop;
  VoteFile file(loop, directory);
  file.write_record(record, VoterRole::kMember, [&](const storage::Outcome&, bool) { loop.stop(); });
  loop.run();
  for (std::uintmax_t offset = 0; offset < std::filesystem::file_size(path); ++offset) {
    EXPECT_EQ(file.read_record(), record);
    flip_bit(path, static_cast<std::streamoff>(offset));
    EXPECT_TRUE(file.read_record().empty()) << "offset " << offset;
    flip_bit(path, static_cast<std::streamoff>(offset));
  }
  std::filesystem::remove_all(directory);
}

class VoteFileOwner : public testing::Test {
 protected:
  ~VoteFileOwner() override { std::filesystem::remove_all(root_); }

  void write_record(VoteFile& file, int value, VoterRole role) {
    bool is_done = false;
    file.write_record(encode(value), role, [&](const storage::Outcome&, bool) { is_done = true; });
    while (!is_done) loop_.run_once();
  }

  Bytes read_record(const std::string& directory) { return VoteFile(loop_, directory).read_record(); }

  const std::string root_ = testing::TempDir() + "libra-vote-owner-" + std::to_string(::getpid());
  const std::string directory_ = root_ + "/node-0";
  EventLoop loop_;
  std::optional<VoteFile> file_{std::in_place, loop_, directory_};
};

TEST_F(VoteFileOwner, NeitherACopyNorARestoredBackupGivesAVote) {
  const std::string copy = root_ + "/copy";
  write_record(*file_, 1, VoterRole::kMember);
  file_.reset();
  std::filesystem::copy(directory_, copy);
  EXPECT_EQ(read_record(directory_), encode(1));
  EXPECT_TRUE(read_record(copy).empty());
  std::filesystem::remove_all(directory_);
  std::filesystem::rename(copy, directory_);
  EXPECT_TRUE(read_record(directory_).empty());
}

TEST_F(VoteFileOwner, TheVoteOfALiveProcessIsNotContinued) {
  write_record(*file_, 1, VoterRole::kNewJob);
  EXPECT_TRUE(read_record(directory_).empty());
}

TEST_F(VoteFileOwner, OnlyAReplacementOverwritesTheVoteOfALiveProcess) {
  write_record(*file_, 1, VoterRole::kNewJob);
  std::optional<VoteFile> other_file(std::in_place, loop_, directory_);
  write_record(*other_file, 2, VoterRole::kNewJob);
  EXPECT_EQ(file_->read_record(), encode(1));
  write_record(*other_file, 3, VoterRole::kMember);
  write_record(*file_, 4, VoterRole::kMember);
  other_file.reset();
  write_record(*file_, 5, VoterRole::kStandby);
  EXPECT_EQ(read_record(directory_), encode(3));
}

TEST(VoteFile, TellsWhetherAFailedWriteLeavesItsEarlierRecord) {
  const std::string directory = testing::TempDir() + "libra-stale-vote-" + std::to_string(::getpid());
  EventLoop loop;
  VoteFile file(loop, directory);
  const auto write_record = [&] {
    std::optional<std::pair<bool, bool>> result;
    file.write_record({}, VoterRole::kMember, [&](const storage::Outcome& failure, bool is_stale) {
      result = {failure.has_value(), is_stale};
    });
    while (!result) loop.run_once();
    return *result;
  };
  EXPECT_EQ(write_record(), std::pair(false, false));
  // A directory can be neither created as a file nor unlinked.
  std::filesystem::create_directory(directory + "/vote.new");
  EXPECT_EQ(write_record(), std::pair(true, false));
  std::filesystem::create_directory(directory + "/vote");
  EXPECT_EQ(write_record(), std::pair(true, true));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace libra
