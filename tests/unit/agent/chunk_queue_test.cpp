#include <gtest/gtest.h>

#include <thread>

#include "agent/moves/sender_lane.h"

namespace libra {
namespace {

constexpr std::uint64_t kFileSize = 64 * kMiB + 5;

ChunkQueue create_queue(bool are_checkpoint_files_optional) {
  std::vector<TransferSource> sources;
  for (const TransferFileKind kind : {TransferFileKind::kCheckpoint, TransferFileKind::kProcess})
    sources.push_back({{kind, kFileSize}});
  return {std::move(sources), are_checkpoint_files_optional};
}

// Adds to `end_offsets`, which is by file index.
void take_chunks(ChunkQueue& queue, int max_count, std::array<std::uint64_t, 2>& end_offsets) {
  for (std::optional<FileRange> chunk; max_count-- > 0 && (chunk = queue.take_chunk());) {
    EXPECT_EQ(chunk->offset, end_offsets.at(chunk->file_index));
    end_offsets.at(chunk->file_index) += chunk->byte_count;
  }
}

TEST(ChunkQueue, OmitsOnlyOptionalFilesOfASlowTransfer) {
  ChunkQueue required = create_queue(false), optional = create_queue(true), finished = create_queue(true);
  std::array<std::uint64_t, 2> required_offsets{}, optional_offsets{}, finished_offsets{};
  take_chunks(required, 4, required_offsets);
  take_chunks(optional, 4, optional_offsets);
  take_chunks(finished, 500, finished_offsets);
  std::this_thread::sleep_for(std::chrono::seconds(3));
  take_chunks(required, 1000, required_offsets);
  take_chunks(optional, 1000, optional_offsets);
  take_chunks(finished, 1000, finished_offsets);
  EXPECT_EQ(required_offsets, (std::array{kFileSize, kFileSize}));
  EXPECT_EQ(optional_offsets, (std::array<std::uint64_t, 2>{512 * kKiB, kFileSize}));
  EXPECT_EQ(finished_offsets, required_offsets);
  EXPECT_TRUE(optional.has_omitted_files());
  EXPECT_FALSE(required.has_omitted_files() || finished.has_omitted_files());
}

}  // namespace
}  // namespace libra
