#include <gmock/gmock.h>

#include "agent/images/host_notice.h"
#include "agent/images/image_schedule.h"
#include "agent/images/segment_image.h"
#include "storage/image_shard.h"
#include "storage/posix_disk.h"
#include "support/error_matcher.h"
#include "transport/port.h"

namespace libra {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

JobDescription create_job(int node_count) { return {.placement = Placement::create_even(node_count, node_count)}; }

TEST(ImageSchedule, FollowsYoungsFormulaWithinItsBounds) {
  const auto compute_interval_s = [](int node_count, Duration stall_time, Duration store_time) {
    ImageSchedule schedule(create_job(node_count), 0);
    EXPECT_EQ(schedule.get_interval(), seconds(60));
    schedule.record_save(stall_time, store_time, seconds(60));
    return convert_to_seconds(schedule.get_interval());
  };
  EXPECT_NEAR(compute_interval_s(512, seconds(1), seconds(16)), 675, 0.1);
  EXPECT_EQ(compute_interval_s(1, seconds(1), seconds(1)), 1800);
  EXPECT_EQ(compute_interval_s(8192, milliseconds(1), {}), 60);
  EXPECT_EQ(compute_interval_s(512, seconds(1000), {}), 10000);
}

TEST(ImageSchedule, RestartsShortenTheIntervalAndNeverLengthenIt) {
  const auto compute_interval_s = [](int node_count, int restart_count, Duration job_time) {
    ImageSchedule schedule(create_job(node_count), restart_count);
    schedule.record_save(seconds(2), {}, job_time);
    return convert_to_seconds(schedule.get_interval());
  };
  EXPECT_NEAR(compute_interval_s(256, 0, std::chrono::hours(3)), 450, 0.1);
  EXPECT_NEAR(compute_interval_s(256, 1, std::chrono::hours(3)), 240, 0.1);
  EXPECT_NEAR(compute_interval_s(1, 4, std::chrono::hours(3)), 120, 0.1);
  EXPECT_NEAR(compute_interval_s(256, 1, {}), 120, 0.1);
  EXPECT_NEAR(compute_interval_s(256, 1, std::chrono::days(2)), 450, 0.1);
  EXPECT_EQ(compute_interval_s(256, 100, {}), 60);
}

TEST(ImageSchedule, RetriesDoubleUpToAFixedInterval) {
  JobDescription job = create_job(1);
  job.checkpoint_interval_s = 0.75;
  ImageSchedule schedule(job, 3);
  for (const int delay_ms : {250, 500, 750, 750}) EXPECT_EQ(schedule.take_retry_delay(), milliseconds(delay_ms));
  schedule.record_save(seconds(100), seconds(100), seconds(300));
  EXPECT_EQ(schedule.get_interval(), milliseconds(750));
  EXPECT_EQ(schedule.take_retry_delay(), milliseconds(250));
}

TEST(HostNotice, NamesTheHostThatLacksAnInstructionSet) {
  const HostNotice newer{"newer", read_host_fingerprint()};
  if (newer.fingerprint.instruction_sets == 0) GTEST_SKIP() << "this host has no images";
  HostNotice older{"older", newer.fingerprint};
  EXPECT_EQ(compare_hosts(newer, older), std::nullopt);
  older.fingerprint.instruction_sets &= older.fingerprint.instruction_sets - 1;
  for (const auto& warning : {compare_hosts(newer, older), compare_hosts(older, newer)})
    EXPECT_THAT(warning.value_or(""), testing::HasSubstr("host older cannot restore the images of host newer"));
}

TEST(SegmentImage, KeepsUnreadPacketsAndLeavesOutFreeBlocks) {
  const NodeSegment segment = NodeSegment::create({Placement({2})});
  Port sender(segment, 0);
  Port receiver(segment, 1);
  const auto send_packet = [](Port& port, int value) {
    ASSERT_TRUE(port.try_send(1, {.kind = PacketKind::kEager}, kMaxPayloadSize,
                              [=](MutableByteView payload) { std::ranges::fill(payload, std::byte(value)); }));
  };
  for (int index = 0; index < kBlockCount; ++index) send_packet(sender, 0xff);
  while (receiver.poll([](Packet&) {})) continue;
  send_packet(sender, 1);
  FileDescriptor file = create_memory_file("image", 0);
  const std::uint64_t byte_count = copy_segment(segment, file);
  const storage::FilePart image{storage::adopt_file(std::move(file), "image"), 0, byte_count};
  EXPECT_LT(image.byte_count, 3 * kMaxPayloadSize);

  const NodeSegment restored = restore_segment(storage::CompositeFile("segment", {image}));
  Port new_sender(restored, 0);
  Port new_receiver(restored, 1);
  new_sender.restore_state(sender.save_state());
  new_receiver.restore_state(receiver.save_state());
  send_packet(new_sender, 2);
  std::vector<int> values;
  new_receiver.poll([&](Packet& packet) { values.push_back(static_cast<int>(packet.payload.back())); });
  EXPECT_THAT(values, testing::ElementsAre(1, 2));
}

TEST(ImageShard, AlignsItsSectionsAndRejectsAnotherRankOrSize) {
  using storage::ImageSection;
  const auto shard =
      storage::compose_image_shard(7, "build",
                                   {{ImageSection::kProcess, storage::create_memory_part(Bytes(5000, std::byte{1}))},
                                    {ImageSection::kSegment, storage::create_memory_part(Bytes(10, std::byte{2}))}});
  const storage::ImageManifest manifest = storage::read_image_manifest(*shard, 7);
  EXPECT_EQ(manifest.locate_section(ImageSection::kProcess), (storage::FileRange{4096, 5000}));
  EXPECT_EQ(manifest.locate_section(ImageSection::kSegment), (storage::FileRange{12288, 10}));
  std::array<std::byte, 2> bytes{};
  shard->read_bytes(12287, bytes);
  EXPECT_THAT(bytes, testing::ElementsAre(std::byte{0}, std::byte{2}));
  EXPECT_THAT([&] { storage::read_image_manifest(*shard, 8); }, throws_error(ErrorClass::kIo, "belongs to rank 7"));
  const storage::CompositeFile truncated("shard", {{shard, 0, shard->get_byte_count() - 1}});
  EXPECT_THAT([&] { storage::read_image_manifest(truncated, 7); }, throws_error(ErrorClass::kIo, "instead of 12298"));
}

}  // namespace
}  // namespace libra
