#pragma once

#include <tuple>

#include "bindings/entry_point.h"

namespace libra::bindings {

inline std::tuple<int, int> get_abi_version() { return {MPI_ABI_VERSION, MPI_ABI_SUBVERSION}; }
Hints get_abi_info();

// The Fortran types are fixed: those of gfortran with default options. They count as already set, so setting them is an
// error.
Hints get_fortran_info();
void set_fortran_info(const Hints& info);
bool get_fortran_booleans(int logical_size, void* true_value, void* false_value);
void set_fortran_booleans(int logical_size, const void* true_value, const void* false_value);

template <typename Handle>
int convert_to_int(Handle handle) {
  return static_cast<int>(get_handle_value(handle));
}

template <typename Handle, typename Entry, HandleKind kKind>
[[gnu::always_inline]] inline void look_up_in_table(const HandleTable<Handle, Entry, kKind>& table, int value,
                                                    Handle* handle) {
  *handle = table.convert_from_int(value);
}
template <typename Table>
void look_up_in_table(const Table& /*table_of_another_kind*/, int /*value*/, void* /*handle*/) {}

// The caller holds the library's lock, if that is enabled.
template <typename Handle>
[[gnu::always_inline]] inline Handle look_up_handle(int value) {
  auto handle = reinterpret_cast<Handle>(static_cast<std::uintptr_t>(value));
  const auto look_up_in = [&](auto&... tables) { (look_up_in_table(tables, value, &handle), ...); };
  look_up_in(communicator_table, datatype_table, error_handler_table, group_table, info_table, message_table,
             operation_table, request_table, file_table, window_table);
  return handle;
}

template <typename Handle>
[[gnu::noinline]] Handle convert_from_int(int value) {
  const CallGuard call_guard;
  return look_up_handle<Handle>(value);
}

}  // namespace libra::bindings
