#pragma once

#include <string>
#include <vector>

namespace libra::file_journal {

inline constexpr const char* kExclusionVariable = "LIBRA_ROLLBACK_EXCLUDE";

// Adds the colon-separated globs of kExclusionVariable to those of --rollback-exclude. Throws Error if one is empty, or
// if they are too long.
void complete_exclusions(std::vector<std::string>& globs);

// Returns the patterns for matches_any_pattern, without the final empty one. A glob without a slash matches a name in
// any directory, and any other relative one starts at `working_directory`.
std::string compile_exclusions(const std::vector<std::string>& globs, const std::string& working_directory);

}  // namespace libra::file_journal
