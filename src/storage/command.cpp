#include "storage/command.h"

#include <algorithm>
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

// Whether `directory` may hold an entry that leads to none of `files`.
bool has_other_entries(const std::filesystem::path& directory, const std::vector<std::filesystem::path>& files) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const auto is_entry = [&](const auto& file) { return std::filesystem::equivalent(*entry, file, error); };
    if (std::ranges::none_of(files, is_entry)) return true;
  }
  return static_cast<bool>(error);
}

void add_relative_paths(const Command& command, std::size_t first_index, const std::filesystem::path& directory,
                        ArgumentPaths& paths) {
  std::vector<std::filesystem::path> known_files{command.at(first_index - 1), "/proc/self/fd/1", "/proc/self/fd/2"};
  for (std::size_t index = first_index; index < command.size(); ++index) {
    const std::string& word = command[index];
    if (word.empty() || word.front() == '/') continue;
    ArgumentPath& argument = paths[static_cast<std::uint32_t>(index)] = locate_argument("", directory / word);
    std::filesystem::path file = directory / word;
    const std::size_t separator_index = word.find('=');
    const std::filesystem::path value = separator_index == std::string::npos ? "" : word.substr(separator_index + 1);
    if (!value.empty() && value.is_relative()) {
      ArgumentPath alternative = locate_argument(word.substr(0, separator_index + 1), directory / value);
      if (!argument.exists) {
        std::swap(argument, alternative);
        file = directory / value;
      }
      argument.alternative_path = alternative.path;
    }
    if (argument.exists) known_files.push_back(file);
  }
  // Different cases link to one mesh, for example, and then another file of the directory selects the case.
  const auto first_argument = paths.lower_bound(static_cast<std::uint32_t>(first_index));
  const auto has_target = [](const auto& entry) { return !entry.second.target.empty(); };
  if (std::none_of(first_argument, paths.end(), has_target) || !has_other_entries(directory, known_files)) return;
  std::for_each(first_argument, paths.end(), [](auto& entry) { entry.second.target.clear(); });
}

// Only a prefix that is the working directory is resolved, since the directories of different cases may link to one
// input. `exists` stays false, so a checkpoint records the argument as written.
void add_absolute_path(const std::string& word, std::uint32_t index, const std::filesystem::path& directory,
                       ArgumentPaths& paths) {
  const std::size_t value_index = word.starts_with('/') ? 0 : word.find('=') + 1;
  const std::filesystem::path path = word.substr(value_index);
  if (!path.is_absolute()) return;
  std::error_code error;
  for (std::filesystem::path prefix = path; prefix.has_relative_path(); prefix = prefix.parent_path()) {
    if (!std::filesystem::equivalent(prefix, directory, error)) continue;
    ArgumentPath& argument = paths[index];
    argument.target = word.substr(0, value_index) + (directory / path.lexically_relative(prefix)).string();
    argument.alternative_path = argument.target;
    return;
  }
}

}  // namespace

void add_argument_paths(const Command& command, std::size_t first_index, const std::string& working_directory,
                        ArgumentPaths& paths) {
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::canonical(working_directory.empty() ? "." : working_directory, error);
  if (error) return;
  add_relative_paths(command, first_index, directory, paths);
  for (std::size_t index = first_index; index < command.size(); ++index)
    add_absolute_path(command[index], static_cast<std::uint32_t>(index), directory, paths);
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
    const std::string& word = recorded_command[index];
    const bool has_same_path = !word.empty() && (word == argument.path || word == argument.alternative_path);
    const bool has_same_target = recorded_targets.contains(index) && recorded_targets.at(index) == argument.target;
    if (word != command[index] && !has_same_path && !has_same_target) return false;
  }
  return true;
}

std::uint64_t compute_command_digest(const Command& command) { return compute_checksum(encode(command)); }

}  // namespace libra::storage
