#include "network/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

namespace libra {
namespace {

using namespace std::chrono_literals;

TEST(EventLoopTest, TimersRunInDeadlineOrderUnlessCancelled) {
  EventLoop loop;
  std::string order;
  Timer first(loop, [&] { order += 'a'; });
  Timer second(loop, [&] { order += 'b'; });
  Timer cancelled(loop, [&] { order += 'c'; });
  const TimePoint now = Clock::now();
  second.start_at(now + 1h);
  second.start_no_later_than(now + 2ms);
  first.start_at(now + 1ms);
  first.start_no_later_than(now + 1h);
  cancelled.start_at(now);
  cancelled.cancel();
  while (second.is_running()) loop.run_once();
  EXPECT_EQ(order, "ab");
  EXPECT_FALSE(loop.run_once(0s));
}

TEST(EventLoopTest, HandlerCanDestroyItsOwnAndOtherReadyWatches) {
  EventLoop loop;
  const std::array descriptors = {FileDescriptor(::eventfd(1, 0)), FileDescriptor(::eventfd(1, 0))};
  std::vector<std::unique_ptr<Watch>> watches;
  watches.reserve(descriptors.size());
  int call_count = 0;
  for (const FileDescriptor& descriptor : descriptors) {
    watches.push_back(std::make_unique<Watch>(loop, descriptor.get(), EPOLLIN, [&](auto) {
      watches.clear();
      ++call_count;
    }));
  }
  EXPECT_TRUE(loop.run_once());
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, TasksFromAnotherThreadRunInOrder) {
  constexpr int kTaskCount = 10'000;
  EventLoop loop;
  int next_index = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < kTaskCount; ++index) loop.post([&, index] { EXPECT_EQ(index, next_index++); });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(next_index, kTaskCount);
}

}  // namespace
}  // namespace libra
