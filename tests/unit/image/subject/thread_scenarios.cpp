#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <csignal>
#include <fstream>
#include <latch>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <thread>
#include <vector>

#include "image/freeze_hold.h"
#include "unit/image/subject/scenario.h"

namespace {

constexpr int kThreadCount = 4;

// Runs `body` on several threads, again and again until the test has finished its saves.
template <typename Body>
void repeat_during_test(Body body) {
  std::array<std::jthread, kThreadCount> threads;
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([=](const std::stop_token& token) {
      while (!token.stop_requested()) body(index);
    });
  }
  wait_for_test();
}

#ifdef __x86_64__
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
double
compute_series(double seed) {
  std::array<double, 32> values{};
  for (int step = 0; step < 100'000; ++step) {
    for (double& value : values) value = value * 0.999 + seed / 3;
  }
  return values[0] + values[31];
}

void initialize_robust_mutex(pthread_mutex_t& mutex) {
  pthread_mutexattr_t attributes{};
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&mutex, &attributes);
}

void pin_to_cpu(int cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  REQUIRE(::pthread_setaffinity_np(::pthread_self(), sizeof cpus, &cpus) == 0);
}

}  // namespace

SCENARIO(computing_threads) {
  repeat_during_test([](int index) {
    const int rounding_mode = index % 2 == 0 ? FE_UPWARD : FE_DOWNWARD;
    static thread_local const bool has_mode = std::fesetround(rounding_mode) == 0;
    static thread_local const double expected = compute_series(index + 1);
    const volatile double seed = index + 1;
    REQUIRE(has_mode && compute_series(seed) == expected && std::fegetround() == rounding_mode);
  });
}

SCENARIO(short_lived_threads) {
  repeat_during_test([](int index) {
    std::vector<int> values;
    std::thread([&] { values.assign(1000, index); }).join();
    REQUIRE(values.back() == index);
  });
}

// A thread under a hold waits for a lock that a frozen thread may have.
SCENARIO(contended_locks) {
  static std::recursive_mutex recursive_mutex;
  static std::shared_mutex shared_mutex;
  static int owner_count = 0;
  repeat_during_test([](int index) {
    std::optional<libra::FreezeHold> hold;
    if (index == 0) hold.emplace();
    const std::lock_guard outer_lock(recursive_mutex), inner_lock(recursive_mutex);
    const std::lock_guard write_lock(shared_mutex);
    REQUIRE(owner_count++ == 0);
    ::sched_yield();
    REQUIRE(--owner_count == 0);
  });
}

SCENARIO(held_locks) {
  static pthread_mutex_t recursive_mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  static pthread_mutex_t checking_mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
  static pthread_rwlock_t write_lock = PTHREAD_RWLOCK_INITIALIZER;
  static pthread_mutex_t robust_mutex;
  initialize_robust_mutex(robust_mutex);
  std::latch locked(3), restored(1);
  const std::jthread robust_thread([&] {
    ::pthread_mutex_lock(&robust_mutex);
    locked.count_down();
    restored.wait();
    REQUIRE(::pthread_mutex_unlock(&robust_mutex) == 0);
  });
  const std::jthread checking_thread([&] {
    ::pthread_mutex_lock(&checking_mutex);
    locked.count_down();
    restored.wait();
    REQUIRE(::pthread_mutex_unlock(&checking_mutex) == 0);
  });
  const std::jthread writer([&] {
    ::pthread_rwlock_wrlock(&write_lock);
    locked.count_down();
    restored.wait();
    ::pthread_rwlock_unlock(&write_lock);
    REQUIRE(::pthread_rwlock_trywrlock(&write_lock) == 0);
  });
  ::pthread_mutex_lock(&recursive_mutex);
  locked.wait();
  wait_for_test();
  restored.count_down();
  REQUIRE(::pthread_mutex_trylock(&recursive_mutex) == 0 && ::pthread_mutex_unlock(&recursive_mutex) == 0);
}

// These calls use the thread id that the C library has cached, the robust list, and the area of restartable sequences.
SCENARIO(thread_identity) {
  static std::atomic<bool> has_signal;
  static pthread_mutex_t robust_mutex;
  initialize_robust_mutex(robust_mutex);
  std::signal(SIGUSR1, [](int) { has_signal = true; });
  cpu_set_t allowed_cpus{};
  ::sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus);
  std::thread thread([&] {
    while (!has_signal) ::usleep(1000);
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
      if (!CPU_ISSET(cpu, &allowed_cpus)) continue;
      pin_to_cpu(cpu);
      REQUIRE(::sched_getcpu() == cpu);
    }
    ::pthread_mutex_lock(&robust_mutex);
  });
  std::thread cancelled_thread([] { ::pause(); });
  ::pthread_setname_np(thread.native_handle(), "worker");
  wait_for_test();
  std::array<char, 16> name{};
  REQUIRE(::pthread_getname_np(thread.native_handle(), name.data(), name.size()) == 0 &&
          name.data() == std::string("worker"));
  REQUIRE(::pthread_kill(thread.native_handle(), SIGUSR1) == 0 &&
          ::pthread_cancel(cancelled_thread.native_handle()) == 0);
  thread.join();
  cancelled_thread.join();
  REQUIRE(::pthread_mutex_lock(&robust_mutex) == EOWNERDEAD);
}

