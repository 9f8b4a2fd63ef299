#include "file_journal/exclusions.h"

#include <cstdlib>
#include <filesystem>
#include <sstream>

#include "base/error.h"

namespace libra::file_journal {
namespace {

constexpr std::size_t kMaxGlobCount = 64;
constexpr std::size_t kMaxTotalSize = 4096;
constexpr const char* kSpecialCharacters = "*?[\\";

std::string escape_path(const std::string& path) {
  std::string pattern;
  for (const char character : path) {
    if (std::string_view(kSpecialCharacters).find(character) != std::string_view::npos) pattern += '\\';
    pattern += character;
  }
  return pattern;
}

// The journal has canonical paths, so the symbolic links before the first wildcard are resolved.
std::string compile_glob(std::string glob, const std::string& working_directory) {
  if (glob.find('/') == std::string::npos) return "*/" + glob;
  while (glob.ends_with('/')) glob.pop_back();
  if (glob.empty()) return "*";
  if (glob.starts_with('*')) return glob;
  const std::size_t wildcard_index = glob.find_first_of(kSpecialCharacters);
  const std::size_t literal_size =
      wildcard_index == std::string::npos ? glob.size() : glob.rfind('/', wildcard_index) + 1;
  const std::filesystem::path literal = std::filesystem::path(working_directory) / glob.substr(0, literal_size);
  std::error_code error;
  std::string directory = std::filesystem::weakly_canonical(literal, error);
  if (error) directory = literal.lexically_normal();
  while (directory.ends_with('/')) directory.pop_back();
  return escape_path(directory) + (literal_size == glob.size() ? "" : '/' + glob.substr(literal_size));
}

}  // namespace

void complete_exclusions(std::vector<std::string>& globs) {
  const char* value = std::getenv(kExclusionVariable);
  std::istringstream stream(value != nullptr ? value : "");
  for (std::string glob; std::getline(stream, glob, ':');) {
    if (!glob.empty()) globs.push_back(glob);
  }
  std::size_t total_size = 0;
  for (const std::string& glob : globs) {
    if (glob.empty()) throw_error(ErrorClass::kArgument, "--rollback-exclude has an empty value");
    total_size += glob.size();
  }
  if (globs.size() > kMaxGlobCount || total_size > kMaxTotalSize) {
    throw_error(ErrorClass::kArgument, "--rollback-exclude and {} have {} globs of {} bytes; the limits are {} and {}",
                kExclusionVariable, globs.size(), total_size, kMaxGlobCount, kMaxTotalSize);
  }
}

std::string compile_exclusions(const std::vector<std::string>& globs, const std::string& working_directory) {
  std::string patterns;
  for (const std::string& glob : globs) patterns.append(compile_glob(glob, working_directory)).push_back('\0');
  return patterns;
}

}  // namespace libra::file_journal
