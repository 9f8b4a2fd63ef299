#pragma once

#include <string_view>

namespace benchmarks {

inline constexpr std::string_view kInterferenceCaseName = "interference";

// A job with that case calls this before MPI_Init.
void measure_interference_reference();

}  // namespace benchmarks
