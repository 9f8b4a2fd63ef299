#include <array>
#include <chrono>
#include <filesystem>
#include <span>
#include <thread>
#include <utility>

#include "mpi/file/fixture.h"

namespace libra::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using AccessTest = FileTest;

// Makes no MPI call. Returns false after a minute.
bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

TEST_F(AccessTest, CollectiveAccessSpansManyMessagesAndWindows) {
  constexpr int kCount = 300'000;
  open_file();
  set_cyclic_view(MPI_INT);
  const std::vector<int> values = create_sequence(kCount, rank_, size_);
  MPI_File_write_all(file_, values.data(), kCount, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_TRUE(read_elements<int>() == create_sequence(kCount * size_));
  std::vector<int> result(kCount + 5);
  MPI_Status status;
  MPI_File_read_at_all(file_, 0, result.data(), kCount + 5, MPI_INT, &status);
  EXPECT_EQ(get_count(status, MPI_INT), kCount);
  result.resize(kCount);
  EXPECT_TRUE(result == values);
}

// The even ranks' data takes several batches of slabs. With windows that are longer than a slab, the rest of it travels
// as messages.
TEST_F(AccessTest, CollectiveWriteExceedsTheSharedMemory) {
  constexpr int kBlockLength = 100;
  const int count = rank_ % 2 == 0 ? 1'500'000 : 1'000;
  open_file();
  MPI_Datatype block = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(kBlockLength, MPI_INT, &block);
  set_cyclic_view(keep_type(block));
  for (const int window_size : {1 << 18, 1 << 25}) {
    MPI_File_set_size(file_, 0);
    set_hints({{"cb_buffer_size", std::to_string(window_size)}});
    const std::vector<int> values = create_sequence(count, rank_ + window_size, size_);
    MPI_File_write_at_all(file_, 0, values.data(), count, MPI_INT, MPI_STATUS_IGNORE);
    std::vector<int> result(count);
    MPI_File_read_at(file_, 0, result.data(), count, MPI_INT, MPI_STATUS_IGNORE);
    EXPECT_TRUE(result == values) << "cb_buffer_size = " << window_size;
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

// The ranks start the writes in different orders, so their slabs serve different files.
TEST_F(AccessTest, CollectiveWritesOfTwoFilesOverlapInTime) {
  constexpr int kCount = 200'000;
  open_file();
  set_cyclic_view(MPI_INT);
  const MPI_File first_file = std::exchange(file_, MPI_FILE_NULL);
  const std::string first_path = std::exchange(path_, path_ + ".second");
  open_file();
  set_cyclic_view(MPI_INT);
  std::array files{first_file, file_};
  for (int round = 0; round < 3; ++round) {
    const std::array values{create_sequence(kCount, rank_ + round, size_),
                            create_sequence(kCount, -rank_ - round, -size_)};
    std::array<MPI_Request, 2> requests{};
    for (const int index : {(rank_ + round) % 2, (rank_ + round + 1) % 2})
      MPI_File_iwrite_at_all(files[index], 0, values[index].data(), kCount, MPI_INT, &requests[index]);
    MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
  }
  MPI_File_close(files.data());
  EXPECT_TRUE(read_elements<int>() == create_sequence(kCount * size_, -2, -1));
  path_ = first_path;
  EXPECT_TRUE(read_elements<int>() == create_sequence(kCount * size_, 2));
}

TEST_F(AccessTest, CollectiveAccessSkipsTheGapsOfASparseFile) {
  constexpr MPI_Aint kStride = MPI_Aint{40} << 30;
  open_file(MPI_MODE_CREATE | MPI_MODE_RDWR, {{"romio_cb_write", "enable"}, {"romio_cb_read", "enable"}});
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_hvector(3, 1, kStride, MPI_INT, &type);
  MPI_File_set_view(file_, rank_ * MPI_Offset{4}, MPI_INT, keep_type(type), "native", MPI_INFO_NULL);
  MPI_File_write_at_all(file_, 0, create_sequence(3, rank_, 100).data(), 3, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(std::filesystem::file_size(path_), 2 * kStride + 4 * size_);
  std::vector<int> result(3);
  MPI_File_read_at_all(file_, 0, result.data(), 3, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(result, create_sequence(3, rank_, 100));
}

TEST_F(AccessTest, ViewWithATrillionBlocksIsNotFlattened) {
  open_file();
  MPI_Datatype row = MPI_DATATYPE_NULL;
  MPI_Datatype plane = MPI_DATATYPE_NULL;
  MPI_Type_vector(1'000'000, 1, size_ + 1, MPI_INT, &row);
  MPI_Type_vector(1'000'000, 1, 2, keep_type(row), &plane);
  MPI_File_set_view(file_, rank_ * MPI_Offset{4}, MPI_INT, keep_type(plane), "native", MPI_INFO_NULL);
  MPI_File_write_all(file_, create_sequence(100, rank_ + 1, 0).data(), 100, MPI_INT, MPI_STATUS_IGNORE);
  EXPECT_EQ(read_elements<int>().at(99 * (size_ + 1) + rank_), rank_ + 1);
  MPI_Offset offset = 0;
  MPI_File_get_byte_offset(file_, 500'000'000'007, &offset);
  const MPI_Offset row_extent = MPI_Offset{999'999} * (size_ + 1) + 1;
  EXPECT_EQ(offset, 4 * (rank_ + 1'000'000 * row_extent + 7 * (size_ + 1)));
}

TEST_F(AccessTest, ReadViewMayRepeatAndReorderBytes) {
  write_contents("abcdef");
  open_file(MPI_MODE_RDONLY, {{"romio_cb_read", "enable"}});
  const int displacements[] = {2, 2, 0, 3};
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(4, 2, displacements, MPI_CHAR, &type);
  MPI_File_set_view(file_, 0, MPI_CHAR, keep_type(type), "native", MPI_INFO_NULL);
  std::string text(8, '?');
  MPI_File_read_all(file_, text.data(), 8, MPI_CHAR, MPI_STATUS_IGNORE);
  EXPECT_EQ(text, "cdcdabde");
}

TEST_F(AccessTest, BufferMayHaveAbsoluteAddresses) {
  open_file();
  const int values[] = {rank_, -1, rank_ + 100};
  MPI_Aint addresses[2];
  MPI_Get_address(&values[0], &addresses[0]);
  MPI_Get_address(&values[2], &addresses[1]);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_hindexed_block(2, 1, addresses, MPI_INT, &type);
  MPI_File_write_at_all_c(file_, rank_ * MPI_Offset{8}, MPI_BOTTOM, 1, keep_type(type), MPI_STATUS_IGNORE);
  const std::vector<int> contents = read_elements<int>();
  EXPECT_THAT(std::span(contents).subspan(2 * rank_, 2), ElementsAre(rank_, rank_ + 100));
}

TEST_F(AccessTest, NonblockingAccessesOfOneFileMayOverlapInTime) {
  constexpr int kPartCount = 12;
  constexpr int kPartSize = 20'000;
  open_file();
  set_cyclic_view(MPI_INT);
  const std::vector<int> values = create_sequence(kPartCount * kPartSize, rank_, size_);
  std::vector<MPI_Request> requests(kPartCount);
  for (int index = 0; index < kPartCount; ++index) {
    const auto start = index % 4 == 3 ? MPI_File_iwrite : MPI_File_iwrite_all;
    start(file_, &values[index * kPartSize], kPartSize, MPI_INT, &requests[index]);
  }
  MPI_File_write_all(file_, nullptr, 0, MPI_INT, MPI_STATUS_IGNORE);
  for (int index = kPartCount - 1; index >= 0; --index) MPI_Wait(&requests[index], MPI_STATUS_IGNORE);
  EXPECT_TRUE(read_elements<int>() == create_sequence(kPartCount * kPartSize * size_));
}

TEST_F(AccessTest, CloseCompletesAFreedRequest) {
  constexpr int kCount = 100'000;
  open_file();
  set_cyclic_view(MPI_INT);
  const std::vector<int> values = create_sequence(kCount, rank_, size_);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iwrite_all(file_, values.data(), kCount, MPI_INT, &request);
  MPI_Request_free(&request);
  MPI_File_close(&file_);
  EXPECT_TRUE(read_elements<int>() == create_sequence(kCount * size_));
}

TEST_F(AccessTest, IndependentWriteProceedsWithoutCalls) {
  path_ += std::to_string(rank_);
  MPI_File_open(MPI_COMM_SELF, path_.c_str(), MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file_);
  const std::vector<char> data(20 << 20, 'a');
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iwrite(file_, data.data(), static_cast<int>(data.size()), MPI_CHAR, &request);
  EXPECT_TRUE(wait_until([&] { return std::filesystem::file_size(path_) == data.size(); }));
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

TEST_F(AccessTest, CollectiveWriteProceedsWithoutCalls) {
  constexpr int kCount = 400'000;
  open_file(MPI_MODE_CREATE | MPI_MODE_WRONLY, {{"cb_nodes", "1"}});
  set_cyclic_view(MPI_INT);
  const std::vector<int> values = create_sequence(kCount, rank_, size_);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_iwrite_all(file_, values.data(), kCount, MPI_INT, &request);
  EXPECT_TRUE(wait_until([&] { return std::filesystem::file_size(path_) == sizeof(int) * kCount * size_; }));
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_TRUE(read_elements<int>() == create_sequence(kCount * size_));
}

TEST_F(AccessTest, SharedPointerAdvancesWhileRankZeroMakesNoCall) {
  open_file();
  if (rank_ == 0) {
    EXPECT_TRUE(wait_until([&] { return std::filesystem::file_size(path_) == sizeof(int) * (size_ - 1); }));
  }
  MPI_File_write_shared(file_, &rank_, 1, MPI_INT, MPI_STATUS_IGNORE);
  const std::vector<int> contents = read_elements<int>();
  EXPECT_THAT(contents, testing::UnorderedElementsAreArray(create_sequence(size_)));
  EXPECT_EQ(contents.back(), 0);
}

TEST_F(AccessTest, AtomicAccessesDoNotInterleave) {
  constexpr int kCount = 500;
  open_file();
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector(kCount, 1, 2, MPI_INT, &type);
  MPI_File_set_view(file_, 0, MPI_INT, keep_type(type), "native", MPI_INFO_NULL);
  set_hints({{"romio_ds_read", "disable"}});
  MPI_File_set_atomicity(file_, 1);
  int is_atomic = 0;
  MPI_File_get_atomicity(file_, &is_atomic);
  EXPECT_EQ(is_atomic, 1);
  for (int round = 0; round < 20; ++round) {
    std::vector<int> values(kCount, round * size_ + rank_);
    (round % 2 == 0 ? MPI_File_write_at : MPI_File_write_at_all)(file_, 0, values.data(), kCount, MPI_INT,
                                                                 MPI_STATUS_IGNORE);
    MPI_File_read_at(file_, 0, values.data(), kCount, MPI_INT, MPI_STATUS_IGNORE);
    EXPECT_THAT(values, Each(values[0]));
  }
}

TEST_F(AccessTest, ThreadsShareAFile) {
  int level = MPI_THREAD_SINGLE;
  MPI_Query_thread(&level);
  if (level != MPI_THREAD_MULTIPLE) GTEST_SKIP() << "needs MPI_THREAD_MULTIPLE";
  constexpr int kThreadCount = 3;
  constexpr int kWriteCount = 50;
  open_file();
  std::vector<std::thread> threads;
  threads.reserve(kThreadCount);
  for (int thread_index = 0; thread_index < kThreadCount; ++thread_index) {
    threads.emplace_back([this, first = (rank_ * kThreadCount + thread_index) * kWriteCount] {
      for (const int value : create_sequence(kWriteCount, first)) {
        MPI_File_write_shared(file_, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  std::vector<int> contents = read_elements<int>();
  std::ranges::sort(contents);
  EXPECT_EQ(contents, create_sequence(size_ * kThreadCount * kWriteCount));
}

}  // namespace
}  // namespace libra::test
