#include "history.h"

#include <endian.h>

#include <algorithm>
#include <bit>

#include "log.h"
#include "netcdf_header.h"

namespace coastal {
namespace {

template <typename Value>
std::uint64_t convert_to_big_endian(Value value) {
  return htobe64(std::bit_cast<std::uint64_t>(value));
}

}  // namespace

History::History(const Options& options, const Block& block, std::int64_t step, bool is_restart)
    : options_(options),
      record_count_(is_restart ? step / options.output_interval + 1 : 0),
      header_(create_netcdf_header(options, record_count_)) {
  open_file(is_restart);
  MPI_File_set_size(file_, get_record_offset(record_count_));
  write_on_root(0, header_.data(), static_cast<int>(header_.size()));
  const auto reorder = [](int field, const Triple& values) {
    return std::array{field, values[kZ], values[kY], values[kX]};
  };
  MPI_Type_create_subarray(4, reorder(options.field_count, block.grid).data(),
                           reorder(options.field_count, block.size).data(), reorder(0, block.offset).data(),
                           MPI_ORDER_C, MPI_UINT64_T, &block_type_);
  MPI_Type_contiguous(block.size[kX], MPI_UINT64_T, &row_type_);
  MPI_Type_commit(&block_type_);
  MPI_Type_commit(&row_type_);
}

History::~History() {
  finish_record();
  MPI_File_close(&file_);
  MPI_Type_free(&block_type_);
  MPI_Type_free(&row_type_);
}

void History::open_file(bool is_restart) {
  const std::string option = "--output '" + options_.output_path + "'";
  const int access_mode = is_restart ? MPI_MODE_RDWR : MPI_MODE_WRONLY | MPI_MODE_CREATE;
  const int code = MPI_File_open(MPI_COMM_WORLD, options_.output_path.c_str(), access_mode, MPI_INFO_NULL, &file_);
  if (code != MPI_SUCCESS) {
    MPI_Barrier(MPI_COMM_WORLD);  // A failure of the job is no usage error.
    std::array<char, MPI_MAX_ERROR_STRING> text{};
    int length = 0;
    MPI_Error_string(code, text.data(), &length);
    throw UsageError("cannot write " + option + ": " + text.data());
  }
  MPI_File_set_errhandler(file_, MPI_ERRORS_ARE_FATAL);
  if (!is_restart || has_earlier_records()) return;
  MPI_File_close(&file_);
  throw UsageError(option + " lacks the " + std::to_string(record_count_) +
                   " records up to the checkpoint, or has another --output-interval");
}

bool History::has_earlier_records() const {
  int is_valid = 0;
  if (is_root()) {
    MPI_Offset size = 0;
    std::string header(header_.size(), '\0');
    MPI_File_get_size(file_, &size);
    MPI_File_read_at(file_, 0, header.data(), static_cast<int>(header.size()), MPI_BYTE, MPI_STATUS_IGNORE);
    constexpr std::size_t kStart = kRecordCountOffset + 8;
    is_valid = size >= get_record_offset(record_count_) && header.substr(kStart) == header_.substr(kStart);
  }
  MPI_Bcast(&is_valid, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return is_valid != 0;
}

void History::start_record(const Tracers& tracers, double model_time_s, std::int64_t step) {
  finish_record();
  const Triple& size = tracers.block.size;
  snapshot_.resize(tracers.values.size());
  auto output = snapshot_.begin();
  for (int field = 0; field < tracers.field_count; ++field) {
    for (int z = 0; z < size[kZ]; ++z) {
      for (int y = 0; y < size[kY]; ++y) {
        const double* row = tracers.get_row(field, y, z);
        output = std::transform(row, row + size[kX], output, convert_to_big_endian<double>);
      }
    }
  }
  const MPI_Offset offset = get_record_offset(record_count_);
  const std::array coordinates{convert_to_big_endian(model_time_s), convert_to_big_endian(step)};
  write_on_root(offset, coordinates.data(), sizeof coordinates);
  MPI_File_set_view(file_, offset + kTracerOffsetInRecord, MPI_UINT64_T, block_type_, "native", MPI_INFO_NULL);
  MPI_File_iwrite_all(file_, snapshot_.data(), static_cast<int>(snapshot_.size() / size[kX]), row_type_, &request_);
}

void History::finish_record() {
  if (request_ == MPI_REQUEST_NULL) return;
  MPI_Wait(&request_, MPI_STATUS_IGNORE);
  MPI_File_set_view(file_, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
  const std::uint64_t record_count = convert_to_big_endian(++record_count_);
  write_on_root(kRecordCountOffset, &record_count, sizeof record_count);
}

void History::write_on_root(MPI_Offset offset, const void* data, int byte_count) const {
  if (is_root()) MPI_File_write_at(file_, offset, data, byte_count, MPI_BYTE, MPI_STATUS_IGNORE);
}

MPI_Offset History::get_record_offset(std::int64_t index) const {
  const std::int64_t record_size = kTracerOffsetInRecord + 8 * compute_product(options_.grid) * options_.field_count;
  return std::ssize(header_) + index * record_size;
}

}  // namespace coastal
