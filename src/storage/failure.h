#pragma once

#include <new>
#include <optional>
#include <string>
#include <utility>

#include "base/codec.h"
#include "base/error.h"

namespace libra::storage {

// An Error as a value that messages can carry.
struct Failure {
  ErrorClass error_class = ErrorClass::kIo;
  std::string text;

  Error convert_to_error() const { return {error_class, text}; }
  LIBRA_FIELDS(error_class, text)
};

using Outcome = std::optional<Failure>;

// Keeps the earlier of two failures.
inline void merge(Outcome& outcome, Outcome other) {
  if (!outcome) outcome = std::move(other);
}

template <typename Operation>
Outcome capture_failure(const Operation& operation) {
  try {
    operation();
    return std::nullopt;
  } catch (const Error& error) {
    return Failure{error.get_class(), error.what()};
  } catch (const std::bad_alloc&) {
    return Failure{ErrorClass::kNoMemory, "out of memory"};
  }
}

inline Outcome add_prefix(Outcome outcome, const std::string& prefix) {
  if (outcome) outcome->text = prefix + ": " + outcome->text;
  return outcome;
}

inline Outcome name_node(Outcome outcome, int node_index) {
  return outcome ? add_prefix(std::move(outcome), format_text("node {}", node_index)) : std::nullopt;
}

}  // namespace libra::storage
