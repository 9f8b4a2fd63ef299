#include "construction/step_agreement.h"

#include <cstring>

#include "construction/agreement.h"

namespace libra {

ErrorRecord::ErrorRecord(const std::optional<Error>& error) {
  if (!error) return;
  error_class = error->get_class();
  std::strncpy(text.data(), error->what(), text.size() - 1);
}

Ref<Request> start_error_broadcast(Communicator& communicator, ErrorRecord& record, std::int64_t max_vote) {
  const int root = communicator.get_size() - static_cast<int>(max_vote);
  return start_collective(create_broadcast(communicator, wrap_elements(&record, 1), root));
}

Ref<Request> start_maximum(Communicator& communicator, MutableByteView values) {
  const auto count = static_cast<std::int64_t>(values.size() / sizeof(std::int64_t));
  const TypedBuffer buffer{values.data(), count, &get_predefined_type(TypeId::kInt64)};
  return start_collective(
      create_allreduce(communicator, values.data(), buffer, get_predefined_operation(OperationId::kMax)));
}

void agree_on_step(Communicator& communicator, std::string_view step, const std::optional<Error>& error,
                   std::string_view parameter, std::int64_t value) {
  Engine& engine = communicator.get_engine();
  const auto step_hash = static_cast<std::int64_t>(hash_bytes(std::as_bytes(std::span(step))));
  // The maximum of the complements gives the minimum.
  std::array values{cast_error_vote(communicator, error), step_hash, ~step_hash, value, ~value};
  finish_request(engine, *start_maximum(communicator, std::as_writable_bytes(std::span(values))));
  if (values[1] != ~values[2]) {
    throw_error(ErrorClass::kNotSame, "collective mismatch: another rank makes a different call on {}",
                communicator.get_name());
  }
  if (values[0] != 0) {
    ErrorRecord record(error);
    finish_request(engine, *start_error_broadcast(communicator, record, values[0]));
    throw record.to_error();
  }
  if (values[3] != ~values[4]) {
    throw_error(ErrorClass::kNotSame, "{} differs among the ranks of {}", parameter, communicator.get_name());
  }
}

std::int64_t broadcast_value(Communicator& communicator, std::int64_t value, int root) {
  finish_request(communicator.get_engine(),
                 *start_collective(create_broadcast(communicator, wrap_elements(&value, 1), root)));
  return value;
}

}  // namespace libra
