// The tasks of file calls that advance while the program computes, under the rules of BackgroundProgress. While a
// transfer is pending, a thread polls at least once per millisecond. A service alone gets the usual slow polls.
#pragma once

#include "p2p/engine.h"

namespace libra::io {

enum class BackgroundRole { kTransfer, kService };

// Starts `task` in the engine too. It must advance the tasks that it waits for, and call none of the program's
// callbacks.
void start_background_task(Engine& engine, const Ref<Task>& task, BackgroundRole role);

// Makes the thread poll at once. Any thread may call it.
void wake_background_tasks();

// Waits for the nonblocking transfers of all files.
void complete_background_transfers(Engine& engine);

}  // namespace libra::io
