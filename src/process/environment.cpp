#include "process/environment.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace libra {

Environment copy_environment() {
  Environment environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text(*entry);
    const std::size_t separator = text.find('=');
    if (separator != std::string_view::npos) environment.emplace(text.substr(0, separator), text.substr(separator + 1));
  }
  return environment;
}

std::vector<std::string> list_environment_entries(const Environment& environment) {
  std::vector<std::string> entries;
  entries.reserve(environment.size());
  for (const auto& [name, value] : environment) entries.emplace_back(name).append("=").append(value);
  return entries;
}

std::optional<std::string> find_variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? std::optional<std::string>(value) : std::nullopt;
}

std::string get_host_name() {
  utsname system{};
  ::uname(&system);
  return system.nodename;
}

}  // namespace libra
