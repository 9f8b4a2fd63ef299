#include "window/window_hints.h"

#include <algorithm>
#include <array>
#include <string_view>

namespace libra::window {
namespace {

bool is_boolean(std::string_view value) { return value == "true" || value == "false"; }

bool is_number(std::string_view value) { return !value.empty() && value.find_first_not_of("0123456789") == value.npos; }

bool is_operation_hint(std::string_view value) { return value == "same_op" || value == "same_op_no_op"; }

bool is_ordering(std::string_view value) {
  constexpr std::array<std::string_view, 4> kOrderings{"rar", "raw", "war", "waw"};
  if (value == "none") return true;
  for (; std::ranges::find(kOrderings, value.substr(0, 3)) != kOrderings.end(); value.remove_prefix(4)) {
    if (value.size() == 3 || value[3] != ',') return value.size() == 3;
  }
  return false;
}

struct HintDefinition {
  const char* key;
  const char* default_value;
  bool (*is_valid)(std::string_view value);
};

constexpr HintDefinition kDefinitions[] = {
    {"accumulate_ops", "same_op_no_op", is_operation_hint},
    {"accumulate_ordering", "rar,raw,war,waw", is_ordering},
    {kNoncontiguousKey, "false", is_boolean},
    {"mpi_accumulate_granularity", "0", is_number},
    {"mpi_memory_alloc_kinds", "mpi,system", [](std::string_view /*value*/) { return false; }},
    {"no_locks", "false", is_boolean},
    {"same_disp_unit", "false", is_boolean},
    {"same_size", "false", is_boolean},
};

}  // namespace

Hints merge_window_hints(Hints hints, const Hints& requested_hints) {
  for (const auto& [key, default_value, is_valid] : kDefinitions) {
    hints.emplace(key, default_value);
    const auto entry = requested_hints.find(key);
    if (entry != requested_hints.end() && is_valid(entry->second)) hints[key] = entry->second;
  }
  return hints;
}

}  // namespace libra::window
