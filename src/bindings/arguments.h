// Checks and conversions of scalar, string and array arguments. `parameter` is the name that error texts use.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/error.h"
#include "communicator/communicator.h"

namespace libra::bindings {

// Throws "<parameter> = <value> <problem>".
[[noreturn, gnu::cold]] void throw_invalid_value(ErrorClass error_class, const char* parameter, std::int64_t value,
                                                 const char* problem);
[[noreturn, gnu::cold]] void throw_null_pointer(const char* parameter);
[[noreturn, gnu::cold]] void throw_invalid_rank(ErrorClass error_class, const char* parameter, int rank,
                                                const Communicator& communicator);

template <typename T>
void check_pointer(T* pointer, const char* parameter) {
  if (pointer == nullptr) throw_null_pointer(parameter);
}

template <typename T>
void prepare_output(T* output, const char* parameter) {
  check_pointer(output, parameter);
  // A program that continues after a failed construction must not find an old handle there.
  if constexpr (std::is_same_v<T, MPI_Comm>) *output = MPI_COMM_NULL;
  if constexpr (std::is_same_v<T, MPI_File>) *output = MPI_FILE_NULL;
  if constexpr (std::is_same_v<T, MPI_Win>) *output = MPI_WIN_NULL;
}

template <typename T>
T& dereference(T* pointer, const char* parameter) {
  check_pointer(pointer, parameter);
  return *pointer;
}

template <typename Integer>
Integer check_nonnegative(Integer value, const char* parameter, ErrorClass error_class) {
  if (value < 0) throw_invalid_value(error_class, parameter, value, "is negative");
  return value;
}

inline bool read_logical(int value, const char* /*parameter*/) { return value != 0; }
inline std::int64_t read_count(std::int64_t count, const char* parameter) {
  return check_nonnegative(count, parameter, ErrorClass::kCount);
}
inline int read_length(int length, const char* parameter) {
  return check_nonnegative(length, parameter, ErrorClass::kArgument);
}
inline int read_dimension_count(int count, const char* parameter) {
  return check_nonnegative(count, parameter, ErrorClass::kDimensions);
}
inline int read_tag(int tag, const char* parameter) { return check_nonnegative(tag, parameter, ErrorClass::kTag); }
inline int read_receive_tag(int tag, const char* parameter) {
  return tag == MPI_ANY_TAG ? tag : read_tag(tag, parameter);
}

inline bool is_peer_rank(int rank, const Communicator& communicator) {
  return rank >= 0 && rank < communicator.get_peer_count();
}
inline int read_destination(int rank, const char* parameter, const Communicator& communicator) {
  if (!is_peer_rank(rank, communicator) && rank != MPI_PROC_NULL) {
    throw_invalid_rank(ErrorClass::kRank, parameter, rank, communicator);
  }
  return rank;
}
inline int read_source(int rank, const char* parameter, const Communicator& communicator) {
  return rank == MPI_ANY_SOURCE ? rank : read_destination(rank, parameter, communicator);
}
int read_root(int root, const char* parameter, const Communicator& communicator);

template <typename Status>
Status& read_status(Status* status, const char* parameter) {
  return dereference(status, parameter);
}

inline std::string_view read_string(const char* text, const char* parameter) { return &dereference(text, parameter); }

template <typename T>
std::span<T> read_array(T* elements, const char* parameter, std::int64_t length) {
  if (length <= 0) return {};
  return {&dereference(elements, parameter), static_cast<std::size_t>(length)};
}

template <typename Integer>
std::vector<std::int64_t> read_wide_array(const Integer* elements, const char* parameter, std::int64_t length) {
  const std::span values = read_array(elements, parameter, length);
  return {values.begin(), values.end()};
}

template <typename Integer>
std::vector<std::int64_t> read_counts(const Integer* elements, const char* parameter, std::int64_t length) {
  std::vector<std::int64_t> counts = read_wide_array(elements, parameter, length);
  for (const std::int64_t count : counts) read_count(count, parameter);
  return counts;
}

// Returns nothing for MPI_UNWEIGHTED.
template <typename Integer>
std::optional<std::span<Integer>> read_weights(Integer* weights, const char* parameter, std::int64_t length) {
  if (weights == MPI_UNWEIGHTED) return std::nullopt;
  if (weights == MPI_WEIGHTS_EMPTY && length > 0) {
    throw_error(ErrorClass::kArgument, "{} is MPI_WEIGHTS_EMPTY, but the degree is {}", parameter, length);
  }
  return read_array(weights, parameter, length);
}

template <typename Output, typename Value>
void write_value(Output* output, Value value) {
  *output = static_cast<Output>(value);
}

// A count that does not fit is MPI_UNDEFINED.
template <typename Output>
void write_count(Output* output, std::int64_t count) {
  *output = count <= std::numeric_limits<Output>::max() ? static_cast<Output>(count) : MPI_UNDEFINED;
}

inline void write_pointer(void* output, void* pointer) { *static_cast<void**>(output) = pointer; }

// Truncates `text` to `capacity` bytes, the terminator included. `capacity` is positive.
void write_string(char* output, std::string_view text, std::size_t capacity, int* length = nullptr);

}  // namespace libra::bindings
