#include "agent/checkpoints/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace libra {
namespace {

TEST(WorkerPoolTest, RunsEachTaskOnceAndTheFirstOnTheCaller) {
  WorkerPool pool;
  for (int loop_index = 0; loop_index < 500; ++loop_index) {
    std::vector<int> call_counts(loop_index % 20 + 1);
    std::thread::id first_thread_id;
    pool.run_tasks(static_cast<int>(call_counts.size()), loop_index % 11 + 1, [&](int index) {
      ++call_counts[index];
      if (index == 0) first_thread_id = std::this_thread::get_id();
    });
    EXPECT_EQ(call_counts, std::vector<int>(call_counts.size(), 1));
    EXPECT_EQ(first_thread_id, std::this_thread::get_id());
  }
}

TEST(WorkerPoolTest, ThrowsTheExceptionOfAWorkerOnceAllTasksHaveRun) {
  WorkerPool pool;
  std::latch started_tasks(3);
  std::atomic<int> completed_count = 0;
  const auto task = [&](int index) {
    started_tasks.arrive_and_wait();
    if (index == 2) throw std::runtime_error("task failure");
    ++completed_count;
  };
  EXPECT_THROW(pool.run_tasks(3, 3, task), std::runtime_error);
  EXPECT_EQ(completed_count, 2);
  EXPECT_NO_THROW(pool.run_tasks(3, 3, [](int) {}));
}

}  // namespace
}  // namespace libra
