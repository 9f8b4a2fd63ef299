#include <array>
#include <atomic>

#include "mpi/window/fixture.h"

namespace libra::test {
namespace {

using testing::ElementsAre;

TEST_P(WindowTest, GroupEpochsOrderTheAccessesOfARing) {
  create_window(1);
  MPI_Group origins = keep_group({previous_});
  MPI_Group targets = keep_group({next_});
  for (long step = 1; step <= 50; ++step) {
    const int assertion = step % 5 == 0 ? MPI_MODE_NOCHECK : 0;
    elements_[0] = -step;
    MPI_Win_post(origins, assertion, window_);
    if (assertion != 0) MPI_Barrier(communicator_);
    MPI_Win_start(targets, assertion, window_);
    const long increment = 2 * step + rank_;
    long previous_value = 0;
    MPI_Fetch_and_op(&increment, &previous_value, MPI_LONG, next_, locate(next_, 0), MPI_SUM, window_);
    MPI_Win_complete(window_);
    if (step % 2 == 0) MPI_Win_wait(window_);
    for (int is_complete = 0; step % 2 == 1 && is_complete == 0;) MPI_Win_test(window_, &is_complete);
    EXPECT_THAT((std::array{previous_value, elements_[0]}), ElementsAre(-step, step + previous_));
  }
}

// A writer changes two elements in separate steps, so only the lock keeps a reader from seeing them differ.
TEST_P(WindowTest, LocksExcludeWritersAndReaders) {
  constexpr int kStepCount = 60;
  create_window(2);
  for (int step = 0; step < 3 * kStepCount; ++step) {
    const int role = (step + rank_) % 3;
    role == 0 ? MPI_Win_lock_all(0, window_)
              : MPI_Win_lock(role == 1 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 0, 0, window_);
    std::array<long, 2> values{};
    for (int index = 0; index < 2; ++index) {
      MPI_Get(&values[index], 1, MPI_LONG, 0, locate(0, index), 1, MPI_LONG, window_);
      MPI_Win_flush_local(0, window_);
      if (role != 2) continue;
      ++values[index];
      MPI_Put(&values[index], 1, MPI_LONG, 0, locate(0, index), 1, MPI_LONG, window_);
    }
    role == 0 ? MPI_Win_unlock_all(window_) : MPI_Win_unlock(0, window_);
    EXPECT_EQ(values[0], values[1]);
  }
  EXPECT_EQ(read_elements()[1], rank_ == 0 ? kStepCount * size_ : 0);
}

TEST_P(WindowTest, RanksThatPollUnderLocksLetAWriterThrough) {
  create_window(1);
  for (const int lock_type : {MPI_LOCK_SHARED, MPI_LOCK_EXCLUSIVE}) {
    for (long writer = 0, value = 0; writer < size_; ++writer) {
      const long expected = 1000L * lock_type + writer;
      while (value < expected) {
        MPI_Win_lock(rank_ == writer ? MPI_LOCK_EXCLUSIVE : lock_type, 0, 0, window_);
        rank_ == writer ? MPI_Put(&(value = expected), 1, MPI_LONG, 0, locate(0, 0), 1, MPI_LONG, window_)
                        : MPI_Get(&value, 1, MPI_LONG, 0, locate(0, 0), 1, MPI_LONG, window_);
        MPI_Win_unlock(0, window_);
      }
    }
    EXPECT_EQ(read_elements()[0], rank_ == 0 ? 1000 * lock_type + size_ - 1 : 0);
    elements_[0] = 0;
    MPI_Barrier(communicator_);
  }
}

// In a first-come queue, rank 2 would wait behind rank 1, which waits for rank 0, which waits for rank 2.
TEST_P(WindowTest, AWaitingExclusiveLockDoesNotBlockSharedOnes) {
  if (size_ < 3) GTEST_SKIP() << "needs 3 ranks";
  create_window(1);
  if (rank_ == 0) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window_);
  MPI_Barrier(communicator_);
  if (rank_ == 0) MPI_Recv(nullptr, 0, MPI_BYTE, 2, 0, communicator_, MPI_STATUS_IGNORE);
  if (rank_ == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window_);
  if (rank_ == 1) MPI_Accumulate(&size_, 1, MPI_INT, 0, locate(0, 0), 1, MPI_INT, MPI_SUM, window_);
  if (rank_ < 2) MPI_Win_unlock(0, window_);
  for (const double end_s = MPI_Wtime() + 0.1; rank_ == 2 && MPI_Wtime() < end_s;) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window_);
    MPI_Win_unlock(0, window_);
  }
  if (rank_ == 2) MPI_Send(nullptr, 0, MPI_BYTE, 0, 0, communicator_);
  EXPECT_EQ(read_elements()[0], rank_ == 0 ? size_ : 0);
}

TEST_P(WindowTest, AccessCompletesWhileTheTargetMakesNoCall) {
  create_window(1);
  if (rank_ == 0) {
    while (std::atomic_ref(elements_[0]).load() < size_ - 1) ::sched_yield();
  } else {
    const long one = 1;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window_);
    MPI_Accumulate(&one, 1, MPI_LONG, 0, locate(0, 0), 1, MPI_LONG, MPI_SUM, window_);
    MPI_Win_unlock(0, window_);
  }
  EXPECT_EQ(read_elements()[0], rank_ == 0 ? size_ - 1 : 0);
}

// The pattern of XIOS: a ticket lock within MPI_Win_lock_all, whose host polls its own part.
TEST_P(WindowTest, ARankThatPollsItsOwnPartServesTheOthers) {
  constexpr int kStepCount = 20;
  create_window(3);
  const auto add = [this](int index, long increment) {
    long value = 0;
    MPI_Fetch_and_op(&increment, &value, MPI_LONG, 0, locate(0, index), increment != 0 ? MPI_SUM : MPI_NO_OP, window_);
    MPI_Win_flush(0, window_);
    return value;
  };
  MPI_Win_lock_all(0, window_);
  for (int step = 0; step < kStepCount; ++step) {
    const long ticket = add(0, 1);
    while (add(1, 0) != ticket) continue;
    EXPECT_EQ(add(2, 1), ticket);
    add(1, 1);
  }
  MPI_Win_unlock_all(window_);
  EXPECT_EQ(read_elements()[2], rank_ == 0 ? kStepCount * size_ : 0);
}

}  // namespace
}  // namespace libra::test
