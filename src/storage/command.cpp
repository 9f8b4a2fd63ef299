#include "storage/command.h"

#include <filesystem>

#include "base/checksum.h"

namespace libra::storage {

void add_argument_paths(const Command& command, std::size_t first_index, const std::string& working_directory,
                        ArgumentPaths& paths) {
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::canonical(working_directory.empty() ? "." : working_directory, error);
  if (error) return;
  for (std::size_t index = first_index; index < command.size(); ++index) {
    if (command[index].empty() || command[index].front() == '/') continue;
    const std::filesystem::path path = directory / command[index];
    paths[static_cast<std::uint32_t>(index)] = {path.lexically_normal(), std::filesystem::exists(path, error)};
  }
}

Command resolve_arguments(Command command, const ArgumentPaths& paths) {
  for (const auto& [index, argument] : paths) {
    if (argument.exists) command.at(index) = argument.path;
  }
  return command;
}

bool is_same_command(const Command& recorded_command, const Command& command, const ArgumentPaths& paths) {
  if (recorded_command.size() != command.size()) return false;
  for (std::uint32_t index = 0; index < command.size(); ++index) {
    const std::string& word = recorded_command[index];
    if (word != command[index] && (!paths.contains(index) || word != paths.at(index).path)) return false;
  }
  return true;
}

std::uint64_t compute_command_digest(const Command& command) { return compute_checksum(encode(command)); }

}  // namespace libra::storage
