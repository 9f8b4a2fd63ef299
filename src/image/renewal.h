// How the library's own resources get through a restore. Its threads, private memory, timers, epoll instances and event
// counters are restored like the program's, and the agent's files as inherited_files.h describes. The rest is here.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>

namespace libra {

// A socket refuses a save unless it has this mark. A restore replaces it with one of the same type that is unbound, or
// whose peer has closed it. Create and mark it under one FreezeHold.
void mark_library_socket(int descriptor);
bool is_library_socket(int descriptor);

// An adoption is the change to the next attempt of a process that stays on its host in a move.
enum class RenewalTrigger : std::uint8_t { kRestore, kAdoption };

// While the object exists, `renew` runs after each restore or adoption, before any thread continues and before epoll
// instances get their watches. A frozen thread may hold any lock, so it must neither allocate nor throw. It returns
// false, with errno set, on a failure. `resource` names what it renews.
class Renewal {
 public:
  Renewal(const char* resource, std::function<bool()> renew, RenewalTrigger trigger = RenewalTrigger::kRestore);
  Renewal(const Renewal&) = delete;
  Renewal& operator=(const Renewal&) = delete;
  ~Renewal();

 private:
  friend const char* run_renewals(RenewalTrigger trigger);

  const char* resource_;
  std::function<bool()> renew_;
  RenewalTrigger trigger_;
  Renewal* next_;
};

// Returns the resource of the first renewal that fails, or null.
const char* run_renewals(RenewalTrigger trigger);

// For a renewal: the id of the thread that had `previous_id` in the image, or 0.
pid_t find_restored_thread_id(pid_t previous_id);

}  // namespace libra
