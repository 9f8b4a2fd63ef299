#include "agent/monitoring/mask_repair.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/core_set.h"

namespace libra {
namespace {

class BoundThread {
 public:
  explicit BoundThread(int core)
      : thread_([this] {
          id_promise_.set_value(::gettid());
          exit_future_.wait();
        }),
        id_(id_future_.get()) {
    bind_to_core(id_, core);
  }
  ~BoundThread() { exit_promise_.set_value(); }

  int count_cores() const {
    const cpu_set_t mask = read_allowed_cores(id_);
    return CPU_COUNT(&mask);
  }

 private:
  std::promise<pid_t> id_promise_;
  std::future<pid_t> id_future_ = id_promise_.get_future();
  std::promise<void> exit_promise_;
  std::future<void> exit_future_ = exit_promise_.get_future();
  std::jthread thread_;
  pid_t id_;
};

TEST(MaskRepair, WidensOnlyNewThreadsOnTheCoreOfASlowMove) {
  const cpu_set_t allowed = read_allowed_cores();
  if (CPU_COUNT(&allowed) < 2) GTEST_SKIP() << "needs 2 cores";
  const int core = select_core(allowed, 0, 0);
  MaskRepair repair;
  const BoundThread earlier_thread(core);
  repair.widen_new_tasks(::getpid());
  repair.record_slow_move(core);
  const BoundThread new_thread(core);
  const BoundThread thread_on_other_core(select_core(allowed, 0, 1));
  repair.widen_new_tasks(::getpid());
  EXPECT_EQ(new_thread.count_cores(), CPU_COUNT(&allowed));
  EXPECT_EQ(earlier_thread.count_cores(), 1);
  EXPECT_EQ(thread_on_other_core.count_cores(), 1);
}

}  // namespace
}  // namespace libra
