#include "bindings/call_guard.h"

#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

bool is_timed(unsigned flags, Activity activity) {
  return (flags & kTimingFlag) != 0 && activity != Activity::kComputing;
}

}  // namespace

RankMeter& get_rank_meter() { return get_runtime().get_engine().get_agent_connection().get_status().meter; }

void CallGuard::enter_call(unsigned flags, Activity activity) {
  if ((flags & kLockFlag) != 0) get_library_lock().lock();
  if (is_timed(flags, activity)) get_rank_meter().enter_call(activity, Clock::now());
}

void CallGuard::leave_call(unsigned flags, Activity activity) {
  if (is_timed(flags, activity)) get_rank_meter().leave_call(activity, Clock::now());
  if ((flags & kLockFlag) != 0) get_library_lock().unlock();
}

}  // namespace libra::bindings
