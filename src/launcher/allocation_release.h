// With --no-kill, Slurm keeps an allocation that has lost the host of its batch script. Nothing then requeues the job,
// and the remaining nodes idle until the time limit. Under --requeue-on-batch-host-loss the relays do it.
#pragma once

#include <functional>
#include <string>

#include "base/clock.h"

namespace libra {

// Call it when this node's agent has ended with `exit_status` and the launcher is unreachable. `wait` takes that long
// and returns false if the launcher has returned or Slurm is ending the step.
void release_allocation(int slot, int exit_status, const std::string& batch_host,
                        const std::function<bool(Duration)>& wait);

}  // namespace libra
