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

// An argument as a path from its program's working directory. In NAME=FILE, the paths keep the prefix NAME=.
// Such a word may also be the name of a file, so the reading that `path` does not have is in `alternative_path`.
// For an absolute path below the working directory, that and `target` have this directory resolved.
struct ArgumentPath {
  std::string path;
  bool exists = false;
  std::string target;  // `path` with its symbolic links resolved, if it has any and the directory has no other input
  std::string alternative_path;

  auto operator<=>(const ArgumentPath& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(path, exists, target, alternative_path)
};

using ArgumentPaths = std::map<std::uint32_t, ArgumentPath>;  // by index in the command
using ArgumentTargets = std::map<std::uint32_t, std::string>;

// Adds the words of `command` from `first_index` on, which follow their program. An empty `working_directory` is that
// of this process.
void add_argument_paths(const Command& command, std::size_t first_index, const std::string& working_directory,
                        ArgumentPaths& paths);
// Returns what a checkpoint records: an argument that names a file is replaced with its path.
Command resolve_arguments(Command command, const ArgumentPaths& paths);
ArgumentTargets list_argument_targets(const ArgumentPaths& paths);
// Any form of an argument matches, since the job may have created or deleted its file, or changed a link.
bool is_same_command(const Command& recorded_command, const ArgumentTargets& recorded_targets, const Command& command,
                     const ArgumentPaths& paths);
std::uint64_t compute_command_digest(const Command& command);

}  // namespace libra::storage
