#include "p2p/fragment_pool.h"

#include <gtest/gtest.h>

#include <vector>

namespace libra {
namespace {

constexpr std::size_t kFaceSize = 50 * kKiB;

std::vector<void*> allocate_buffers(FragmentPool& pool, std::size_t buffer_count, std::size_t byte_count) {
  std::vector<void*> buffers(buffer_count);
  for (void*& buffer : buffers) buffer = pool.allocate(byte_count);
  return buffers;
}

TEST(FragmentPoolTest, ReusesLongBuffersBesideShortOnes) {
  FragmentPool pool;
  void* const face = pool.allocate(kFaceSize);
  pool.free(face, kFaceSize);
  pool.free(pool.allocate(100), 100);
  EXPECT_EQ(pool.get_idle_byte_count(), kFaceSize);
  EXPECT_EQ(pool.allocate(kFaceSize), face);
  pool.free(face, kFaceSize);
}

TEST(FragmentPoolTest, IdleBuffersGiveWayToThoseInUse) {
  FragmentPool pool;
  for (void* buffer : allocate_buffers(pool, 200, kFaceSize)) pool.free(buffer, kFaceSize);
  EXPECT_GT(pool.get_idle_byte_count(), FragmentPool::kMaxByteCount - kFaceSize);
  EXPECT_LE(pool.get_idle_byte_count(), FragmentPool::kMaxByteCount);

  const std::vector<void*> buffers = allocate_buffers(pool, FragmentPool::kMaxByteCount / kKiB, kKiB);
  EXPECT_EQ(pool.get_idle_byte_count(), 0U);
  for (void* buffer : buffers) pool.free(buffer, kKiB);
}

}  // namespace
}  // namespace libra
