// What gfortran 8 and later pass for I/O statements on a 64-bit target. `flags` selects the specifiers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace libra {

// The parameters of FLUSH, ENDFILE and BACKSPACE are its members up to `status`.
struct InquireParameters {
  static constexpr int kHasStatus = 1 << 5;
  static constexpr int kHasNumber = 1 << 9;
  static constexpr int kHasFile = 1 << 14;
  static constexpr int kHasAccess = 1 << 15;
  static constexpr int kHasForm = 1 << 16;
  static constexpr int kHasName = 1 << 22;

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
  std::size_t access_length = 0;
  char* access = nullptr;
  char* form = nullptr;
  std::size_t form_length = 0;
  std::array<std::byte, 80> unused_before_name{};
  char* name = nullptr;
  std::size_t name_length = 0;
  std::array<std::byte, 512> unused_trailing_parameters{};
};
static_assert(offsetof(InquireParameters, status) == 40 && offsetof(InquireParameters, number) == 64 &&
              offsetof(InquireParameters, file) == 104 && offsetof(InquireParameters, name) == 232);

// A READ or WRITE without items.
struct TransferParameters {
  static constexpr int kHasFailed = 1;
  static constexpr int kHasEndOfRecordLabel = 1 << 4;
  static constexpr int kHasRecord = 1 << 9;
  static constexpr int kHasFormat = 1 << 12;
  static constexpr int kHasPosition = 1 << 17;

  // The beginnings of libgfortran's private structures. Check `number` and `descriptor` before any other use.
  struct Stream {
    const void* functions;
    std::int64_t buffer_offset;
    std::int64_t descriptor_offset;
    std::int64_t logical_offset;
    std::int64_t file_size;
    std::array<std::byte, 16> unused_before_descriptor;
    int descriptor;
    int valid_byte_count;
    int dirty_byte_count;
  };
  struct Unit {
    int number;
    Stream* stream;
  };

  int flags = 0;
  int unit = 0;
  const char* source_file = "";
  std::array<std::byte, 24> unused_common_parameters{};
  int* status = nullptr;
  std::int64_t record = 0;
  std::array<std::byte, 24> unused_before_format{};
  const char* format = "()";
  std::size_t format_length = 2;
  std::array<std::byte, 56> unused_before_position{};
  std::int64_t position = 0;
  std::array<std::byte, 120> unused_before_locked_unit{};
  Unit* locked_unit = nullptr;  // during the statement
  std::array<std::byte, 1024> unused_trailing_parameters{};
};
static_assert(offsetof(TransferParameters, format) == 80 && offsetof(TransferParameters, position) == 152 &&
              offsetof(TransferParameters, locked_unit) == 280);

}  // namespace libra
