#include "io/io_job.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/capture_error.h"
#include "io/background_tasks.h"
#include "p2p/engine.h"
#include "transport/agent_connection.h"
#include "transport/library_thread.h"

namespace libra::io {

class IoThread {
 public:
  // Returns false if the thread cannot start.
  bool try_submit(Engine& engine, const std::shared_ptr<IoJob>& job) {
    try {
      if (!has_thread_) start_library_thread([this, &engine] { run_jobs(engine.get_agent_connection()); });
      has_thread_ = true;
    } catch (const std::system_error&) {
      return false;
    }
    const std::lock_guard lock(mutex_);
    jobs_.push_back(job);
    condition_.notify_one();
    return true;
  }

 private:
  std::shared_ptr<IoJob> take_job() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return !jobs_.empty(); });
    std::shared_ptr<IoJob> job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  [[noreturn]] void run_jobs(const AgentConnection& connection) {
    ::pthread_setname_np(::pthread_self(), "libra-io");
    for (;;) {
      take_job()->run();
      connection.get_segment().wake_endpoint(connection.get_local_index());
      wake_background_tasks();
    }
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::shared_ptr<IoJob>> jobs_;
  bool has_thread_ = false;
};

std::shared_ptr<const IoJob> IoJob::start(Engine& engine, JobThread thread, std::function<void()> body) {
  static auto* const io_thread = new IoThread;
  const auto job = std::make_shared<IoJob>();
  job->body_ = std::move(body);
  if (thread == JobThread::kCaller || !io_thread->try_submit(engine, job)) job->run();
  return job;
}

void IoJob::run() {
  error_ = capture_error(body_);
  is_done_.store(true);
}

}  // namespace libra::io
