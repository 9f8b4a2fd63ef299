#pragma once

#include <string>
#include <vector>

namespace libra {

// Returns "rank 17" or "ranks 3,16-23". A list longer than max_length bytes is cut and ends with "... (N ranks)".
// `noun` is the singular name of the listed items.
std::string format_rank_list(std::vector<int> ranks, std::size_t max_length = 300, const std::string& noun = "rank");

}  // namespace libra
