#include "base/error.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace libra {
namespace {

ErrorClass classify_errno(int error_number) {
  if (error_number == ENOSPC || error_number == EDQUOT) return ErrorClass::kNoSpace;
  return error_number == ENOMEM ? ErrorClass::kNoMemory : ErrorClass::kIo;
}

}  // namespace

void throw_system_error(std::string_view operation) {
  const int error_number = errno;
  throw_error(classify_errno(error_number), "{}: {}", operation, std::generic_category().message(error_number));
}

void fail_assertion(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "libra: internal error: assertion '%s' failed at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace libra
