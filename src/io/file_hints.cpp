#include "io/file_hints.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/format.h"

namespace libra::io {
namespace {

struct NumberKey {
  const char* name;
  std::int64_t FileHints::*field;
  int base;
  std::int64_t max_value;
};

struct SwitchKey {
  const char* name;
  HintSwitch FileHints::*field;
};

constexpr std::array kNumberKeys = {NumberKey{"cb_buffer_size", &FileHints::window_size, 10, 1 << 30},
                                    NumberKey{"cb_nodes", &FileHints::aggregator_count, 10, INT32_MAX},
                                    NumberKey{"striping_unit", &FileHints::stripe_size, 10, 1 << 30},
                                    NumberKey{"file_perm", &FileHints::permissions, 8, 0777}};
constexpr std::array kSwitchKeys = {SwitchKey{"romio_cb_read", &FileHints::collective_reads},
                                    SwitchKey{"romio_cb_write", &FileHints::collective_writes},
                                    SwitchKey{"romio_ds_read", &FileHints::read_sieving}};
constexpr std::array<std::string_view, 3> kSwitchValues = {"automatic", "enable", "disable"};
constexpr const char* kBufferingKey = "collective_buffering";

}  // namespace

void FileHints::merge(const Hints& hints) {
  if (hints.empty()) return;
  const auto find_value = [&](const char* key) {
    const auto entry = hints.find(key);
    return entry != hints.end() ? std::string_view(entry->second) : std::string_view("");
  };
  if (const std::string_view value = find_value(kBufferingKey); value == "true" || value == "false") {
    collective_reads = collective_writes = value == "true" ? HintSwitch::kAutomatic : HintSwitch::kDisable;
  }
  for (const NumberKey& key : kNumberKeys) {
    const std::string_view text = find_value(key.name);
    std::int64_t value = 0;
    const char* const end = std::from_chars(text.begin(), text.end(), value, key.base).ptr;
    if (end == text.end() && value > 0) this->*key.field = std::min(value, key.max_value);
  }
  for (const SwitchKey& key : kSwitchKeys) {
    const auto* const value = std::ranges::find(kSwitchValues, find_value(key.name));
    if (value != kSwitchValues.end()) this->*key.field = static_cast<HintSwitch>(value - kSwitchValues.begin());
  }
}

Hints FileHints::list_entries() const {
  const bool is_buffering = collective_reads != HintSwitch::kDisable || collective_writes != HintSwitch::kDisable;
  Hints hints{{kBufferingKey, is_buffering ? "true" : "false"},
              {"romio_ds_write", "disable"},
              {"romio_visibility_immediate", "true"}};
  for (const NumberKey& key : kNumberKeys) {
    const std::int64_t value = this->*key.field;
    if (value > 0) hints[key.name] = key.base == 8 ? format_text("{:04o}", value) : std::to_string(value);
  }
  for (const SwitchKey& key : kSwitchKeys) hints[key.name] = kSwitchValues[static_cast<int>(this->*key.field)];
  return hints;
}

}  // namespace libra::io
