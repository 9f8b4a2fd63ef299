#include "agent/checkpoints/archive_thread.h"

#include <sys/eventfd.h>

#include <system_error>
#include <thread>

#include "storage/archive_store.h"
#include "storage/directory_owner.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

constexpr int kObservationsPerTimeout = 16;

}  // namespace

struct ArchiveThread::Task {
  Task(std::string archive_directory, storage::ArchiveTask task)
      : directory(std::move(archive_directory)), operation(std::move(task)) {}

  std::string directory;
  storage::ArchiveTask operation;
  FileDescriptor end_event;
  storage::Outcome failure;  // valid once has_ended is set
  std::atomic<bool> has_ended = false;
  std::atomic<bool> has_progressed = false;
  std::atomic<bool> is_cancelled = false;

  void run() {
    storage::PosixDisk disk([this] { has_progressed = true; });
    storage::ArchiveStore store(disk, directory, [this] {
      has_progressed = true;
      if (is_cancelled) throw_error(ErrorClass::kIo, "the operation on {} is cancelled", directory);
    });
    failure = storage::capture_failure([&] {
      const storage::ArchiveTask task = std::exchange(operation, nullptr);
      storage::check_directory_owner(directory, storage::kArchiveName);
      task(store);
    });
    has_ended = true;
    ::eventfd_write(end_event.get(), 1);
  }
};

void ArchiveThread::run_task(const std::string& directory, storage::ArchiveTask task,
                             std::function<void(storage::Outcome)> handler) {
  requests_.push_back({std::make_shared<Task>(directory, std::move(task)), std::move(handler)});
  if (!timer_) {
    const Duration interval =
        timeout_ > Duration::zero() ? timeout_ / kObservationsPerTimeout : std::chrono::seconds(1);
    timer_.emplace(loop_, interval, std::bind_front(&ArchiveThread::observe_task, this));
  }
  start_next_task();
}

void ArchiveThread::cancel_tasks() {
  requests_.clear();
  if (running_task_) running_task_->is_cancelled = true;
}

// The thread inherits the blocked signals of the storage thread.
void ArchiveThread::start_next_task() {
  if (running_task_ || requests_.empty()) return;
  stall_duration_ = {};
  task_start_time_ = Clock::now();
  running_task_ = requests_.front().task;
  try {
    running_task_->end_event = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
    if (!running_task_->end_event) throw std::system_error(errno, std::generic_category());
    end_watch_.emplace(loop_, running_task_->end_event.get(), EPOLLIN, [this](std::uint32_t) { handle_task_end(); });
    std::thread(&Task::run, running_task_).detach();
  } catch (const std::runtime_error& error) {
    running_task_->failure = {ErrorClass::kIo, format_text("cannot start a thread: {}", error.what())};
    running_task_->has_ended = true;
  }
}

void ArchiveThread::handle_task_end() {
  if (!running_task_->has_ended) return;
  record_task_duration();
  end_watch_.reset();
  const std::shared_ptr<Task> task = std::exchange(running_task_, nullptr);
  if (!task->is_cancelled) finish_request(task->failure);
  start_next_task();
}

// Requests that wait behind a stalled task fail too.
void ArchiveThread::observe_task(Duration observed_time) {
  if (!running_task_) return;
  if (running_task_->has_ended) return handle_task_end();
  record_task_duration();
  stall_duration_ = running_task_->has_progressed.exchange(false) ? Duration::zero() : stall_duration_ + observed_time;
  if (requests_.empty() || timeout_ == Duration::zero() || stall_duration_ < timeout_) return;
  running_task_->is_cancelled = true;
  finish_request(
      storage::Failure{ErrorClass::kIo, format_text("{} has stalled for --storage-timeout of {:g} s",
                                                    running_task_->directory, convert_to_seconds(timeout_))});
}

void ArchiveThread::record_task_duration() {
  if (!running_task_->is_cancelled)
    longest_task_duration_ = std::max(get_longest_task_duration(), Clock::now() - task_start_time_);
}

void ArchiveThread::finish_request(storage::Outcome failure) {
  const auto handler = std::move(requests_.front().handler);
  requests_.pop_front();
  handler(std::move(failure));
}

}  // namespace libra
