#pragma once

#include <map>
#include <new>
#include <optional>
#include <string>
#include <utility>

#include "base/codec.h"
#include "base/error.h"

namespace libra::storage {

// A file is missing or has wrong contents, so another attempt to read it fails too.
class DamageError : public Error {
 public:
  explicit DamageError(const std::string& message) : Error(ErrorClass::kIo, message) {}
};

struct DiskError {
  bool is_full = false;
  std::string text;

  LIBRA_FIELDS(is_full, text)
};

// An Error as a value that messages can carry.
struct Failure {
  ErrorClass error_class = ErrorClass::kIo;
  std::string text;
  std::map<int, DiskError> disk_errors;  // by node number, of this failure and of those merged into it
  bool is_damage = false;

  Error convert_to_error() const { return {error_class, text}; }
  [[noreturn]] void rethrow() const { is_damage ? throw DamageError(text) : throw convert_to_error(); }
  LIBRA_FIELDS(error_class, text, disk_errors, is_damage)
};

using Outcome = std::optional<Failure>;

// Keeps the earlier of two failures.
inline void merge(Outcome& outcome, Outcome other) {
  if (outcome && other) outcome->disk_errors.merge(other->disk_errors);
  if (!outcome) outcome = std::move(other);
}

template <typename Operation>
Outcome capture_failure(const Operation& operation) {
  try {
    operation();
    return std::nullopt;
  } catch (const DamageError& error) {
    return Failure{.text = error.what(), .is_damage = true};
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

// Attributes the failure of a local operation to its node.
inline Outcome name_node(Outcome outcome, int node_number) {
  if (!outcome) return std::nullopt;
  const bool is_full = outcome->error_class == ErrorClass::kNoSpace;
  if (is_full || outcome->error_class == ErrorClass::kIo) outcome->disk_errors[node_number] = {is_full, outcome->text};
  return add_prefix(std::move(outcome), format_text("node {}", node_number));
}

}  // namespace libra::storage
