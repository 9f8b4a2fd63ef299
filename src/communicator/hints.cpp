#include "communicator/hints.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

#include "base/error.h"

namespace libra {
namespace {

constexpr std::array<std::string_view, 5> kAssertionKeys = {"mpi_assert_no_any_tag", "mpi_assert_no_any_source",
                                                            "mpi_assert_exact_length", "mpi_assert_allow_overtaking",
                                                            "mpi_assert_strict_persistent_collective_ordering"};

bool is_known_hint(const std::string& key, const std::string& value) {
  const bool is_assertion = std::find(kAssertionKeys.begin(), kAssertionKeys.end(), key) != kAssertionKeys.end();
  return key == kGridExtentsKey || (is_assertion && (value == "true" || value == "false"));
}

}  // namespace

Hints merge_hints(Hints hints, const Hints& requested_hints) {
  parse_grid_extents(requested_hints);
  for (const auto& [key, value] : requested_hints) {
    if (is_known_hint(key, value)) hints[key] = value;
  }
  return hints;
}

Hints add_default_hints(Hints hints) {
  for (const std::string_view key : kAssertionKeys) hints.emplace(key, "false");
  hints.emplace("mpi_memory_alloc_kinds", "mpi,system");
  return hints;
}

std::vector<std::int64_t> parse_grid_extents(const Hints& hints) {
  const auto hint = hints.find(kGridExtentsKey);
  if (hint == hints.end()) return {};
  const char* const end = hint->second.data() + hint->second.size();
  std::vector<std::int64_t> extents;
  for (const char* position = hint->second.data();;) {
    const auto [next, status] = std::from_chars(position, end, extents.emplace_back());
    if (status != std::errc{} || extents.back() <= 0 || (next != end && *next != 'x')) {
      throw_error(ErrorClass::kInfoValue, "{}=\"{}\" is not a list of positive integers such as 8192x4096x200",
                  kGridExtentsKey, hint->second);
    }
    if (next == end) return extents;
    position = next + 1;
  }
}

}  // namespace libra
