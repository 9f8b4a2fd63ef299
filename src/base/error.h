#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "base/format.h"

namespace libra {

// The error classes that the layers below the bindings raise. The values are those of the MPI standard ABI.
enum class ErrorClass : int {
  kBuffer = 1,
  kCount = 2,
  kType = 3,
  kTag = 4,
  kCommunicator = 5,
  kRank = 6,
  kRequest = 7,
  kRoot = 8,
  kGroup = 9,
  kOperation = 10,
  kTopology = 11,
  kDimensions = 12,
  kArgument = 13,
  kUnknown = 14,
  kTruncate = 15,
  kOther = 16,
  kInternal = 17,
  kAccess = 20,
  kAccessMode = 21,
  kBadFile = 23,
  kBase = 24,
  kConversion = 25,
  kDuplicateDatarep = 27,
  kFileExists = 28,
  kFileInUse = 29,
  kFile = 30,
  kInfoKey = 31,
  kInfoNoKey = 32,
  kInfoValue = 33,
  kInfo = 34,
  kIo = 35,
  kKeyval = 36,
  kNoMemory = 39,
  kNotSame = 40,
  kNoSpace = 41,
  kNoSuchFile = 42,
  kQuota = 44,
  kReadOnly = 45,
  kSize = 52,
  kUnsupportedDatarep = 54,
  kUnsupportedOperation = 55,
  kProcessAborted = 58,
  kValueTooLarge = 59,
  kErrorHandler = 61,
  kAbi = 62,
  kDeadlock = 16384,  // MPIX_ERR_DEADLOCK
};

// Invalid input or a failure of the environment. The message is one line that names the parameter and its value.
class Error : public std::runtime_error {
 public:
  Error(ErrorClass error_class, const std::string& message) : std::runtime_error(message), error_class_(error_class) {}

  ErrorClass get_class() const { return error_class_; }

 private:
  ErrorClass error_class_;
};

template <typename... Arguments>
[[noreturn, gnu::cold]] void throw_error(ErrorClass error_class, fmt::format_string<Arguments...> pattern,
                                         Arguments&&... arguments) {
  throw Error(error_class, format_arguments(pattern, fmt::make_format_args(arguments...)));
}

// Throws "<operation>: <text of errno>".
[[noreturn]] void throw_system_error(std::string_view operation);

// Returns the result of a system call, or throws if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) throw_system_error(operation);
  return result;
}

[[noreturn]] void fail_assertion(const char* condition, const char* file, int line);

}  // namespace libra

// Checks an internal invariant in every build type. Input is checked with throw_error instead.
#define LIBRA_ASSERT(condition) \
  (__builtin_expect(!(condition), 0) ? ::libra::fail_assertion(#condition, __FILE__, __LINE__) : void())