SCENARIO(identity_of_lock_owner) {
  static std::recursive_mutex mutex;
  static std::atomic<int> signal_cpu = -1;
  std::signal(SIGUSR1, [](int) { signal_cpu = ::sched_getcpu(); });
  std::latch locked(1);
  std::thread owner([&] {
    const std::lock_guard lock(mutex);
    locked.count_down();
    for (;;) ::pause();
  });
  locked.wait();
  wait_for_test();
  const int cpu = ::sched_getcpu();
  cpu_set_t expected_cpus{}, cpus{};
  CPU_SET(cpu, &expected_cpus);
  REQUIRE(::pthread_setaffinity_np(owner.native_handle(), sizeof cpus, &expected_cpus) == 0);
  REQUIRE(::pthread_getaffinity_np(owner.native_handle(), sizeof cpus, &cpus) == 0 && CPU_EQUAL(&cpus, &expected_cpus));
  REQUIRE(::pthread_kill(owner.native_handle(), SIGUSR1) == 0);
  while (signal_cpu < 0) ::sched_yield();
  REQUIRE(signal_cpu == cpu && ::pthread_cancel(owner.native_handle()) == 0);
  owner.join();
  REQUIRE(mutex.try_lock());
}

// The test restores it as the first process of a PID namespace, in which it chooses the next id.
SCENARIO(reused_owner_id) {
  static pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  const pid_t owner_id = ::gettid();
  ::pthread_mutex_lock(&mutex);
  wait_for_test();
  REQUIRE(::getpid() == 1);
  std::ofstream("/proc/sys/kernel/ns_last_pid") << owner_id - 1;
  std::thread([&] { REQUIRE(::gettid() == owner_id && ::pthread_mutex_trylock(&mutex) == EBUSY); }).join();
  REQUIRE(::pthread_mutex_unlock(&mutex) == 0);
}

SCENARIO(signals_and_timers) {
  static std::array<char, 1 << 16> alternate_stack;
  static std::atomic<int> timer_value, stack_signal_count;
  const stack_t stack{alternate_stack.data(), 0, alternate_stack.size()};
  ::sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  action.sa_sigaction = [](int, siginfo_t* information, void*) {
    const auto* frame = static_cast<const char*>(__builtin_frame_address(0));
    stack_signal_count += frame > alternate_stack.begin() && frame < alternate_stack.end();
    if (information->si_code == SI_TIMER) timer_value = information->si_value.sival_int;
  };
  ::sigaction(SIGURG, &action, nullptr);
  ::sigaction(SIGRTMIN, &action, nullptr);
  sigset_t blocked{};
  ::sigaddset(&blocked, SIGURG);
  ::sigprocmask(SIG_BLOCK, &blocked, nullptr);
  ::raise(SIGURG);
  sigevent event{{.sival_int = 42}, SIGRTMIN, SIGEV_SIGNAL};
  timer_t deleted_timer{}, timer{};
  ::timer_create(CLOCK_MONOTONIC, &event, &deleted_timer);
  ::timer_create(CLOCK_MONOTONIC, &event, &timer);
  ::timer_delete(deleted_timer);
  itimerspec setting{.it_value = {1000}};
  ::timer_settime(timer, 0, &setting, nullptr);
  ::alarm(1000);
  wait_for_test();
  REQUIRE(::alarm(0) > 900 && ::timer_gettime(timer, &setting) == 0 && setting.it_value.tv_sec > 900);
  REQUIRE(stack_signal_count == 0);
  ::sigprocmask(SIG_UNBLOCK, &blocked, nullptr);
  REQUIRE(stack_signal_count == 1);
  setting.it_value = {0, 1};
  ::timer_settime(timer, 0, &setting, nullptr);
  while (timer_value != 42) ::sched_yield();
}

SCENARIO(timer_thread) {
  static std::atomic<bool> has_expired;
  sigevent event{.sigev_notify = SIGEV_THREAD};
  event.sigev_notify_function = [](sigval) { has_expired = true; };
  timer_t timer{};
  const itimerspec setting{.it_value = {0, 1}};
  REQUIRE(::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && ::timer_settime(timer, 0, &setting, nullptr) == 0);
  while (!has_expired) ::sched_yield();
  wait_for_test();
}
