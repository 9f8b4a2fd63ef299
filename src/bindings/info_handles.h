#pragma once

#include <mpi.h>

#include "bindings/handle_table.h"
#include "communicator/hints.h"

namespace libra::bindings {

// Keys and values in insertion order, which programs expect of MPI_Info_get_nthkey.
using InfoEntries = std::vector<std::pair<std::string, std::string>>;

inline HandleTable<MPI_Info, InfoEntries, HandleKind::kInfo> info_table;
// The contents of MPI_INFO_ENV, set by MPI_Init.
inline InfoEntries environment_info;

// Rejects MPI_INFO_NULL.
inline const InfoEntries& read_existing_info(MPI_Info handle, const char* parameter) {
  return handle == MPI_INFO_ENV ? environment_info : info_table.get(handle, ErrorClass::kInfo, parameter);
}

// MPI_INFO_NULL has no keys.
inline Hints read_info(MPI_Info handle, const char* parameter) {
  if (handle == MPI_INFO_NULL) return {};
  const InfoEntries& entries = read_existing_info(handle, parameter);
  return {entries.begin(), entries.end()};
}

// `entries` is Hints or InfoEntries.
template <typename Entries>
void write_info(MPI_Info* output, const Entries& entries) {
  *output = info_table.insert(InfoEntries(entries.begin(), entries.end()));
}

}  // namespace libra::bindings
