#include <chrono>
#include <thread>

#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

// Long enough for a waiting thread to go to sleep.
constexpr std::chrono::milliseconds kSleepDelay(20);

void run_threads(int thread_count, const std::function<void(int)>& function) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) threads.emplace_back(function, index);
}

TEST(ThreadsTest, ReportsTheLevelAndTheMainThread) {
  int value = 0;
  MPI_Query_thread(&value);
  EXPECT_EQ(value, MPI_THREAD_MULTIPLE);
  MPI_Is_thread_main(&value);
  EXPECT_EQ(value, 1);
  run_threads(1, [&](int) { MPI_Is_thread_main(&value); });
  EXPECT_EQ(value, 0);
}

TEST(ThreadsTest, BlockedThreadsDoNotStopTheOthers) {
  run_threads(6, [](int index) {
    for (int iteration = 0; iteration < 200; ++iteration) {
      RingMessage message(index / 2, iteration % 50 == 0 ? kLargeCount : iteration);
      if (index % 2 == 0) {
        message.send_with(MPI_Ssend);
      } else {
        message.receive();
        EXPECT_TRUE(message.has_expected_output());
      }
    }
  });
}

TEST(ThreadsTest, SleepingReceiversWakeInAnyOrder) {
  run_threads(5, [](int index) {
    if (index > 0) {
      RingMessage message(index);
      message.receive();
      EXPECT_TRUE(message.has_expected_output());
      return;
    }
    for (const int tag : {3, 1, 4, 2}) {
      std::this_thread::sleep_for(kSleepDelay);
      RingMessage(tag).send_with(MPI_Ssend);
    }
  });
}

TEST(ThreadsTest, AnotherThreadCompletesAGeneralizedRequest) {
  MPI_Request request;
  MPI_Grequest_start(nullptr, nullptr, nullptr, nullptr, &request);
  const std::jthread completer([request] {
    std::this_thread::sleep_for(kSleepDelay);
    MPI_Grequest_complete(request);
  });
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  EXPECT_EQ(request, MPI_REQUEST_NULL);
}

TEST(ThreadsTest, MatchedProbesGiveEachMessageToOneThread) {
  constexpr int kThreadCount = 4;
  constexpr int kMessageCount = 200;
  std::vector<int> receive_counts(kMessageCount);
  run_threads(kThreadCount, [&](int thread_index) {
    for (int index = thread_index; index < kMessageCount; index += kThreadCount) {
      MPI_Send(&index, 1, MPI_INT, get_next_rank(), 0, MPI_COMM_WORLD);
      MPI_Message message;
      MPI_Mprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
      int value = -1;
      MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
      ++receive_counts.at(value);
    }
  });
  EXPECT_THAT(receive_counts, testing::Each(1));
}

TEST(ThreadsTest, CollectivesRunConcurrentlyOnDifferentCommunicators) {
  std::vector<MPI_Comm> parents(3);
  for (MPI_Comm& parent : parents) MPI_Comm_dup(MPI_COMM_WORLD, &parent);
  run_threads(3, [&](int index) {
    for (int iteration = 0; iteration < 30; ++iteration) {
      MPI_Comm child;
      MPI_Comm_dup(parents[index], &child);
      int sum = index + iteration;
      MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, child);
      EXPECT_EQ(sum, (index + iteration) * get_size());
      MPI_Comm_free(&child);
    }
    MPI_Comm_free(&parents[index]);
  });
}

}  // namespace
}  // namespace libra::test
