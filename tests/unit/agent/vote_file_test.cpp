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
  file.write_record(record, [&](const storage::Outcome&, bool) { loop.stop(); });
  loop.run();
  for (std::uintmax_t offset = 0; offset < std::filesystem::file_size(path); ++offset) {
    EXPECT_EQ(file.read_record(), record);
    flip_bit(path, static_cast<std::streamoff>(offset));
    EXPECT_TRUE(file.read_record().empty()) << "offset " << offset;
    flip_bit(path, static_cast<std::streamoff>(offset));
  }
  std::filesystem::remove_all(directory);
}

TEST(VoteFile, TellsWhetherAFailedWriteLeavesItsEarlierRecord) {
  const std::string directory = testing::TempDir() + "libra-stale-vote-" + std::to_string(::getpid());
  EventLoop loop;
  VoteFile file(loop, directory);
  const auto write_record = [&] {
    std::optional<std::pair<bool, bool>> result;
    file.write_record({}, [&](const storage::Outcome& failure, bool is_stale) {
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
