#pragma once

#include <cstdint>
#include <optional>
#include <ostream>
#include <string>

namespace libra {

// `libra checkpoints D --extract DIRECTORY`: writes the regions and files of the checkpoint with `step`, or of the
// last one, to `output_directory`/rank-R. Lost shards are rebuilt from their fragments. It throws if `output_directory`
// is not empty, and, after it has written the other ranks, if the visible directories lack some.
void run_extract_command(const std::string& directory, std::optional<std::int64_t> step,
                         const std::string& output_directory, std::ostream& output);

}  // namespace libra
