#include <dlfcn.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <ctime>
#include <functional>
#include <future>
#include <shared_mutex>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "unit/image/subject/scenario.h"

namespace {

using libra::Clock;
using namespace std::chrono_literals;

constexpr int kWaitMs = 30;
constexpr std::chrono::milliseconds kWait(kWaitMs);
constexpr timespec kWaitTime{0, kWaitMs * 1'000'000};

timespec compute_deadline(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  const long count_ns = time.tv_nsec + kWaitTime.tv_nsec;
  return {time.tv_sec + count_ns / 1'000'000'000, count_ns % 1'000'000'000};
}

// Python waits this way for its interpreter lock. The lookup stands for a library that is loaded after the service
// starts.
bool wait_for_monotonic_condition() {
  static const auto wait =
      reinterpret_cast<decltype(&::pthread_cond_timedwait)>(::dlsym(RTLD_DEFAULT, "pthread_cond_timedwait"));
  pthread_condattr_t attributes{};
  ::pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
  pthread_cond_t condition{};
  ::pthread_cond_init(&condition, &attributes);
  std::mutex mutex;
  const std::lock_guard lock(mutex);
  const timespec deadline = compute_deadline(CLOCK_MONOTONIC);
  return wait(&condition, mutex.native_handle(), &deadline) == ETIMEDOUT;
}

template <typename Mutex>
std::shared_ptr<Mutex> create_locked_mutex() {
  auto mutex = std::make_shared<Mutex>();
  mutex->lock();
  return mutex;
}

struct CpuTimes {
  long usage_us;
  clock_t tick_count;
};

CpuTimes read_cpu_times() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  timeradd(&usage.ru_utime, &usage.ru_stime, &usage.ru_utime);
  tms times{};
  ::times(&times);
  return {1'000'000 * usage.ru_utime.tv_sec + usage.ru_utime.tv_usec, times.tms_utime + times.tms_stime};
}

// Each waits for kWait, and returns whether it ended without an error.
std::vector<std::function<bool()>> list_waits() {
  return {[] { return ::usleep(1000 * kWaitMs) == 0; },
          [] {
            timespec rest = kWaitTime;
            return ::nanosleep(&rest, &rest) == 0;
          },
          [] {
            const timespec deadline = compute_deadline(CLOCK_MONOTONIC);
            return ::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, nullptr) == 0;
          },
          [] { return ::poll(nullptr, 0, kWaitMs) == 0; },
          [] { return ::ppoll(nullptr, 0, &kWaitTime, nullptr) == 0; },
          [] {
            timeval timeout{0, 1000L * kWaitMs};
            return ::select(0, nullptr, nullptr, nullptr, &timeout) == 0;
          },
          [epoll = ::epoll_create1(0)] {
            epoll_event event{};
            return ::epoll_wait(epoll, &event, 1, kWaitMs) == 0;
          },
          [] {
            sem_t semaphore{};
            ::sem_init(&semaphore, 0, 0);
            const timespec deadline = compute_deadline(CLOCK_REALTIME);
            return ::sem_timedwait(&semaphore, &deadline) < 0 && errno == ETIMEDOUT;
          },
          [] {
            std::promise<void> promise;
            return promise.get_future().wait_for(kWait) == std::future_status::timeout;
          },
          wait_for_monotonic_condition,
          [mutex = create_locked_mutex<std::timed_mutex>()] { return !mutex->try_lock_for(kWait); },
          [mutex = create_locked_mutex<std::shared_timed_mutex>()] { return !mutex->try_lock_shared_for(kWait); },
          [] {
            std::mutex mutex;
            std::unique_lock lock(mutex);
            return !std::condition_variable().wait_for(lock, kWait, [] { return false; });
          }};
}

}  // namespace

SCENARIO(waits) {
  std::vector<std::jthread> threads;
  for (const auto& wait : list_waits()) {
    threads.emplace_back([wait](const std::stop_token& token) {
      for (int remaining_count = 2; remaining_count > 0; remaining_count -= token.stop_requested()) {
        const Clock::time_point start = Clock::now();
        REQUIRE(wait() && Clock::now() - start >= kWait);
      }
    });
  }
  wait_for_test();
}

// The sleep ends although the test freezes the process more often.
SCENARIO(long_sleep) {
  wait_for_test();
  REQUIRE(::usleep(200'000) == 0);
}

SCENARIO(interrupted_sleep) {
  std::signal(SIGUSR1, [](int) {});
  std::atomic<bool> has_ended = false;
  std::thread sleeper([&] {
    REQUIRE(::sleep(1000) > 900);
    has_ended = true;
  });
  wait_for_test();
  REQUIRE(!has_ended);
  for (; !has_ended; ::usleep(1000)) REQUIRE(::pthread_kill(sleeper.native_handle(), SIGUSR1) == 0);
  sleeper.join();
}

// The reader is in the vDSO for most of its time.
SCENARIO(clocks) {
  const std::jthread reader([](const std::stop_token& token) {
    for (Clock::time_point previous = Clock::now(); !token.stop_requested();) {
      const Clock::time_point now = Clock::now();
      REQUIRE(now >= previous && now - previous < 1h);
      previous = now;
    }
  });
  while (std::clock() < CLOCKS_PER_SEC / 20) {
  }
  const CpuTimes start_times = read_cpu_times();
  const std::time_t start = std::time(nullptr);
  wait_for_test();
  const CpuTimes end_times = read_cpu_times();
  REQUIRE(end_times.usage_us >= start_times.usage_us && end_times.tick_count >= start_times.tick_count);
  timeval now{};
  REQUIRE(std::clock() >= CLOCKS_PER_SEC / 20 && ::gettimeofday(&now, nullptr) == 0);
  REQUIRE(now.tv_sec >= start && std::time(nullptr) - start < 3600);
}
