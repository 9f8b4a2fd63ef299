// Moves the packets of a rank whose program stays outside the library while sends are pending.
//
// A call that returns with pending output enables a thread. The thread polls only after no wait or send of the
// program has polled for a whole interval, or at a peer's request (see progress_request.h). It never polls during a
// call, because the library's reference counts and free lists are not atomic. It runs no tasks, and so none of the
// program's callbacks. Calls exclude the thread but not each other: below MPI_THREAD_MULTIPLE, programs call MPI_Abort
// or MPI_Comm_rank from any thread. Polls end when the process begins to exit, since static destructors free the
// buffers.
#pragma once

#include <atomic>
#include <cstdint>

namespace libra {

class AgentConnection;
class Engine;
class ThreadLock;

// Work of a higher layer that advances together with the packets. It calls none of the program's callbacks.
class BackgroundWork {
 public:
  virtual bool has_pending_work() = 0;
  // Returns whether anything progressed.
  virtual bool advance_work() = 0;

 protected:
  ~BackgroundWork() = default;
};

class BackgroundProgress {
 public:
  // Both must be called within a call. `lock` is null below MPI_THREAD_MULTIPLE.
  static void attach_engine(Engine& engine, ThreadLock* lock);
  static void detach_engine();
  // Call it within a call that has added to `work`. There is at most one such object, and it is never destroyed.
  static void attach_work(BackgroundWork& work);
  // Polls once if the thread is enabled and no call is active. Returns whether anything progressed. Any thread of the
  // library may call it.
  static bool try_poll();

  // These surround every call, and may nest. At MPI_THREAD_MULTIPLE, both are outside the ThreadLock.
  static void enter_call() {
    if (caller_.depth++ == 0 && is_enabled()) [[unlikely]] {
      exclude_thread();
    }
  }
  static void leave_call() {
    if (--caller_.depth == 0 && caller_.exit_actions != 0) [[unlikely]] {
      run_exit_actions();
    }
  }

  // Leaves all of the calling thread's calls, if any, and returns their number for `resume_calls`.
  static int suspend_calls() {
    const int depth = caller_.depth;
    if (depth == 0) return 0;
    caller_.depth = 1;
    leave_call();
    return depth;
  }
  static void resume_calls(int depth) {
    if (depth == 0) return;
    enter_call();
    caller_.depth = depth;
  }

  // Makes the end of the current call enable or disable the thread, according to the engine's pending output.
  static void request_update() { caller_.exit_actions |= kUpdateAction; }
  static bool is_enabled() { return (state_.load(std::memory_order_acquire) & kEnabledBit) != 0; }

 private:
  static constexpr std::uint64_t kEnabledBit = 1;
  static constexpr std::uint64_t kPollingBit = 2;
  static constexpr std::uint64_t kActiveCallUnit = 4;
  static constexpr std::uint64_t kUpdateUnit = std::uint64_t{1} << 32;
  static constexpr unsigned kUpdateAction = 1;
  static constexpr unsigned kAdmitAction = 2;

  struct Caller {
    int depth;
    unsigned exit_actions;
  };

  static void block_polls();
  static void unblock_polls();
  static void block_polls_at_own_exit();
  static void block_polls_at_exit();
  static void exclude_thread();
  static void run_exit_actions();
  static void enable_thread();
  [[noreturn]] static void run_thread(const AgentConnection& connection);

  // The two bits, and the number of active calls that found the thread enabled, and a count of the updates
  // that postpone it.
  static inline std::atomic<std::uint64_t> state_{0};
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Caller caller_{};
};

}  // namespace libra
