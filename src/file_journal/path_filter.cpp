#include "file_journal/path_filter.h"

#include <cstring>
#include <initializer_list>

namespace libra::file_journal {
namespace {

// Returns the rest of `pattern` if its first element matches `character`, or else null.
const char* match_character(const char* pattern, char character) {
  if (*pattern == '\0') return nullptr;
  if (*pattern == '?') return pattern + 1;
  if (*pattern == '\\' && pattern[1] != '\0') return pattern[1] == character ? pattern + 2 : nullptr;
  const bool is_negated = *pattern == '[' && (pattern[1] == '!' || pattern[1] == '^');
  const char* member = pattern + (is_negated ? 2 : 1);
  const char* end = *pattern == '[' && *member != '\0' ? std::strchr(member + 1, ']') : nullptr;
  if (end == nullptr) return *pattern == character ? pattern + 1 : nullptr;
  bool is_member = false;
  for (; member < end; ++member) {
    const char first = *member;
    if (member[1] == '-' && member + 2 < end) member += 2;
    is_member |= first <= character && character <= *member;
  }
  return is_member != is_negated ? end + 1 : nullptr;
}

// Only the last * is ever extended, so the cost is at most the product of the lengths.
bool matches_pattern(const char* path, const char* pattern) {
  const char* retry_pattern = nullptr;
  const char* retry_path = nullptr;
  while (*pattern != '\0' || (*path != '\0' && *path != '/')) {
    if (*pattern == '*') {
      retry_pattern = ++pattern;
      retry_path = path;
    } else if (const char* rest = *path == '\0' ? nullptr : match_character(pattern, *path)) {
      pattern = rest;
      ++path;
    } else if (retry_path != nullptr && *retry_path != '\0') {
      pattern = retry_pattern;
      path = ++retry_path;
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace

bool is_in_directory(const char* path, const char* directory) {
  const std::size_t length = std::strlen(directory);
  return length > 0 && std::strncmp(path, directory, length) == 0 &&
         (path[length] == '\0' || path[length] == '/' || directory[length - 1] == '/');
}

bool matches_any_pattern(const char* path, const char* patterns) {
  for (; *patterns != '\0'; patterns += std::strlen(patterns) + 1) {
    if (matches_pattern(path, patterns)) return true;
  }
  return false;
}

// The checkpoint directory may be the working directory, so only Libra's own entries in it count.
// The files directly in /dev/shm are shared memory objects.
bool is_internal_path(const NodeState& state, const char* path) {
  const auto matches_below = [path](const char* directory, const char* pattern) {
    return is_in_directory(path, directory) && matches_pattern(path + std::strlen(directory), pattern);
  };
  for (const char* pattern : {"/proc", "/sys", "*/.libra-journal-*", "*/__pycache__", "*/libra-files-*-??????",
                              "*/.nfs????????????????????????"}) {
    if (matches_pattern(path, pattern)) return true;
  }
  return (is_in_directory(path, "/dev") && !matches_pattern(path, "/dev/shm/*/*")) ||
         matches_below(state.checkpoint_directory, "/node-[0-9]*");
}

}  // namespace libra::file_journal
