#include "image/renewal.h"

#include <fcntl.h>

#include <mutex>
#include <utility>

#include "image/freeze_hold.h"

namespace libra {
namespace {

std::mutex list_mutex;
Renewal* first_renewal = nullptr;

}  // namespace

// The mark is the signal for asynchronous input, which is never enabled. Duplicates share it, and it ends with them.
void mark_library_socket(int descriptor) { ::fcntl(descriptor, F_SETSIG, kFreezeSignal); }

bool is_library_socket(int descriptor) { return ::fcntl(descriptor, F_GETSIG) == kFreezeSignal; }

Renewal::Renewal(const char* resource, std::function<bool()> renew, RenewalTrigger trigger)
    : resource_(resource), renew_(std::move(renew)), trigger_(trigger) {
  const std::lock_guard lock(list_mutex);
  const FreezeHold hold;
  next_ = std::exchange(first_renewal, this);
}

Renewal::~Renewal() {
  const std::lock_guard lock(list_mutex);
  Renewal** link = &first_renewal;
  while (*link != this) link = &(*link)->next_;
  *link = next_;
}

const char* run_renewals(RenewalTrigger trigger) {
  for (const Renewal* renewal = first_renewal; renewal != nullptr; renewal = renewal->next_) {
    if (renewal->trigger_ == trigger && !renewal->renew_()) return renewal->resource_;
  }
  return nullptr;
}

}  // namespace libra
