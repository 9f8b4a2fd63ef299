// The properties of a datatype.
#pragma once

#include <mpi.h>

#include <span>
#include <string_view>
#include <tuple>

#include "datatype/datatype.h"

namespace libra::bindings {

inline void commit_type(Datatype& type) { type.commit(); }
inline std::int64_t get_type_size(const Datatype& type) { return type.get_size(); }
inline std::pair<std::int64_t, std::int64_t> get_type_extent(const Datatype& type) {
  return {type.get_lower_bound(), type.get_extent()};
}
inline ByteRange get_true_type_extent(const Datatype& type) { return type.get_map().true_range; }
std::string get_type_name(MPI_Datatype handle);
inline void set_type_name(Datatype& type, std::string_view name) {
  name = name.substr(0, MPI_MAX_OBJECT_NAME - 1);
  type.set_name(std::string(name.substr(0, name.find_last_not_of(' ') + 1)));
}
inline std::int64_t get_extent_bytes(const Datatype& type) { return type.get_extent(); }
inline MPI_Aint get_address(const void* location) { return reinterpret_cast<MPI_Aint>(location); }

// The forms without large counts reject a datatype that has any.
std::tuple<int, int, int, Combiner> get_type_envelope(const Datatype& type);
std::tuple<std::int64_t, std::int64_t, std::int64_t, std::int64_t, Combiner> get_large_type_envelope(
    const Datatype& type);
void get_large_type_contents(const Datatype& type, std::span<int> integers, std::span<MPI_Aint> addresses,
                             std::span<MPI_Count> large_counts, std::span<MPI_Datatype> types);
void get_type_contents(const Datatype& type, std::span<int> integers, std::span<MPI_Aint> addresses,
                       std::span<MPI_Datatype> types);

}  // namespace libra::bindings
