#pragma once

#include <functional>

#include "p2p/engine.h"

namespace libra {

// Runs I/O in the checkpoint directory under the agent's supervision, so that a disk that stalls, fails or has lost
// its contents stops the attempt as in the agent's own I/O. Any other error of `operation` is thrown.
void run_disk_operation(Engine& engine, const std::function<void()>& operation);

}  // namespace libra
