// Decides whether two jobs run the same command.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/codec.h"

namespace libra::storage {

// The programs of a job with their arguments.
using Command = std::vector<std::string>;

// An argument as a path from its program's working directory.
struct ArgumentPath {
  std::string path;
  bool exists = false;

  auto operator<=>(const ArgumentPath& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(path, exists)
};

using ArgumentPaths = std::map<std::uint32_t, ArgumentPath>;  // by index in the command

// Adds the words of `command` from `first_index` on. An empty `working_directory` is that of this process.
void add_argument_paths(const Command& command, std::size_t first_index, const std::string& working_directory,
                        ArgumentPaths& paths);
// Returns what a checkpoint records: an argument that names a file is replaced with its path.
Command resolve_arguments(Command command, const ArgumentPaths& paths);
// Either form of an argument matches, since the job may have created or deleted its file.
bool is_same_command(const Command& recorded_command, const Command& command, const ArgumentPaths& paths);
std::uint64_t compute_command_digest(const Command& command);

}  // namespace libra::storage
