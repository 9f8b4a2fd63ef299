// String functions for a library that runs without libc.
#pragma once

namespace libra {

inline bool has_prefix(const char* text, const char* prefix) {
  while (*prefix != '\0') {
    if (*text++ != *prefix++) return false;
  }
  return true;
}

// Returns null if `text` is null or does not contain `part`.
inline char* find_text(char* text, const char* part) {
  for (; text != nullptr && *text != '\0'; ++text) {
    if (has_prefix(text, part)) return text;
  }
  return nullptr;
}

// `prefix` is the name with its "=". Returns the value, or null.
inline char* find_value(char** environment, const char* prefix) {
  for (; *environment != nullptr; ++environment) {
    if (has_prefix(*environment, prefix)) return find_text(*environment, "=") + 1;
  }
  return nullptr;
}

}  // namespace libra
