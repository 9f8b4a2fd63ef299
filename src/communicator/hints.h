#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace libra {

// The info keys and values of a communicator.
using Hints = std::map<std::string, std::string>;

inline constexpr const char* kGridExtentsKey = "libra_grid_extents";
inline constexpr const char* kResourceTypeKey = "mpi_hw_resource_type";

// Returns `hints` updated with those of `requested_hints` that the library knows. Throws if the grid extents are
// malformed; a standard assertion whose value is not a boolean is ignored, as the standard permits.
Hints merge_hints(Hints hints, const Hints& requested_hints);

// Returns `hints` with the default value of each known key that has one and is absent.
Hints add_default_hints(Hints hints);

// Returns the cell counts of the program's grid, which are positive, or an empty list without that hint.
std::vector<std::int64_t> parse_grid_extents(const Hints& hints);

}  // namespace libra
