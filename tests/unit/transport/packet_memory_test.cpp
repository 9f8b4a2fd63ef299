#include "transport/packet_memory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace libra {
namespace {

std::deque<StoredBytes> store_packets(std::size_t packet_size, std::size_t total_size) {
  const Bytes packet(packet_size, std::byte{7});
  std::deque<StoredBytes> packets;
  while (packets.size() < total_size / packet_size) packets.emplace_back(packet);
  EXPECT_TRUE(std::ranges::equal(packets.front().get_bytes(), packet));
  return packets;
}

TEST(PacketMemoryTest, SecondBurstReusesBlocksOfFirst) {
  store_packets(32 * kKiB, 8 * kMiB);
  EXPECT_EQ(get_idle_packet_memory_size(), 6 * kMiB);
  const auto packets = store_packets(32 * kKiB, 4 * kMiB);
  EXPECT_EQ(get_idle_packet_memory_size(), 2 * kMiB);
}

TEST(PacketMemoryTest, BurstOfAnotherSizeFreesIdleBlocks) {
  for (const std::size_t packet_size : {8 * kKiB, 1 * kKiB}) {
    store_packets(32 * kKiB, 8 * kMiB);
    const auto packets = store_packets(packet_size, 5 * kMiB);
    EXPECT_LE(get_idle_packet_memory_size(), 1 * kMiB + 256 * kKiB) << "packet size " << packet_size;
  }
}

}  // namespace
}  // namespace libra
