#include "base/fortran_runtime.h"

#include <array>
#include <cerrno>
#include <cstddef>

// The references make an executable with a static libgfortran export these functions.
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" [[gnu::weak, gnu::visibility("default")]] void _gfortran_flush_i4(const int* unit);
extern "C" [[gnu::weak, gnu::visibility("default")]] void _gfortran_st_inquire(void* parameters);
// NOLINTEND(bugprone-reserved-identifier)

namespace libra {
namespace {

[[gnu::used]] const std::array<void*, 2> kExportedFunctions{reinterpret_cast<void*>(_gfortran_flush_i4),
                                                            reinterpret_cast<void*>(_gfortran_st_inquire)};

// What gfortran 8 and later pass for an INQUIRE statement on a 64-bit target. `flags` selects the specifiers.
struct InquireParameters {
  static constexpr int kHasStatus = 1 << 5;
  static constexpr int kHasNumber = 1 << 9;
  static constexpr int kHasFile = 1 << 14;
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
  std::array<std::byte, 112> unused_before_name{};
  char* name = nullptr;
  std::size_t name_length = 0;
  std::array<std::byte, 512> unused_trailing_parameters{};
};
static_assert(offsetof(InquireParameters, status) == 40 && offsetof(InquireParameters, number) == 64 &&
              offsetof(InquireParameters, file) == 104 && offsetof(InquireParameters, name) == 232);

}  // namespace

std::vector<FortranRuntime> FortranRuntime::list_runtimes() {
  std::vector<FortranRuntime> runtimes;
  for (const LoadedObject& object : list_loaded_objects()) {
    FortranRuntime runtime;
    runtime.flush_ = reinterpret_cast<decltype(flush_)>(object.find_exported_symbol("_gfortran_flush_i4"));
    if (runtime.flush_ == nullptr) continue;
    runtime.inquire_ = reinterpret_cast<decltype(inquire_)>(object.find_exported_symbol("_gfortran_st_inquire"));
    if (object.get_file_name().starts_with("libgfortran")) runtime.shared_library_ = object;
    runtimes.push_back(runtime);
  }
  return runtimes;
}

bool FortranRuntime::is_named_unit(int unit) const {
  char name = ' ';
  int status = 0;
  InquireParameters parameters{.flags = InquireParameters::kHasStatus | InquireParameters::kHasName,
                               .unit = unit,
                               .status = &status,
                               .name = &name,
                               .name_length = 1};
  inquire_(&parameters);
  return status == 0 && name != ' ';
}

void FortranRuntime::flush_units() const {
  // A null unit means all units except those of OPEN(NEWUNIT=), which count down from -10 and are reused.
  flush_(nullptr);
  if (inquire_ == nullptr) return;
  constexpr int kFirstNewUnit = -10;
  constexpr int kMaxUnitGap = 4096;
  for (int unit = kFirstNewUnit, last_named_unit = unit; last_named_unit - unit <= kMaxUnitGap; --unit) {
    // Internal I/O leaves units in this range that have no name and no stream, and flushing one crashes.
    if (!is_named_unit(unit)) continue;
    flush_(&unit);
    last_named_unit = unit;
  }
}

bool FortranRuntime::flush_file(const std::string& path) const {
  if (inquire_ == nullptr) return true;
  constexpr int kNoUnit = -1;
  int status = 0;
  int unit = kNoUnit;
  InquireParameters parameters{
      .flags = InquireParameters::kHasStatus | InquireParameters::kHasNumber | InquireParameters::kHasFile,
      .status = &status,
      .number = &unit,
      .file = path.data(),
      .file_length = path.size()};
  inquire_(&parameters);
  if (status != 0 || unit == kNoUnit) return true;
  // The function has no result.
  errno = 0;
  flush_(&unit);
  return errno == 0 || errno == EINTR;
}

void FortranRuntime::close_units() const {
  if (shared_library_) shared_library_->run_destructors();
}

}  // namespace libra
