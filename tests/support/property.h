#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdint>
#include <cstdlib>
#include <sstream>

namespace libra {

// Checks a RapidCheck property inside a GoogleTest test. The seed is fixed unless LIBRA_TEST_SEED sets another.
template <typename Property>
void check_property(int case_count, Property&& property) {
  const char* const seed = std::getenv("LIBRA_TEST_SEED");
  const rc::detail::TestParams parameters{.seed = seed != nullptr ? std::strtoull(seed, nullptr, 10) : 1,
                                          .maxSuccess = case_count};
  const rc::detail::TestResult result =
      rc::detail::checkTestable(std::forward<Property>(property), rc::detail::TestMetadata{}, parameters);
  if (result.is<rc::detail::SuccessResult>()) return;
  std::ostringstream message;
  rc::detail::printResultMessage(result, message);
  ADD_FAILURE() << "seed " << parameters.seed << ": " << message.str();
}

// Draws an integer from `minimum` to `maximum`, both included, inside a property. It shrinks towards `minimum`.
inline std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

}  // namespace libra
