#pragma once

#include <tuple>

#include "bindings/entry_point.h"
#include "bindings/request_set.h"
#include "window/direct_access.h"

namespace libra::bindings {

using window::CommandKind;
using window::Flavor;
using window::Window;

void write_window(MPI_Win* output, Ref<Window> window);

Ref<Window> construct_window(Flavor flavor, const window::WindowPart& part, const Hints& hints, Communicator& parent);
Ref<Window> create_window(void* base, MPI_Aint size, MPI_Aint unit, const Hints& hints, Communicator& parent);
inline Ref<Window> create_dynamic_window(const Hints& hints, Communicator& parent) {
  return construct_window(Flavor::kDynamic, {}, hints, parent);
}
template <Flavor kFlavor>
std::tuple<void*, Ref<Window>> allocate_window(MPI_Aint size, MPI_Aint unit, const Hints& hints, Communicator& parent) {
  const Ref<Window> window = construct_window(kFlavor, {nullptr, size, unit}, hints, parent);
  return {window->get_own_part().base, window};
}
std::tuple<MPI_Aint, MPI_Aint, void*> query_window_part(const Window& window, int rank);
inline void attach_memory(Window& window, const void* base, MPI_Aint size) { window.attach(base, size); }
inline void detach_memory(Window& window, const void* base) { window.detach(base); }
void free_window(MPI_Win& handle);

inline Ref<const Group> get_window_group(const Window& window) { return &window.get_communicator().get_group(); }
inline void set_window_hints(Window& window, const Hints& hints) { window.merge_hints(hints); }
inline Hints get_window_hints(const Window& window) { return window.get_hints(); }
void set_window_name(Window& window, std::string_view name);
std::string get_window_name(MPI_Win handle);

void set_window_error_handler(const Window& window, Ref<ErrorHandler> handler);
Ref<ErrorHandler> get_window_error_handler(const Window& window);
void call_window_error_handler(const Window& window, int code);

inline int read_member_rank(int rank, const char* parameter, const Window& window) {
  return read_destination(rank, parameter, window.get_communicator());
}

[[gnu::always_inline]] inline TypedBuffer read_target(std::int64_t count, MPI_Datatype type_handle) {
  const Datatype* type = find_predefined_type(get_handle_value(type_handle));
  if (type != nullptr && count <= INT32_MAX) [[likely]] {
    return {nullptr, count, type};
  }
  return read_nullable_buffer(nullptr, "target_disp", count, "target_count", type_handle, "target_datatype");
}

// `Result` is void, or Ref<Request> for the forms with a request.
template <CommandKind kKind, typename Result>
[[gnu::always_inline]] inline Result start_window_access(Window& window, const window::Access& access) {
  if constexpr (std::is_void_v<Result>) {
    if (window.try_access_directly<kKind>(access)) return;
    read_member_rank(access.rank, "target_rank", window);
    // The copy keeps the arguments of the direct access in registers.
    window.start_access<kKind>(window::Access(access));
  } else {
    read_member_rank(access.rank, "target_rank", window);
    Ref<Request> request = window.start_requested_access<kKind>(access);
    return request ? std::move(request) : create_completed_request({});
  }
}

template <typename Result>
[[gnu::always_inline]] inline Result start_put(const TypedBuffer& input, int rank, MPI_Aint displacement,
                                               std::int64_t count, MPI_Datatype type, Window& window) {
  return start_window_access<CommandKind::kPut, Result>(window,
                                                        {input, {}, rank, displacement, read_target(count, type)});
}

template <typename Result>
[[gnu::always_inline]] inline Result start_get(const TypedBuffer& result, int rank, MPI_Aint displacement,
                                               std::int64_t count, MPI_Datatype type, Window& window) {
  return start_window_access<CommandKind::kGet, Result>(window,
                                                        {{}, result, rank, displacement, read_target(count, type)});
}

template <typename Result>
[[gnu::always_inline]] inline Result start_accumulate(const TypedBuffer& input, int rank, MPI_Aint displacement,
                                                      std::int64_t count, MPI_Datatype type, const Operation& operation,
                                                      Window& window) {
  return start_window_access<CommandKind::kAccumulate, Result>(
      window, {input, {}, rank, displacement, read_target(count, type), &operation});
}

template <typename Result>
Result start_get_accumulate(const TypedBuffer& input, const TypedBuffer& result, int rank, MPI_Aint displacement,
                            std::int64_t count, MPI_Datatype type, const Operation& operation, Window& window) {
  return start_window_access<CommandKind::kGetAccumulate, Result>(
      window, {input, result, rank, displacement, read_target(count, type), &operation});
}

void start_fetch_and_operate(const void* input, void* result, const Datatype& type, int rank, MPI_Aint displacement,
                             const Operation& operation, Window& window);
void start_compare_and_swap(const void* input, const void* expected, void* result, const Datatype& type, int rank,
                            MPI_Aint displacement, Window& window);

inline void run_fence(int assertion, Window& window) { window.fence(assertion); }
inline void start_exposure_epoch(const Group& group, int assertion, Window& window) { window.post(group, assertion); }
inline void start_access_epoch(const Group& group, int assertion, Window& window) { window.start(group, assertion); }
inline void complete_access_epoch(Window& window) { window.complete(); }
inline void wait_for_exposure_epoch(Window& window) { window.wait(); }
inline bool test_exposure_epoch(Window& window) { return window.test(); }

inline void lock_member(int lock_type, int rank, int assertion, Window& window) {
  if (lock_type != MPI_LOCK_EXCLUSIVE && lock_type != MPI_LOCK_SHARED)
    throw_invalid_value(window::kLockTypeError, "lock_type", lock_type, "is not MPI_LOCK_EXCLUSIVE or MPI_LOCK_SHARED");
  window.lock(lock_type == MPI_LOCK_EXCLUSIVE, read_member_rank(rank, "rank", window), assertion);
}
inline void unlock_member(int rank, Window& window) { window.unlock(read_member_rank(rank, "rank", window)); }
inline void lock_all_members(int assertion, Window& window) { window.lock_all(assertion); }
inline void unlock_all_members(Window& window) { window.unlock_all(); }
template <bool kIsLocal>
[[gnu::always_inline]] inline void flush_member(int rank, Window& window) {
  if (!window.try_flush_directly(rank)) window.flush(read_member_rank(rank, "rank", window), kIsLocal);
}
template <bool kIsLocal>
void flush_all_members(Window& window) {
  window.flush_all(kIsLocal);
}
inline void synchronize_window(Window& window) { window.sync(); }

}  // namespace libra::bindings
