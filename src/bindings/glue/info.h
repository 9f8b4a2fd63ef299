#pragma once

#include <string_view>

#include "bindings/info_handles.h"

namespace libra::bindings {

inline Hints create_info() { return {}; }
// The keys of MPI_INFO_ENV that are the same before and after MPI_Init.
Hints create_environment_info();
inline InfoEntries duplicate_info(MPI_Info handle) { return read_existing_info(handle, "info"); }
void free_info(MPI_Info& handle);

void set_info_value(MPI_Info handle, std::string_view key, std::string_view value);
void delete_info_value(MPI_Info handle, std::string_view key);

// Each returns whether the key is set, and changes no output if it is not.
bool get_info_value(MPI_Info handle, std::string_view key, int max_length, char* value);
bool get_info_string(MPI_Info handle, std::string_view key, int& capacity, char* value);
bool get_info_value_length(MPI_Info handle, std::string_view key, int& length);

inline std::size_t count_info_keys(MPI_Info handle) { return read_existing_info(handle, "info").size(); }
std::string get_info_key(MPI_Info handle, int index);

}  // namespace libra::bindings
