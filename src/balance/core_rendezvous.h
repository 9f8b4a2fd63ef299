// Runs an action while two threads of this process occupy two given cores.
//
// Whatever ran on those cores is then preempted. The kernel moves such a thread at once, neither core becomes idle, and
// the moved thread cannot see its temporary affinity mask. A core that the hypervisor has descheduled does not arrive,
// so its partner continues with its own work instead of waiting for it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

namespace libra {

class CoreRendezvous {
 public:
  // Returns at once. `action` runs on `first_core`, or not at all if a core is late or gets another request first.
  // Throws std::system_error if the thread for a core cannot start.
  void request_action(int first_core, int second_core, std::function<void()> action);

 private:
  enum class State : std::uint8_t { kRequested, kArrived, kEnded };

  class Worker;

  struct Meeting {
    Worker* second_worker;
    std::function<void()> action;
    std::atomic<State> state = State::kRequested;
  };

  class Worker {
   public:
    explicit Worker(int core);

    void assign_meeting(std::shared_ptr<Meeting> meeting);
    void stop();

   private:
    void run(const std::stop_token& stop);

    const int core_;
    std::mutex mutex_;
    std::condition_variable condition_;
    std::shared_ptr<Meeting> meeting_;
    std::jthread thread_;
  };

  // Workers refer to each other, so all stop before the first is destroyed.
  struct WorkerMap : std::map<int, Worker> {
    ~WorkerMap();
  };

  static void run_first_side(const std::shared_ptr<Meeting>& meeting);
  static void run_second_side(Meeting& meeting);

  WorkerMap workers_;  // by core
};

}  // namespace libra
