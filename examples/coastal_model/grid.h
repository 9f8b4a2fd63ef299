// The global grid and its decomposition into one block per rank.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

namespace coastal {

// x runs along the shore and is periodic, y runs offshore, and z runs from the sea floor to the surface.
enum Axis { kX, kY, kZ };
inline constexpr std::array kAxes = {kX, kY, kZ};

using Triple = std::array<int, 3>;

struct Block {
  Triple grid;  // The global cell counts.
  Triple offset;
  Triple size;
};

inline std::int64_t compute_product(const Triple& counts) { return std::int64_t{counts[kX]} * counts[kY] * counts[kZ]; }

// Returns "256x128x20".
std::string format_triple(const Triple& counts);

// Returns the block at `coordinates` among `dims` blocks per axis. Sizes along an axis differ by at most one cell.
Block create_block(const Triple& grid, const Triple& dims, const Triple& coordinates);

// Returns the block counts that exchange the fewest halo cells, or nothing if every choice leaves a block empty.
std::optional<Triple> choose_dims(const Triple& grid, int rank_count);

}  // namespace coastal
