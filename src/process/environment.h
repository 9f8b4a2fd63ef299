#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace libra {

using Environment = std::map<std::string, std::string>;

Environment copy_environment();

// Returns "NAME=VALUE" strings.
std::vector<std::string> list_environment_entries(const Environment& environment);

std::optional<std::string> find_variable(const std::string& name);

std::string get_host_name();

}  // namespace libra
