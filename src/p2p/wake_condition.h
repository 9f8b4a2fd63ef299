#pragma once

#include <algorithm>

#include "p2p/wait_observer.h"

namespace libra {

// What must happen before it is worth waking a rank. Packets other than those of eager messages always wake it.
struct WakeCondition {
  // Neither the call nor a task can continue with fewer eager messages.
  int message_count = 1;
  // A send may need to move to the send buffer after a delay.
  bool has_pending_send = true;
};

inline WakeCondition compute_wake_condition(const Wait& wait, std::span<const Ref<Task>> tasks) {
  if (wait.kind != WaitKind::kAll) return {};
  static std::vector<PendingOperation> operations;
  bool has_pending_send = false;
  const auto count_receives = [&](std::span<Request* const> requests) {
    operations.clear();
    for (const Request* request : requests) {
      if (request != nullptr && !request->is_complete()) request->collect_pending_operations(operations);
    }
    const auto receive_count = std::ranges::count(operations, false, &PendingOperation::is_send);
    has_pending_send |= receive_count < std::ssize(operations);
    return std::max(1, static_cast<int>(receive_count));
  };
  int message_count = count_receives(wait.requests);
  for (const Ref<Task>& task : tasks)
    message_count = std::min(message_count, count_receives(std::array<Request*, 1>{task.get()}));
  return {message_count, has_pending_send};
}

}  // namespace libra
