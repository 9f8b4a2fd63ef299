#pragma once

#include <gmock/gmock.h>

#include <string>

#include "base/error.h"

namespace libra {

// Matches a callable that throws an Error of `error_class` whose message contains `text`.
inline auto throws_error(ErrorClass error_class, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property("class", &Error::get_class, error_class),
                                               testing::Property("message", &Error::what, testing::HasSubstr(text))));
}

}  // namespace libra
