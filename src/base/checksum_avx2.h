#pragma once

#include <cstddef>
#include <cstdint>

namespace libra {

// Compiled with -mavx2, so it avoids library templates: the linker could select their AVX2 copies for other callers.
std::uint64_t hash_with_avx2(const void* data, std::size_t size, std::uint64_t seed);
std::uint64_t hash_two_parts_with_avx2(const void* head, std::size_t head_size, const void* tail, std::size_t tail_size,
                                       std::uint64_t seed);

}  // namespace libra
