#include "agent/checkpoints/staging_files.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace libra {
namespace {

constexpr off_t kFileSize = 4096;

off_t get_size(const FileDescriptor& file) { return ::lseek(file.get(), 0, SEEK_END); }

TEST(StagingFiles, ARankGetsTheFileOfItsPredecessor) {
  StagingFiles files;
  ASSERT_EQ(::ftruncate(files.open_file(0).get(), kFileSize), 0);
  EXPECT_EQ(get_size(files.open_file(0)), kFileSize);
  EXPECT_EQ(get_size(files.open_file(1)), 0);
}

TEST(StagingFiles, AFileThatIsStillMappedIsReplaced) {
  StagingFiles files;
  FileDescriptor file = files.open_file(0);
  ASSERT_EQ(::ftruncate(file.get(), kFileSize), 0);
  void* address = ::mmap(nullptr, kFileSize, PROT_WRITE, MAP_SHARED, file.get(), 0);
  ASSERT_NE(address, MAP_FAILED);
  file.reset();
  EXPECT_EQ(get_size(files.open_file(0)), 0);
  ::munmap(address, kFileSize);
}

TEST(StagingFiles, ASpareAllocatesEveryPageOfEachFile) {
  constexpr off_t kShardSize = 20'000'001;
  StagingFiles files;
  int chunk_count = 0;
  while (files.allocate_next_chunk(2, kShardSize)) ++chunk_count;
  EXPECT_EQ(chunk_count, 6);
  for (const int local_index : {0, 1}) {
    const FileDescriptor file = files.open_file(local_index);
    EXPECT_EQ(get_size(file), kShardSize);
    EXPECT_EQ(::lseek(file.get(), 0, SEEK_HOLE), kShardSize);
  }
  EXPECT_EQ(get_size(files.open_file(2)), 0);
}

TEST(StagingFiles, AllocationDoesNotModifyAFileThatARankHasOpened) {
  StagingFiles files;
  const FileDescriptor file = files.open_file(0);
  EXPECT_FALSE(files.allocate_next_chunk(1, kFileSize));
  EXPECT_EQ(get_size(file), 0);
}

}  // namespace
}  // namespace libra
