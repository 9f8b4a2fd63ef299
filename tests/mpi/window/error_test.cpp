#include <array>

#include "mpi/window/fixture.h"

namespace libra::test {
namespace {

// Where the origin cannot know the size, the error comes from the call that completes the access.
int combine_codes(int access_code, int completion_code) {
  return access_code != MPI_SUCCESS ? access_code : completion_code;
}

TEST_P(WindowTest, AnAccessOutsideTheWindowIsAnErrorAndChangesNothing) {
  constexpr int kCount = 30'000;
  create_window(kCount + rank_);
  const std::vector<long> ones(kCount, 1);
  const bool is_dynamic = GetParam() == MPI_WIN_FLAVOR_DYNAMIC;
  const int index = next_ + 1;
  const std::string displacement = "240000 bytes at target_disp = " + (is_dynamic ? "0x" : std::to_string(index));
  const std::string size = is_dynamic ? "has attached" : "size = " + std::to_string(8 * (kCount + next_));
  const auto put = [&] {
    return MPI_Put(ones.data(), kCount, MPI_LONG, next_, locate(next_, index), kCount, MPI_LONG, window_);
  };
  const auto put_and = [&](const auto& complete) {
    const int code = put();
    return combine_codes(code, complete());
  };
  MPI_Win_lock(MPI_LOCK_SHARED, next_, 0, window_);
  EXPECT_MPI_ERROR(put_and([&] { return MPI_Win_flush(next_, window_); }), MPI_ERR_RMA_RANGE, displacement);
  EXPECT_MPI_ERROR(put_and([&] { return MPI_Win_unlock(next_, window_); }), MPI_ERR_RMA_RANGE, size);
  MPI_Win_fence(0, window_);
  EXPECT_MPI_ERROR(put_and([&] { return MPI_Win_fence(0, window_); }), MPI_ERR_RMA_RANGE, size);
  MPI_Win_post(keep_group({previous_}), 0, window_);
  MPI_Win_start(keep_group({next_}), 0, window_);
  EXPECT_MPI_ERROR(put_and([&] { return MPI_Win_complete(window_); }), MPI_ERR_RMA_RANGE, size);
  MPI_Win_wait(window_);
  EXPECT_THAT(read_elements(), testing::Each(0));
}

TEST_P(WindowTest, AReadOutsideTheWindowFailsItsRequest) {
  create_window(1 + rank_);
  long value = 0;
  MPI_Win_lock_all(0, window_);
  for (const MPI_Aint displacement : {locate(next_, -1), locate(next_, 1 + next_), MPI_Aint{INT64_MAX}}) {
    const auto read = [&] {
      MPI_Request request = MPI_REQUEST_NULL;
      const int code = MPI_Rget(&value, 1, MPI_LONG, next_, displacement, 1, MPI_LONG, window_, &request);
      return combine_codes(code, MPI_Wait(&request, MPI_STATUS_IGNORE));
    };
    EXPECT_MPI_ERROR(read(), MPI_ERR_RMA_RANGE, "8 bytes");
  }
  MPI_Win_unlock_all(window_);
}

TEST_P(WindowTest, CallsOutsideTheirEpochAreErrors) {
  create_window(1);
  long value = 0;
  const auto get = [&] { return MPI_Get(&value, 1, MPI_LONG, next_, locate(next_, 0), 1, MPI_LONG, window_); };
  EXPECT_MPI_ERROR(get(), MPI_ERR_RMA_SYNC, "no access epoch");
  EXPECT_MPI_ERROR(MPI_Win_unlock(0, window_), MPI_ERR_RMA_SYNC, "rank = 0");
  EXPECT_MPI_ERROR(MPI_Win_flush(0, window_), MPI_ERR_RMA_SYNC, "not locked");
  EXPECT_MPI_ERROR(MPI_Win_unlock_all(window_), MPI_ERR_RMA_SYNC, "MPI_Win_lock_all");
  EXPECT_MPI_ERROR(MPI_Win_complete(window_), MPI_ERR_RMA_SYNC, "MPI_Win_start");
  EXPECT_MPI_ERROR(MPI_Win_wait(window_), MPI_ERR_RMA_SYNC, "MPI_Win_post");
  MPI_Win_lock(MPI_LOCK_SHARED, rank_, 0, window_);
  EXPECT_MPI_ERROR(MPI_Win_lock(MPI_LOCK_SHARED, rank_, 0, window_), MPI_ERR_RMA_SYNC, "already locked");
  EXPECT_MPI_ERROR(MPI_Win_fence(0, window_), MPI_ERR_RMA_SYNC, "MPI_Win_lock");
  EXPECT_MPI_ERROR(MPI_Win_free(&window_), MPI_ERR_RMA_SYNC, "MPI_Win_lock");
  MPI_Win_unlock(rank_, window_);
  MPI_Win_fence(0, window_);
  get();
  EXPECT_MPI_ERROR(MPI_Win_lock_all(0, window_), MPI_ERR_RMA_SYNC, "another MPI_Win_fence");
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window_);
  EXPECT_MPI_ERROR(get(), MPI_ERR_RMA_SYNC);
}

TEST_P(WindowTest, InvalidArgumentsAreNamed) {
  create_window(2);
  std::array<long, 2> values{};
  long* const data = values.data();
  const MPI_Aint start = locate(0, 0);
  MPI_Op user_operation = MPI_OP_NULL;
  MPI_Op_create([](void*, void*, int*, MPI_Datatype*) {}, 1, &user_operation);
  EXPECT_MPI_ERROR(MPI_Win_lock(0, 0, 0, window_), MPI_ERR_LOCKTYPE, "lock_type = 0");
  EXPECT_MPI_ERROR(MPI_Win_lock_all(MPI_MODE_NOPUT, window_), MPI_ERR_ASSERT, "assert = 4096");
  MPI_Win_lock_all(0, window_);
  EXPECT_MPI_ERROR(MPI_Put(data, 1, MPI_LONG, size_, start, 1, MPI_LONG, window_), MPI_ERR_RANK, "target_rank");
  EXPECT_MPI_ERROR(MPI_Put(data, 1, MPI_LONG, 0, start, -1, MPI_LONG, window_), MPI_ERR_COUNT, "target_count");
  EXPECT_MPI_ERROR(MPI_Put(data, 1, MPI_LONG, 0, start, 1, MPI_DATATYPE_NULL, window_), MPI_ERR_TYPE,
                   "target_datatype");
  EXPECT_MPI_ERROR(MPI_Put(data, 2, MPI_LONG, 0, start, 1, MPI_LONG, window_), MPI_ERR_TRUNCATE, "16 bytes");
  EXPECT_MPI_ERROR(MPI_Get(data, 1, MPI_LONG, 0, start, 2, MPI_LONG, window_), MPI_ERR_TRUNCATE, "16 bytes");
  EXPECT_MPI_ERROR(MPI_Accumulate(data, 1, MPI_LONG, 0, start, 1, MPI_LONG, user_operation, window_), MPI_ERR_OP);
  EXPECT_MPI_ERROR(MPI_Accumulate(data, 1, MPI_LONG, 0, start, 1, MPI_DOUBLE, MPI_SUM, window_), MPI_ERR_TYPE,
                   "MPI_LONG");
  EXPECT_MPI_ERROR(MPI_Fetch_and_op(data, nullptr, MPI_LONG, 0, start, MPI_SUM, window_), MPI_ERR_BUFFER,
                   "result_addr");
  EXPECT_MPI_ERROR(MPI_Compare_and_swap(data, data, data, MPI_DOUBLE, 0, start, window_), MPI_ERR_TYPE);
  MPI_Win_unlock_all(window_);
  MPI_Op_free(&user_operation);
}

TEST(WindowErrorTest, AFailedConstructionFailsOnAllRanks) {
  void* base = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  const auto allocate = [&](MPI_Aint size, int unit) {
    return MPI_Win_allocate(size, unit, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &window);
  };
  EXPECT_MPI_ERROR(allocate(-1, 1), MPI_ERR_SIZE, "size = -1");
  EXPECT_MPI_ERROR(allocate(8, 0), MPI_ERR_DISP, "disp_unit = 0");
  EXPECT_MPI_ERROR(allocate(get_rank() == get_size() - 1 ? INT64_MAX : 8, 1), MPI_ERR_NO_MEM);
  EXPECT_EQ(window, MPI_WIN_NULL);
  EXPECT_MPI_ERROR(MPI_Win_fence(0, window), MPI_ERR_WIN, "win");
}

TEST(WindowErrorTest, ASharedWindowNeedsOneNode) {
  MPI_Comm node = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  const bool is_one_node = get_size(node) == get_size();
  MPI_Comm_free(&node);
  if (is_one_node) GTEST_SKIP() << "needs several nodes";
  void* base = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  EXPECT_MPI_ERROR(MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &window),
                   MPI_ERR_RMA_SHARED, "MPI_COMM_TYPE_SHARED");
}

}  // namespace
}  // namespace libra::test
