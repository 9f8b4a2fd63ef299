// How the ranks of a file or a window agree on the outcome of a collective call. The steps are nonblocking collectives,
// which take none of the node's few shared-memory regions from the program's communicators.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "communicator/communicator.h"
#include "p2p/request.h"

namespace libra {

// An error in a form that can be broadcast.
struct ErrorRecord {
  explicit ErrorRecord(const std::optional<Error>& error);
  Error to_error() const { return {error_class, text.data()}; }

  ErrorClass error_class = ErrorClass::kIo;
  std::array<char, 508> text{};
};

// The maximum of the members' votes is zero, or identifies the lowest rank that has an error.
inline std::int64_t cast_error_vote(const Communicator& communicator, const std::optional<Error>& error) {
  return error ? communicator.get_size() - communicator.get_rank() : 0;
}
Ref<Request> start_error_broadcast(Communicator& communicator, ErrorRecord& record, std::int64_t max_vote);

// `values` consists of 64-bit integers.
Ref<Request> start_maximum(Communicator& communicator, MutableByteView values);

// Waits for all members. Throws on every member if one passes an error, or if they differ in `step` or in `value`,
// which is that of the argument `parameter`.
void agree_on_step(Communicator& communicator, std::string_view step, const std::optional<Error>& error,
                   std::string_view parameter = {}, std::int64_t value = 0);

std::int64_t broadcast_value(Communicator& communicator, std::int64_t value, int root);

}  // namespace libra
