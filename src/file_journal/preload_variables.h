#pragma once

#include <array>
#include <map>
#include <string>

namespace libra::file_journal {

inline constexpr std::array kPreloadVariables{"LD_PRELOAD", "LD_LIBRARY_PATH", "ASAN_OPTIONS"};

// Extends the kPreloadVariables of `environment` so that a program loads the journal from `library_directory`.
// Returns false if LD_PRELOAD already starts with it.
bool add_preload_variables(const std::string& library_directory, std::map<std::string, std::string>& environment);

}  // namespace libra::file_journal
