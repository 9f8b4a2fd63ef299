// Functions of libgfortran, which this library does not link to. They are null in a program without Fortran.
#pragma once

#include <array>
#include <cstddef>

// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" [[gnu::weak, gnu::visibility("default")]] void _gfortran_flush_i4(const int* unit);
extern "C" [[gnu::weak, gnu::visibility("default")]] void _gfortran_st_inquire(void* parameters);
// NOLINTEND(bugprone-reserved-identifier)

namespace libra {

// What gfortran 8 and later pass for an INQUIRE statement on a 64-bit target. `flags` selects the specifiers.
struct InquireParameters {
  static constexpr int kHasStatus = 1 << 5;
  static constexpr int kHasNumber = 1 << 9;
  static constexpr int kHasFile = 1 << 14;

  int flags = 0;
  int unit = 0;
  const char* source_file = "";
  std::array<std::byte, 24> unused_common_parameters{};
  int* status = nullptr;
  std::array<std::byte, 16> unused_before_number{};
  int* number = nullptr;
  std::array<std::byte, 32> unused_before_file{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<std::byte, 640> unused_trailing_parameters{};
};
static_assert(offsetof(InquireParameters, status) == 40 && offsetof(InquireParameters, number) == 64 &&
              offsetof(InquireParameters, file) == 104);

}  // namespace libra
