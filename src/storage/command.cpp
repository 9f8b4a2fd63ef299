#include "storage/command.h"

#include <filesystem>

#include "base/checksum.h"

namespace libra::storage {
namespace {

ArgumentPath locate_argument(const std::string& prefix, const std::filesystem::path& path) {
  std::error_code error;
  ArgumentPath argument{prefix + path.lexically_normal().string(), std::filesystem::exists(path, error)};
  const std::string target = prefix + std::filesystem::canonical(path, error).string();
  if (!error && target != argument.path) argument.target = target;
  return argument;
}

}  // namespace

void add_argument_paths(const Command& command, std::size_t first_index, const std::string& working_directory,
                        ArgumentPaths& paths) {
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::canonical(working_directory.empty() ? "." : working_directory, error);
  if (error) return;
  for (std::size_t index = first_index; index < command.size(); ++index) {
    const std::string& word = command[index];
    if (word.empty() || word.front() == '/') continue;
    ArgumentPath& argument = paths[static_cast<std::uint32_t>(index)] = locate_argument("", directory / word);
    const std::size_t separator_index = word.find('=');
    if (argument.exists || separator_index == std::string::npos) continue;
    const std::filesystem::path value = word.substr(separator_index + 1);
    if (value.empty() || value.is_absolute()) continue;
    argument = locate_argument(word.substr(0, separator_index + 1), directory / value);
    argument.exists = std::filesystem::is_regular_file(directory / value, error);
  }
}

Command resolve_arguments(Command command, const ArgumentPaths& paths) {
  for (const auto& [index, argument] : paths) {
    if (argument.exists) command.at(index) = argument.path;
  }
  return command;
}

ArgumentTargets list_argument_targets(const ArgumentPaths& paths) {
  ArgumentTargets targets;
  for (const auto& [index, argument] : paths) {
    if (!argument.target.empty()) targets.emplace(index, argument.target);
  }
  return targets;
}

bool is_same_command(const Command& recorded_command, const ArgumentTargets& recorded_targets, const Command& command,
                     const ArgumentPaths& paths) {
  if (recorded_command.size() != command.size()) return false;
  for (std::uint32_t index = 0; index < command.size(); ++index) {
    const ArgumentPath argument = paths.contains(index) ? paths.at(index) : ArgumentPath();
    const auto matches_argument = [&](const std::string& word) {
      return word == command[index] || (!word.empty() && (word == argument.path || word == argument.target));
    };
    const auto target = recorded_targets.find(index);
    if (!matches_argument(recorded_command[index]) &&
        (target == recorded_targets.end() || !matches_argument(target->second)))
      return false;
  }
  return true;
}

std::uint64_t compute_command_digest(const Command& command) { return compute_checksum(encode(command)); }

}  // namespace libra::storage
