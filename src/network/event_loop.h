// A level-triggered epoll loop with timers. One thread at a time uses a loop and the objects that are bound to it;
// only post() and stop() are thread-safe. A loop outlives its watches and timers.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace libra {

class EventLoop;
class Timer;

// Calls a handler while a descriptor is ready. Destroy it before closing the descriptor. Any handler, its own
// included, may destroy it.
class Watch {
 public:
  using Handler = std::function<void(std::uint32_t ready_events)>;

  // `events` is a mask of EPOLLIN and EPOLLOUT. EPOLLERR and EPOLLHUP are always reported.
  Watch(EventLoop& loop, int descriptor, std::uint32_t events, Handler handler);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  void set_events(std::uint32_t events);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  int descriptor_;
  std::uint32_t events_;
  std::shared_ptr<Handler> handler_;
};

// A one-shot timer with a resolution of 1 ms. Any handler, its own included, may restart or destroy it.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> handler) : loop_(loop), handler_(std::move(handler)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // These replace the current deadline.
  void start_at(TimePoint deadline);
  void start_after(Duration delay) { start_at(Clock::now() + delay); }
  // Keeps the current deadline if that is earlier.
  void start_no_later_than(TimePoint deadline);
  void cancel();
  bool is_running() const { return entry_.has_value(); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> handler_;
  std::optional<std::multimap<TimePoint, Timer*>::iterator> entry_;
};

class EventLoop {
 public:
  static constexpr Duration kNoTimeout = Duration::max();

  EventLoop();

  // Waits for at most `timeout`, then runs the handlers of ready descriptors, posted tasks and expired timers.
  // Returns whether any ran. With a zero timeout an idle call costs one system call. Handlers' exceptions propagate.
  bool run_once(Duration timeout = kNoTimeout);

  // Runs until stop() has been called, before or during this call.
  void run();
  void stop();

  // Runs `task` on the loop's thread. Tasks run in the order of posting.
  void post(std::function<void()> task);

  // To wait outside the loop: run_once has work when the descriptor is readable, or after the limited timeout.
  int get_descriptor() const { return epoll_.get(); }
  // Returns a duplicate of that descriptor, only to keep its number in use. It is empty if the process has none left.
  FileDescriptor reserve_descriptor() const;
  Duration limit_timeout(Duration timeout) const;

 private:
  friend class Watch;
  friend class Timer;

  int compute_timeout_ms(Duration timeout) const;
  void dispatch_events(std::span<epoll_event> events);
  void run_posted_tasks();
  bool run_expired_timers();

  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::array<epoll_event, 64> event_buffer_{};
  std::span<epoll_event> ready_events_;
  std::multimap<TimePoint, Timer*> timers_;
  std::mutex task_mutex_;
  std::vector<std::function<void()>> tasks_;
  std::atomic<bool> is_stopped_ = false;
  Watch wake_watch_;
};

}  // namespace libra
