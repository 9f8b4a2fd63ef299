#include "base/loader_variables.h"

#include <cstdlib>

namespace libra {
namespace {

std::string get_record_name(const std::string& name) { return "LIBRA_ADDED_" + name; }

void remove_element(const char* name, const std::string& element) {
  const char* value = std::getenv(name);
  if (value == nullptr) return;
  std::string list = std::string(":").append(value).append(":");
  const std::size_t position = list.find(':' + element + ':');
  if (position == std::string::npos) return;
  list.erase(position, element.size() + 1);
  list == ":" ? ::unsetenv(name) : ::setenv(name, list.substr(1, list.size() - 2).c_str(), 1);
}

}  // namespace

bool prepend_element(std::string& list, const std::string& element) {
  if ((list + ':').starts_with(element + ':')) return false;
  list = list.empty() ? element : element + ':' + list;
  return true;
}

void add_loader_element(std::map<std::string, std::string>& environment, const std::string& name,
                        const std::string& element) {
  if (prepend_element(environment[name], element)) environment[get_record_name(name)] = element;
}

void remove_loader_elements() {
  for (const char* name : {"LD_LIBRARY_PATH", "LD_AUDIT", "GLIBC_TUNABLES"}) {
    const std::string record_name = get_record_name(name);
    const char* element = std::getenv(record_name.c_str());
    if (element == nullptr) continue;
    remove_element(name, element);
    ::unsetenv(record_name.c_str());
  }
}

}  // namespace libra
