#include "storage/posix_disk.h"

#include <gtest/gtest.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>

#include "base/memory_mapping.h"

namespace libra::storage {
namespace {

constexpr std::size_t kFileSize = 32 * kMiB;
constexpr std::size_t kBlockSize = 256 * kKiB;
constexpr int kUncachedFlag = 0x80;

Bytes create_block(std::size_t offset) {
  Bytes block(kBlockSize, static_cast<std::byte>(offset / kBlockSize + 1));
  return block;
}

class PosixDiskTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  void write_blocks(bool is_cached) {
    const auto file = disk_.create_file(path_);
    if (!is_cached) file->disable_caching();
    for (std::size_t offset = 0; offset < kFileSize; offset += kBlockSize) file->append_bytes(create_block(offset));
    disk_.sync_path(path_);
  }

  void check_blocks() {
    const auto file = disk_.open_file(path_);
    ASSERT_EQ(file->get_byte_count(), kFileSize);
    Bytes block(kBlockSize);
    for (std::size_t offset = 0; offset < kFileSize; offset += kBlockSize) {
      file->read_bytes(offset, block);
      ASSERT_TRUE(block == create_block(offset)) << "offset " << offset;
    }
  }

  bool supports_uncached_access() const {
    std::byte byte{};
    const iovec buffer{&byte, 1};
    return ::preadv2(open_regular_file(path_).get(), &buffer, 1, 0, kUncachedFlag) == 1;
  }

  std::size_t count_cached_bytes() const {
    const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
    const MemoryMapping mapping(open_regular_file(path_).get(), 0, kFileSize, PROT_READ);
    std::vector<unsigned char> pages(kFileSize / page_size);
    check_system_call(::mincore(mapping.get_bytes().data(), kFileSize, pages.data()), "mincore");
    return page_size * std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) != 0; });
  }

  PosixDisk disk_;
  std::string path_ = testing::TempDir() + "libra-disk-" + std::to_string(::getpid());
};

TEST_F(PosixDiskTest, AnUncachedFileHasItsBytesAndStaysOutOfThePageCache) {
  write_blocks(false);
  check_blocks();
  if (!supports_uncached_access()) GTEST_SKIP() << "the kernel or the file system lacks RWF_DONTCACHE";
  EXPECT_LT(count_cached_bytes(), kFileSize / 2);
}

TEST_F(PosixDiskTest, ReadingACachedFileLeavesItInThePageCache) {
  write_blocks(true);
  check_blocks();
  EXPECT_GT(count_cached_bytes(), kFileSize / 2);
}

TEST_F(PosixDiskTest, WorksOnAFileSystemThatRefusesUncachedAccess) {
  path_ = "/dev/shm/libra-disk-" + std::to_string(::getpid());
  write_blocks(false);
  check_blocks();
}

}  // namespace
}  // namespace libra::storage
