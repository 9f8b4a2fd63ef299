#pragma once

#include <span>

namespace libra {

// MPI_Dims_create: replaces the zeros of `sizes` with nonincreasing factors so that the product is `rank_count`.
// The factors have the least difference between largest and smallest; ties go to the larger smallest factors.
void fill_balanced_dimensions(int rank_count, std::span<int> sizes);

}  // namespace libra
