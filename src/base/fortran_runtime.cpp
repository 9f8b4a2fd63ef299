#include "base/fortran_runtime.h"

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdio>

#include "base/address_space.h"

// The references make an executable with a static libgfortran export these functions.
// NOLINTBEGIN(bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] void _gfortran_flush_i4();
[[gnu::weak]] void _gfortran_st_inquire();
[[gnu::weak]] void _gfortran_st_flush();
[[gnu::weak]] void _gfortran_fnum_i4();
[[gnu::weak]] void _gfortran_ftell_i8_sub();
[[gnu::weak]] void _gfortran_fseek_sub();
[[gnu::weak]] void _gfortran_st_read();
[[gnu::weak]] void _gfortran_st_read_done();
[[gnu::weak]] void _gfortran_st_write();
[[gnu::weak]] void _gfortran_st_write_done();
[[gnu::weak]] void _gfortran_st_endfile();
[[gnu::weak]] void _gfortran_st_backspace();
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier)

namespace libra {
namespace {

[[gnu::used]] const std::array kExportedFunctions{
    _gfortran_flush_i4,     _gfortran_st_inquire,   _gfortran_st_flush, _gfortran_fnum_i4,
    _gfortran_ftell_i8_sub, _gfortran_fseek_sub,    _gfortran_st_write, _gfortran_st_write_done,
    _gfortran_st_endfile,   _gfortran_st_backspace, _gfortran_st_read,  _gfortran_st_read_done};

constexpr int kFirstNewUnit = -10;
constexpr int kMaxUnitGap = 4096;
constexpr int kMaxSearchedUnit = 100'000;
constexpr std::int64_t kUnknownOffset = -2;  // -1 is what a failed write at offset 0 leaves

template <typename Function>
void load_function(const LoadedObject& object, std::string_view name, Function*& function) {
  function = reinterpret_cast<Function*>(object.find_exported_symbol(name));
}

}  // namespace

std::vector<FortranRuntime> FortranRuntime::list_runtimes() {
  std::vector<FortranRuntime> runtimes;
  for (const LoadedObject& object : list_loaded_objects()) {
    FortranRuntime runtime;
    load_function(object, "_gfortran_flush_i4", runtime.flush_);
    if (runtime.flush_ == nullptr) continue;
    load_function(object, "_gfortran_st_inquire", runtime.inquire_);
    load_function(object, "_gfortran_st_flush", runtime.flush_statement_);
    load_function(object, "_gfortran_fnum_i4", runtime.get_descriptor_);
    load_function(object, "_gfortran_ftell_i8_sub", runtime.tell_);
    load_function(object, "_gfortran_fseek_sub", runtime.seek_);
    load_function(object, "_gfortran_st_read", runtime.start_read_);
    load_function(object, "_gfortran_st_read_done", runtime.finish_read_);
    load_function(object, "_gfortran_st_write", runtime.start_write_);
    load_function(object, "_gfortran_st_write_done", runtime.finish_write_);
    load_function(object, "_gfortran_st_endfile", runtime.end_file_);
    load_function(object, "_gfortran_st_backspace", runtime.backspace_);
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

// The units of OPEN(NEWUNIT=) count down from -10 and are reused.
void FortranRuntime::visit_new_units(const std::function<void(int)>& visit) const {
  for (int unit = kFirstNewUnit, last_named_unit = unit; last_named_unit - unit <= kMaxUnitGap; --unit) {
    // Internal I/O leaves units in this range that have no name and no stream, and using one crashes.
    if (!is_named_unit(unit)) continue;
    visit(unit);
    last_named_unit = unit;
  }
}

void FortranRuntime::flush_units() const {
  // A null unit means all units except those of OPEN(NEWUNIT=).
  flush_(nullptr);
  if (inquire_ != nullptr) visit_new_units([this](int unit) { flush_(&unit); });
}

std::map<int, int> FortranRuntime::find_units(const std::string& path, const std::set<int>& descriptors) const {
  if (inquire_ == nullptr) return {};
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
  if (status != 0 || unit == kNoUnit) return {};
  if (get_descriptor_ == nullptr) return {{*descriptors.begin(), unit}};
  std::map<int, int> units;
  const auto add_unit = [&](int number) {
    if (units.size() == descriptors.size()) return;
    if (const int descriptor = get_descriptor_(&number); descriptors.contains(descriptor)) units[descriptor] = number;
  };
  add_unit(unit);
  if (units.size() == descriptors.size()) return units;
  // INQUIRE names only one unit of a file, and libgfortran has no list of units.
  visit_new_units(add_unit);
  constexpr int kInputUnit = 5;  // another thread may hold its lock for ever
  for (int number = 0; number <= kMaxSearchedUnit; ++number) {
    if (number != kInputUnit) add_unit(number);
  }
  return units;
}

bool FortranRuntime::flush_unit(int unit, int descriptor) const {
  int status = 0;
  InquireParameters parameters{.flags = InquireParameters::kHasStatus, .unit = unit, .status = &status};
  // Neither function reports the error of its write. Only the statement waits for asynchronous transfers.
  errno = 0;
  flush_statement_ != nullptr ? flush_statement_(&parameters) : flush_(&unit);
  if (status != 0 && (errno == 0 || errno == EINTR)) errno = EIO;
  if (errno == 0 || errno == EINTR) return true;
  const int error_number = errno;
  // libgfortran takes the -1 of a failed write for a byte count, so its next flush would write one byte too many.
  update_stream(unit, descriptor, [](TransferParameters::Stream& stream) {
    if (stream.descriptor_offset != stream.buffer_offset - 1 || stream.dirty_byte_count < 2) return;
    stream.descriptor_offset = kUnknownOffset;
    --stream.dirty_byte_count;
  });
  errno = error_number;
  return false;
}

std::int64_t FortranRuntime::get_offset(int unit) const {
  std::int64_t offset = -1;
  if (tell_ != nullptr) tell_(&unit, &offset);
  return offset;
}

// libgfortran also keeps the size of a unit's file, which ENDFILE sets, and the position of a stream.
void FortranRuntime::move_to_end(int unit, std::int64_t file_size) const {
  const int whence = SEEK_SET;
  int status = -1;
  if (seek_ != nullptr) seek_(&unit, &file_size, &whence, &status);
  if (status != 0 || !start_write_ || !finish_write_ || !end_file_ || !backspace_) return;
  std::string access(2, ' ');
  char form = ' ';
  InquireParameters inquiry{
      .flags = InquireParameters::kHasStatus | InquireParameters::kHasAccess | InquireParameters::kHasForm,
      .unit = unit,
      .status = &status,
      .access_length = access.size(),
      .access = access.data(),
      .form = &form,
      .form_length = 1};
  inquire_(&inquiry);
  const auto run_statement = [&](void (*statement)(void*)) {
    InquireParameters parameters{.flags = InquireParameters::kHasStatus, .unit = unit, .status = &status};
    statement(&parameters);
  };
  if (access != "SE" && access != "ST") return;
  // The first ENDFILE may finish a nonadvancing record that the restore has undone.
  for (int pass = 0; pass < 2; ++pass) {
    seek_(&unit, &file_size, &whence, &status);
    run_statement(end_file_);
    if (access == "SE") run_statement(backspace_);
  }
  if (access == "ST") {
    TransferParameters parameters{.flags = InquireParameters::kHasStatus | TransferParameters::kHasPosition |
                                           (form == 'F' ? TransferParameters::kHasFormat : 0),
                                  .unit = unit,
                                  .status = &status,
                                  .position = file_size + 1};
    start_write_(&parameters);
    // A statement that has failed does not end its record.
    parameters.flags |= TransferParameters::kHasFailed;
    finish_write_(&parameters);
  }
}

// No statement sets the size for a direct or read-only unit.
void FortranRuntime::set_file_size(int unit, int descriptor, std::int64_t file_size) const {
  update_stream(unit, descriptor, [=](TransferParameters::Stream& stream) { stream.file_size = file_size; });
}

// A READ with REC=0 fails for every unit before it has an effect, but has then found and locked the unit.
// With EOR= it also fails before the flush of an unformatted unit.
void FortranRuntime::update_stream(int unit, int descriptor,
                                   const std::function<void(TransferParameters::Stream&)>& update) const {
  if (start_read_ == nullptr || finish_read_ == nullptr) return;
  int status = 0;
  TransferParameters parameters{.flags = InquireParameters::kHasStatus | TransferParameters::kHasRecord |
                                         TransferParameters::kHasEndOfRecordLabel,
                                .unit = unit,
                                .status = &status};
  start_read_(&parameters);
  const auto is_mapped = [](const auto* object) {
    return object != nullptr && is_range_mapped(reinterpret_cast<std::uintptr_t>(object), sizeof(*object));
  };
  const TransferParameters::Unit* state = parameters.locked_unit;
  if (is_mapped(state) && state->number == unit && is_mapped(state->stream) && state->stream->descriptor == descriptor)
    update(*state->stream);
  finish_read_(&parameters);
}

bool FortranRuntime::flush_unit_by_index(int index) const {
  const int unit = index < kMaxUnitGap ? kFirstNewUnit - index : index - kMaxUnitGap;
  if (unit >= 0 || (inquire_ != nullptr && is_named_unit(unit))) flush_(&unit);
  return unit < kMaxSearchedUnit;
}

void FortranRuntime::close_units() const {
  if (shared_library_) shared_library_->run_destructors();
}

}  // namespace libra
