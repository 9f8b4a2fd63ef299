#pragma once

#include <coroutine>
#include <exception>
#include <utility>

#include "collective/memory_pool.h"

namespace libra {

// A coroutine that runs a collective algorithm or a part of one. It starts when it is awaited, and its exceptions
// reach the awaiting routine. Its reference parameters must outlive it.
class [[nodiscard]] Routine {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct CallerResumption : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) const noexcept { return handle.promise().caller; }
  };

  struct promise_type : PoolAllocated {
    Routine get_return_object() { return Routine(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() const noexcept { return {}; }
    CallerResumption final_suspend() const noexcept { return {}; }
    void return_void() const {}
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr exception;
  };

  Routine(Routine&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Routine() {
    if (handle_) handle_.destroy();
  }

  Handle get_handle() const { return handle_; }
  void rethrow_exception() const {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
  }

  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) const {
    handle_.promise().caller = caller;
    return handle_;
  }
  void await_resume() const { rethrow_exception(); }

 private:
  explicit Routine(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace libra
