#include "base/core_set.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <utility>

namespace {

// Runs once, when the next sched_setaffinity has taken effect.
std::function<void()> on_affinity_change;

}  // namespace

extern "C" int sched_setaffinity(pid_t pid, std::size_t size, const cpu_set_t* cores) noexcept {
  const long result = ::syscall(SYS_sched_setaffinity, pid, size, cores);
  if (on_affinity_change) std::exchange(on_affinity_change, nullptr)();
  return static_cast<int>(result);
}

namespace libra {
namespace {

class MoveToCoreTest : public testing::Test {
 protected:
  void SetUp() override {
    if (CPU_COUNT(&allowed_) < 2) GTEST_SKIP() << "needs 2 cores";
  }
  void TearDown() override { ::sched_setaffinity(0, sizeof allowed_, &allowed_); }

  const cpu_set_t allowed_ = read_allowed_cores();
};

TEST_F(MoveToCoreTest, KeepsMaskThatIsSetDuringTheMove) {
  const int core = select_core(allowed_, 0, 0);
  cpu_set_t expected = allowed_;
  CPU_CLR(core, &expected);
  on_affinity_change = [&] { ::sched_setaffinity(0, sizeof expected, &expected); };
  move_to_core(core);
  const cpu_set_t actual = read_allowed_cores();
  EXPECT_TRUE(CPU_EQUAL(&actual, &expected));
}

TEST_F(MoveToCoreTest, SignalHandlerSeesTheProgramsMask) {
  static cpu_set_t handler_cores;
  const auto previous_handler = std::signal(SIGUSR1, [](int) { handler_cores = read_allowed_cores(); });
  on_affinity_change = [] { std::raise(SIGUSR1); };
  move_to_core(select_core(allowed_, 0, 0));
  std::signal(SIGUSR1, previous_handler);
  EXPECT_TRUE(CPU_EQUAL(&handler_cores, &allowed_));
}

}  // namespace
}  // namespace libra
