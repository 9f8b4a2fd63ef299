#include "network/event_loop.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"

namespace libra {

Watch::Watch(EventLoop& loop, int descriptor, std::uint32_t events, Handler handler)
    : loop_(loop), descriptor_(descriptor), events_(events), handler_(std::make_shared<Handler>(std::move(handler))) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  check_system_call(::epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor_, &event), "add a descriptor to epoll");
}

Watch::~Watch() {
  ::epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  for (epoll_event& event : loop_.ready_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void Watch::set_events(std::uint32_t events) {
  if (std::exchange(events_, events) == events) return;
  epoll_event event{.events = events, .data = {.ptr = this}};
  check_system_call(::epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_, &event), "modify epoll events");
}

void Timer::start_at(TimePoint deadline) {
  cancel();
  entry_ = loop_.timers_.emplace(deadline, this);
}

void Timer::start_no_later_than(TimePoint deadline) {
  if (!entry_ || deadline < (*entry_)->first) start_at(deadline);
}

void Timer::cancel() {
  if (entry_) loop_.timers_.erase(*entry_);
  entry_.reset();
}

EventLoop::EventLoop()
    : epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_event_(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      wake_watch_(*this, wake_event_.get(), EPOLLIN, [this](std::uint32_t) { run_posted_tasks(); }) {}

bool EventLoop::run_once(Duration timeout) {
  const int event_count =
      ::epoll_wait(epoll_.get(), event_buffer_.data(), event_buffer_.size(), compute_timeout_ms(timeout));
  if (event_count < 0 && errno != EINTR) throw_system_error("epoll_wait");
  // A stop signal interrupts epoll_wait. Input that arrived meanwhile must be handled before any timeout.
  if (event_count < 0) return run_once(Duration::zero());
  dispatch_events(std::span(event_buffer_).first(event_count));
  return run_expired_timers() || event_count > 0;
}

void EventLoop::run() {
  while (!is_stopped_.exchange(false)) run_once();
}

void EventLoop::stop() {
  is_stopped_ = true;
  ::eventfd_write(wake_event_.get(), 1);
}

void EventLoop::post(std::function<void()> task) {
  const std::lock_guard lock(task_mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) ::eventfd_write(wake_event_.get(), 1);
}

FileDescriptor EventLoop::reserve_descriptor() const {
  return FileDescriptor(::fcntl(epoll_.get(), F_DUPFD_CLOEXEC, 0));
}

Duration EventLoop::limit_timeout(Duration timeout) const {
  if (timers_.empty()) return timeout;
  const TimePoint now = Clock::now();
  return std::min(timeout, std::max(timers_.begin()->first, now) - now);
}

int EventLoop::compute_timeout_ms(Duration timeout) const {
  if (timeout <= Duration::zero()) return 0;
  timeout = limit_timeout(timeout);
  if (timeout == kNoTimeout) return -1;
  return std::chrono::ceil<std::chrono::milliseconds>(std::min<Duration>(timeout, std::chrono::hours(24))).count();
}

void EventLoop::dispatch_events(std::span<epoll_event> events) {
  ready_events_ = events;
  for (const epoll_event& event : events) {
    if (event.data.ptr == nullptr) continue;
    const std::shared_ptr<Watch::Handler> handler = static_cast<Watch*>(event.data.ptr)->handler_;
    (*handler)(event.events);
  }
  ready_events_ = {};
}

void EventLoop::run_posted_tasks() {
  eventfd_t wake_count = 0;
  ::eventfd_read(wake_event_.get(), &wake_count);
  std::vector<std::function<void()>> tasks;
  {
    const std::lock_guard lock(task_mutex_);
    tasks.swap(tasks_);
  }
  for (const auto& task : tasks) task();
}

bool EventLoop::run_expired_timers() {
  if (timers_.empty()) return false;
  const TimePoint now = Clock::now();
  bool has_run = false;
  // The count bounds the loop if a handler restarts its timer with a past deadline.
  for (std::size_t count = timers_.size(); count > 0 && !timers_.empty() && timers_.begin()->first <= now; --count) {
    Timer& timer = *timers_.begin()->second;
    timer.cancel();
    const std::function<void()> handler = timer.handler_;
    handler();
    has_run = true;
  }
  return has_run;
}

}  // namespace libra
