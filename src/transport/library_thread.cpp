#include "transport/library_thread.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/floating_point_scope.h"
#include "base/signal_blocker.h"

namespace libra {
namespace {

struct ThreadList {
  std::mutex mutex;
  std::vector<std::shared_future<pid_t>> ids;  // A thread sets its entry when it first runs.
};

// Never destroyed, since exit handlers may call MPI. A program may fork between loading the library and MPI_Init, and
// the child has none of the threads.
ThreadList& get_thread_list() {
  static ThreadList* list = new ThreadList;
  [[maybe_unused]] static const int status = ::pthread_atfork(nullptr, nullptr, [] { new (list) ThreadList; });
  return *list;
}

}  // namespace

void start_library_thread(std::function<void()> body) {
  const SignalBlocker blocker;
  const FloatingPointScope scope;
  const auto id = std::make_shared<std::promise<pid_t>>();
  const std::shared_future<pid_t> future_id = id->get_future();
  std::thread([id, body = std::move(body)] {
    id->set_value(::gettid());
    body();
  }).detach();
  const std::lock_guard lock(get_thread_list().mutex);
  get_thread_list().ids.push_back(future_id);
}

int get_library_thread_count() {
  const std::lock_guard lock(get_thread_list().mutex);
  return static_cast<int>(get_thread_list().ids.size());
}

bool is_library_thread(pid_t thread_id) {
  const std::lock_guard lock(get_thread_list().mutex);
  return std::ranges::any_of(get_thread_list().ids, [&](const auto& id) { return id.get() == thread_id; });
}

}  // namespace libra
