#include "agent/resources/memory_reserve.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/clock.h"

namespace libra {
namespace {

constexpr std::size_t kReserveSize = 1024 * kMiB;

std::size_t read_address_space_size() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count * ::sysconf(_SC_PAGESIZE);
}

TEST(MemoryReserve, ReturnsItsMemoryWhenItIsInterrupted) {
  const std::size_t initial_size = read_address_space_size();
  {
    const MemoryReserve reserve(kReserveSize);
    EXPECT_GE(read_address_space_size(), initial_size + kReserveSize);
  }
  EXPECT_LT(read_address_space_size(), initial_size + kReserveSize);
}

TEST(MemoryReserve, ReturnsItsMemoryAfterTheReleaseEvenIfNothingAllocates) {
  const std::size_t initial_size = read_address_space_size();
  MemoryReserve reserve(kReserveSize);
  reserve.start_release();
  const TimePoint deadline = Clock::now() + std::chrono::seconds(10);
  // The margin is for the stack and the heap of a thread.
  while (read_address_space_size() > initial_size + kReserveSize / 4) {
    ASSERT_LT(Clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

TEST(MemoryReserve, TakesNothingFromALimitedAddressSpace) {
  rlimit previous_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_AS, &previous_limit), 0);
  const std::size_t initial_size = read_address_space_size();
  const rlimit limit{initial_size + 4 * kReserveSize, previous_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_AS, &limit), 0);
  const MemoryReserve reserve(kReserveSize);
  ::setrlimit(RLIMIT_AS, &previous_limit);
  EXPECT_LT(read_address_space_size(), initial_size + kReserveSize);
}

}  // namespace
}  // namespace libra
