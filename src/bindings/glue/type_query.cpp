#include "bindings/glue/type_query.h"

#include <algorithm>

#include "bindings/datatype_handles.h"

namespace libra::bindings {
namespace {

void check_no_large_counts(const Datatype& type) {
  if (type.get_contents().large_counts.empty()) return;
  throw_error(ErrorClass::kType, "datatype was made by a large-count constructor; use the _c form of this function");
}

void check_capacity(const char* parameter, std::size_t capacity, std::size_t count) {
  if (capacity >= count) return;
  throw_error(ErrorClass::kArgument, "{} = {} is below the required {}", parameter, capacity, count);
}

}  // namespace

std::string get_type_name(MPI_Datatype handle) {
  return handle == MPI_DATATYPE_NULL ? "MPI_DATATYPE_NULL" : read_datatype(handle, "datatype").get_name();
}

std::tuple<int, int, int, Combiner> get_type_envelope(const Datatype& type) {
  check_no_large_counts(type);
  const TypeContents& contents = type.get_contents();
  return {contents.integers.size(), contents.addresses.size(), contents.types.size(), contents.combiner};
}

std::tuple<std::int64_t, std::int64_t, std::int64_t, std::int64_t, Combiner> get_large_type_envelope(
    const Datatype& type) {
  const TypeContents& contents = type.get_contents();
  return {contents.integers.size(), contents.addresses.size(), contents.large_counts.size(), contents.types.size(),
          contents.combiner};
}

void get_large_type_contents(const Datatype& type, std::span<int> integers, std::span<MPI_Aint> addresses,
                             std::span<MPI_Count> large_counts, std::span<MPI_Datatype> types) {
  const TypeContents& contents = type.get_contents();
  if (contents.combiner == Combiner::kNamed) {
    throw_error(ErrorClass::kType, "datatype {} is predefined and has no contents", type.get_name());
  }
  check_capacity("max_integers", integers.size(), contents.integers.size());
  check_capacity("max_addresses", addresses.size(), contents.addresses.size());
  check_capacity("max_large_counts", large_counts.size(), contents.large_counts.size());
  check_capacity("max_datatypes", types.size(), contents.types.size());
  std::ranges::copy(contents.integers, integers.begin());
  std::ranges::copy(contents.addresses, addresses.begin());
  std::ranges::copy(contents.large_counts, large_counts.begin());
  for (std::size_t index = 0; index < contents.types.size(); ++index)
    write_datatype(&types[index], contents.types[index]);
}

void get_type_contents(const Datatype& type, std::span<int> integers, std::span<MPI_Aint> addresses,
                       std::span<MPI_Datatype> types) {
  check_no_large_counts(type);
  get_large_type_contents(type, integers, addresses, {}, types);
}

}  // namespace libra::bindings
