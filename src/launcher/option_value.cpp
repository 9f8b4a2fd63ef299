#include "launcher/option_value.h"

#include <filesystem>
#include <fstream>
#include <set>

#include "base/error.h"
#include "launcher/parse_number.h"
#include "process/spawn.h"

namespace libra {
namespace {

// The execute permission alone proves nothing, since some file systems give it to every file.
bool has_program_header(const std::string& path) {
  std::string header(4, '\0');
  std::ifstream(path, std::ios::binary).read(header.data(), std::ssize(header));
  return header == "\177ELF" || header.starts_with("#!");
}

}  // namespace

bool is_option_or_separator(const std::string& argument) {
  return argument == ":" || (argument.starts_with('-') && !parse_number<double>(argument));
}

bool is_wrapper_name(const std::string& argument) {
  static const std::set<std::string> kNames{"chrt",   "env",     "gdb",     "hwloc-bind", "ionice", "ltrace",
                                            "nice",   "nohup",   "numactl", "prlimit",    "setsid", "stdbuf",
                                            "strace", "taskset", "timeout", "valgrind"};
  return kNames.contains(argument);
}

bool is_program_name(const std::string& argument) {
  std::error_code error;
  const bool is_local = argument.find('/') == std::string::npos && std::filesystem::exists(argument, error);
  try {
    return has_program_header(find_executable(is_local ? "./" + argument : argument));
  } catch (const Error&) {
    return false;
  }
}

}  // namespace libra
