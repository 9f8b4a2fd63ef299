#include "storage/posix_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "base/memory_mapping.h"
#include "support/error_matcher.h"

namespace libra::storage {
namespace {

constexpr std::size_t kFileSize = 24 * kMiB + 1001;
constexpr std::size_t kBlockSize = 256 * kKiB;

enum class Caching { kEnabled, kDisabled };

Bytes create_contents() {
  std::mt19937 random(1);
  Bytes contents(kFileSize);
  std::ranges::generate(contents, [&] { return static_cast<std::byte>(random()); });
  return contents;
}

class PosixDiskTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  ByteView get_expected_block(std::size_t offset, std::size_t block_size) const {
    return ByteView(contents_).subspan(offset, std::min(block_size, kFileSize - offset));
  }

  void write_file(Caching caching = Caching::kEnabled) {
    const auto file = disk_.create_file(path_);
    if (caching == Caching::kDisabled) file->disable_caching();
    for (std::size_t offset = 0; offset < kFileSize; offset += kBlockSize)
      file->append_bytes(get_expected_block(offset, kBlockSize));
    file->close(Durability::kDurable);
  }

  void check_file(std::size_t block_size) {
    const auto file = disk_.open_file(path_);
    ASSERT_EQ(file->get_byte_count(), kFileSize);
    for (std::size_t offset = 0; offset < kFileSize; offset += block_size) {
      const ByteView expected = get_expected_block(offset, block_size);
      Bytes block(expected.size());
      file->read_bytes(offset, block);
      ASSERT_TRUE(std::ranges::equal(block, expected)) << "offset " << offset << ", block_size " << block_size;
    }
  }

  // A `byte_count` of 0 means the rest of the file.
  void evict_bytes(off_t offset = 0, off_t byte_count = 0) const {
    ASSERT_EQ(::posix_fadvise(open_regular_file(path_).get(), offset, byte_count, POSIX_FADV_DONTNEED), 0);
  }

  std::size_t count_cached_bytes() const {
    const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
    const MemoryMapping mapping(open_regular_file(path_).get(), 0, kFileSize, PROT_READ);
    std::vector<unsigned char> pages(kFileSize / page_size + 1);
    check_system_call(::mincore(mapping.get_bytes().data(), kFileSize, pages.data()), "mincore");
    return page_size * std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) != 0; });
  }

  const Bytes contents_ = create_contents();
  PosixDisk disk_;
  std::string path_ = testing::TempDir() + "libra-disk-" + std::to_string(::getpid());
};

TEST_F(PosixDiskTest, AnUncachedWriteStaysOutOfThePageCache) {
  write_file(Caching::kDisabled);
  const std::size_t cached_byte_count = count_cached_bytes();
  check_file(kBlockSize);
  std::byte byte{};
  const iovec buffer{&byte, 1};
  if (::preadv2(open_regular_file(path_).get(), &buffer, 1, 0, kUncachedFlag) < 0) GTEST_SKIP() << "no RWF_DONTCACHE";
  EXPECT_LT(cached_byte_count, kFileSize / 2);
}

TEST_F(PosixDiskTest, ReadingAnUncachedFileDoesNotCacheIt) {
  write_file();
  evict_bytes();
  const bool is_evicted = count_cached_bytes() == 0;
  for (const std::size_t block_size : {kBlockSize, std::size_t{100'003}, 5 * kMiB + 7}) check_file(block_size);
  if (!is_evicted || !FileDescriptor(::open(path_.c_str(), O_RDONLY | O_DIRECT))) GTEST_SKIP() << "no O_DIRECT";
  EXPECT_LT(count_cached_bytes(), kFileSize / 2);
}

TEST_F(PosixDiskTest, ReadsAPartlyCachedFile) {
  write_file();
  evict_bytes(3 * kMiB, 7 * kMiB);
  evict_bytes(20 * kMiB);
  check_file(100'003);
}

TEST_F(PosixDiskTest, ReportsAnUncachedFileThatIsTruncatedWhileItIsOpen) {
  write_file();
  const auto file = disk_.open_file(path_);
  std::filesystem::resize_file(path_, 3'000'000);
  ASSERT_EQ(::fsync(open_regular_file(path_).get()), 0);
  evict_bytes();
  Bytes block(4 * kMiB);
  EXPECT_THAT([&] { file->read_bytes(0, block); }, throws_error(ErrorClass::kIo, "it ends at byte 3000000"));
}

TEST_F(PosixDiskTest, WorksOnAFileSystemThatRefusesUncachedWrites) {
  path_ = "/dev/shm/libra-disk-" + std::to_string(::getpid());
  write_file(Caching::kDisabled);
  check_file(kBlockSize);
}

TEST_F(PosixDiskTest, ReportsProgressForEachRemovedEntry) {
  constexpr int kFileCount = 20;
  disk_.create_directory(path_ + "/inner");
  for (int index = 0; index < kFileCount; ++index)
    disk_.write_file(path_ + "/inner/" + std::to_string(index), {}, Durability::kVolatile);
  int progress_count = 0;
  PosixDisk([&] { ++progress_count; }).remove_path(path_);
  EXPECT_FALSE(std::filesystem::exists(path_));
  EXPECT_GE(progress_count, kFileCount);
}

}  // namespace
}  // namespace libra::storage
