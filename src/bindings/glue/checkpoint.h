#pragma once

#include <string_view>
#include <utility>

#include "bindings/call_guard.h"
#include "bindings/glue/file.h"
#include "bindings/request_handles.h"
#include "runtime/runtime.h"

namespace libra::bindings {

inline void register_checkpoint_region(std::string_view name, void* buffer, std::int64_t byte_count) {
  get_runtime().get_checkpointer().register_region(std::string(name), buffer, byte_count);
}

// A truncated path would name another directory, so it is an error.
inline std::string get_checkpoint_directory(int max_length) {
  std::string path = get_runtime().get_checkpointer().get_directory();
  if (std::ssize(path) >= max_length) {
    throw_error(ErrorClass::kArgument, "max_length={} is too small for the path, which needs {} bytes", max_length,
                path.size() + 1);
  }
  return path;
}

// The wait for the previous save comes first, because it can finish receives.
inline OpenRequestCounts count_open_requests() {
  Checkpointer& checkpointer = get_runtime().get_checkpointer();
  checkpointer.wait_for_pending_save();
  OpenRequestCounts counts{.file_error = complete_file_accesses()};
  request_table.visit_entries([&](const RequestEntry& entry) {
    if (!entry.request) return;
    const std::optional<ByteView> later_buffer = entry.request->find_later_message_buffer();
    if (entry.request->get_activity() == Activity::kCollective) {
      ++counts.collective_count;
    } else if (later_buffer && !checkpointer.overlaps_region(*later_buffer)) {
      ++counts.later_receive_count;
      if (entry.request->has_finished_receive()) ++counts.finished_later_receive_count;
    } else if (entry.request->has_finished_receive()) {
      ++counts.finished_receive_count;
    }
  });
  return counts;
}

inline void flush_output() {
  get_runtime().get_checkpointer().begin_call();
  invoke_callback(+[] { get_runtime().get_checkpointer().flush_output(); });
}

inline void save_checkpoint(std::int64_t step) {
  flush_output();
  get_runtime().get_checkpointer().save(step, count_open_requests());
}

inline Ref<Request> start_checkpoint_save(std::int64_t step) {
  flush_output();
  return get_runtime().get_checkpointer().start_save(step, count_open_requests());
}

// Returns the step, which is 0 on a fresh start, and whether a checkpoint was found.
inline std::pair<std::int64_t, bool> restore_checkpoint() {
  get_runtime().get_checkpointer().begin_call();
  invoke_callback(+[] { get_runtime().get_checkpointer().flush_interpreter_files(); });
  const std::optional<std::int64_t> step = get_runtime().get_checkpointer().restore();
  return {step.value_or(0), step.has_value()};
}

}  // namespace libra::bindings
