// The timers of timer_create. A restored one has the same id, and the time that remained at the save.
#pragma once

#include "image/capture/refusal.h"

namespace libra::image {

void save_posix_timers(Refusal& refusal);
// The process must not have created any timer.
void restore_posix_timers(Refusal& refusal);

}  // namespace libra::image
