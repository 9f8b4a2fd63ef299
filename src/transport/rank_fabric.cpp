#include "transport/rank_fabric.h"

#include <pthread.h>

#include <cstdlib>

#include "base/error.h"
#include "fabric/provider_library.h"
#include "image/suspension.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr Duration kExitLockTimeout = std::chrono::seconds(1);

// Null in a forked child, which must leave its parent's endpoint alone.
RankFabric* exiting_fabric = nullptr;

}  // namespace

RankFabric::RankFabric(RecursiveMutex& mutex, EventLoop& loop, fabric::StreamSet::Handlers handlers, bool takes_images)
    : mutex_(mutex),
      on_error_(handlers.on_error),
      takes_images_(takes_images),
      streams_(loop, std::move(handlers)),
      renewal_("the fabric", [this] {
        has_settings_ = false;
        return true;
      }) {}

void RankFabric::start() {
  add_suspension([this] { close_endpoint(Lock(mutex_)); }, [this] { resume(); });
  try {
    start_library_thread([this] { run_thread(); });
  } catch (const std::system_error& error) {
    const Lock lock(mutex_);
    should_open_ = false;
    return on_error_(error.what());
  }
  exiting_fabric = this;
  ::pthread_atfork(nullptr, nullptr, [] { exiting_fabric = nullptr; });
  ::on_exit([](int /*status*/, void* /*argument*/) { handle_exit(); }, nullptr);
}

void RankFabric::handle_settings(const fabric::EndpointSettings& settings) {
  settings_ = settings;
  has_settings_ = true;
  if (settings.provider.empty()) on_error_("");
  condition_.notify_all();
}

void RankFabric::run_thread() {
  ::pthread_setname_np(::pthread_self(), "libra-fabric");
  for (Lock lock(mutex_);;) {
    condition_.wait(lock, [this] { return should_open_ && suspension_count_ == 0 && has_settings_; });
    should_open_ = false;
    if (!settings_.provider.empty()) open_endpoint(lock);
  }
}

void RankFabric::open_endpoint(Lock& lock) {
  const fabric::EndpointSettings settings = settings_;
  const bool is_first_time = !has_opened_;
  is_changing_ = true;
  lock.unlock();
  try {
    if (is_first_time && takes_images_ && fabric::is_provider_library_loaded())
      throw_error(ErrorClass::kOther, "the program has loaded libfabric or librdmacm, which prevents images with it");
    std::unique_ptr<fabric::Endpoint> endpoint = fabric::open_endpoint(settings);
    lock.lock();
    has_opened_ = true;
    streams_.attach_endpoint(std::move(endpoint));
  } catch (const std::exception& error) {
    if (!lock) lock.lock();
    on_error_(error.what());
  }
  is_changing_ = false;
  condition_.notify_all();
}

// The loader's lock comes before the links', as in a constructor that calls MPI.
void RankFabric::close_endpoint(Lock lock) {
  ++suspension_count_;
  condition_.wait(lock, [this] { return !is_changing_; });
  std::unique_ptr<fabric::Endpoint> endpoint = streams_.detach_endpoint();
  should_open_ = is_changing_ = true;
  lock.unlock();
  endpoint.reset();
  lock.lock();
  is_changing_ = false;
  condition_.notify_all();
}

void RankFabric::resume() {
  const Lock lock(mutex_);
  --suspension_count_;
  condition_.notify_all();
}

// No thread may be in the provider when its destructors run. A signal handler can call exit while its thread has the
// lock, which then keeps the others out.
void RankFabric::handle_exit() {
  if (exiting_fabric == nullptr) return;
  RecursiveMutex& mutex = exiting_fabric->mutex_;
  for (const TimePoint deadline = Clock::now() + kExitLockTimeout; !mutex.is_held() && Clock::now() < deadline;) {
    if (Lock lock(mutex, std::try_to_lock); lock) return exiting_fabric->close_endpoint(std::move(lock));
    std::this_thread::yield();
  }
}

}  // namespace libra
