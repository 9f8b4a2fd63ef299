#include "transport/rank_fabric.h"

#include <malloc.h>
#include <pthread.h>

#include <cstdlib>

#include "base/error.h"
#include "fabric/provider_library.h"
#include "fabric/provider_trial.h"
#include "image/suspension.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr Duration kExitLockTimeout = std::chrono::seconds(1);
// A freeze must wait for an endpoint that is being opened, and the freezes of a move follow each other closely. So the
// next endpoint opens only after this many times the duration of the previous opening.
constexpr int kReopeningDelayFactor = 4;
constexpr Duration kMaxReopeningDelay = std::chrono::seconds(10);
// Larger than the gaps between the provider's allocations.
constexpr std::size_t kLastHeapBlockSize = kMiB;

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
    if (Clock::now() < next_open_time_) {
      condition_.wait_until(lock, next_open_time_);
      continue;
    }
    should_open_ = false;
    if (!settings_.provider.empty()) open_endpoint(lock);
  }
}

void RankFabric::open_endpoint(Lock& lock) {
  const fabric::EndpointSettings settings = settings_;
  const bool is_first_time = !has_opened_;
  const TimePoint start_time = Clock::now();
  is_changing_ = true;
  lock.unlock();
  try {
    if (is_first_time && takes_images_ && fabric::is_provider_library_loaded())
      throw_error(ErrorClass::kOther, "the program has loaded libfabric or librdmacm, which prevents images with it");
    // The check can outlast the timeout of a freeze, which closes the endpoint next.
    std::unique_ptr<fabric::Endpoint> endpoint =
        fabric::open_checked_endpoint(settings, [this] { return suspension_count_ > 0; });
    last_heap_block_ = std::make_unique_for_overwrite<std::byte[]>(kLastHeapBlockSize);
    lock.lock();
    has_opened_ = true;
    streams_.attach_endpoint(std::move(endpoint));
  } catch (const std::exception& error) {
    if (!lock) lock.lock();
    on_error_(error.what());
  }
  open_duration_ = Clock::now() - start_time;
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
  if (endpoint) destroy_endpoint(std::move(endpoint));
  lock.lock();
  is_changing_ = false;
  condition_.notify_all();
}

// The provider's freed pools would be saved in the image. malloc_trim releases them unless they are at the end of the
// thread's heap.
void RankFabric::destroy_endpoint(std::unique_ptr<fabric::Endpoint> endpoint) {
  endpoint.reset();
  ::malloc_trim(0);
  last_heap_block_.reset();
}

void RankFabric::resume() {
  const Lock lock(mutex_);
  --suspension_count_;
  next_open_time_ = Clock::now() + std::min(kReopeningDelayFactor * open_duration_, kMaxReopeningDelay);
  condition_.notify_all();
}

// No thread may be in the provider when its destructors run. A signal handler can call exit while its thread has the
// lock, which then keeps the others out.
void RankFabric::handle_exit() {
  if (exiting_fabric == nullptr) return;
  fabric::keep_provider_library_loaded();
  RecursiveMutex& mutex = exiting_fabric->mutex_;
  for (const TimePoint deadline = Clock::now() + kExitLockTimeout; !mutex.is_held() && Clock::now() < deadline;) {
    if (Lock lock(mutex, std::try_to_lock); lock) return exiting_fabric->close_endpoint(std::move(lock));
    std::this_thread::yield();
  }
}

}  // namespace libra
