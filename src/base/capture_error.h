#pragma once

#include <new>
#include <optional>

#include "base/error.h"

namespace libra {

// Returns the error that `function` throws.
template <typename Function>
std::optional<Error> capture_error(const Function& function) {
  try {
    function();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return Error(ErrorClass::kNoMemory, "out of memory");
  }
}

}  // namespace libra
