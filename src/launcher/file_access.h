#pragma once

#include <cstdint>
#include <string>

namespace libra {

// Returns TMPDIR, or else /var/tmp, which unlike /tmp is rarely in memory.
std::string get_temporary_directory();

// Both throw an Error that names `file_name`. The first returns fewer bytes at the end of the file.
std::string read_range(int descriptor, std::uint64_t offset, std::size_t size, const std::string& file_name);
std::string read_exact_range(int descriptor, std::uint64_t offset, std::size_t size, const std::string& file_name);

}  // namespace libra
