#include "shared_data.h"

#include <algorithm>
#include <span>

#include "errors.h"
#include "record_log.h"

namespace audit {
namespace {

enum Purpose { write_method = 300, read_slot, sum_target, lock_type, put_distance, put_size };

// No multiple of a page, so that neighbouring blocks share pages.
constexpr int slot_byte_count = 9'001;
// Long enough that most records which a restored rank reads are from before its image.
constexpr int ring_record_count = 37;
constexpr int sum_count = 300;
constexpr std::size_t inbox_byte_count = 200'000;

MPI_File open_file(const std::filesystem::path& path, MPI_Comm communicator) {
  MPI_File file = MPI_FILE_NULL;
  CALL_MPI(MPI_File_open, communicator, path.c_str(), MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR, MPI_INFO_NULL,
           &file);
  return file;
}

}  // namespace

SharedData::SharedData(const std::filesystem::path& directory, Model& model)
    : model_(model),
      ring_file_(open_file(directory / "shared-ring.bin", model.grid.handle)),
      log_file_(open_file(directory / "shared-log.bin", model.grid.handle)),
      inbox_(inbox_byte_count) {
  CALL_MPI(MPI_Win_allocate, sum_count * sizeof(*sums_), sizeof(*sums_), MPI_INFO_NULL, model.grid.handle, &sums_,
           &sum_window_);
  std::ranges::fill(std::span(sums_, sum_count), 0);
  CALL_MPI(MPI_Win_create, inbox_.data(), inbox_.size(), 1, MPI_INFO_NULL, model.grid.handle, &inbox_window_);
  for (MPI_Win window : {sum_window_, inbox_window_}) CALL_MPI(MPI_Win_set_errhandler, window, MPI_ERRORS_RETURN);
  CALL_MPI(MPI_Win_fence, 0, inbox_window_);
}

SharedData::~SharedData() {
  for (MPI_Win* window : {&sum_window_, &inbox_window_}) CALL_MPI(MPI_Win_free, window);
  for (MPI_File* file : {&ring_file_, &log_file_}) CALL_MPI(MPI_File_close, file);
}

void SharedData::access_files() {
  const int block_count = model_.grid.get_size();
  const auto get_offset = [&](std::int64_t step, std::uint64_t block) {
    return static_cast<MPI_Offset>((step % ring_record_count * block_count + block) * slot_byte_count);
  };
  write_slot(get_offset(model_.step, model_.grid.rank));
  const std::string line = std::to_string(model_.step) + ' ' + std::to_string(model_.state) + '\n';
  CALL_MPI(MPI_File_write_ordered, log_file_, line.data(), line.size(), MPI_CHAR, MPI_STATUS_IGNORE);
  CALL_MPI(MPI_File_sync, ring_file_);
  CALL_MPI(MPI_Barrier, model_.grid.handle);
  CALL_MPI(MPI_File_sync, ring_file_);
  const std::uint64_t number = model_.draw_number(read_slot, model_.grid.rank);
  const std::int64_t age = (number >> 32) % std::min<std::int64_t>(model_.step, ring_record_count);
  Bytes slot(slot_byte_count);
  CALL_MPI(MPI_File_read_at_all, ring_file_, get_offset(model_.step - age, number % block_count), slot.data(),
           slot_byte_count, MPI_BYTE, MPI_STATUS_IGNORE);
  write_record("file_read", model_.step, hash_elements(slot));
  model_.input_sum += hash_elements(slot);
}

void SharedData::write_slot(MPI_Offset offset) {
  const Bytes slot = create_payload(model_.state, slot_byte_count);
  const std::uint64_t method = model_.draw_number(write_method) % 4;
  if (method < 2) {
    const auto write = method == 0 ? MPI_File_write_at : MPI_File_write_at_all;
    check_result(write(ring_file_, offset, slot.data(), slot_byte_count, MPI_BYTE, MPI_STATUS_IGNORE),
                 "MPI_File_write");
    return;
  }
  const auto start_write = method == 2 ? MPI_File_iwrite_at : MPI_File_iwrite_at_all;
  MPI_Request request = MPI_REQUEST_NULL;
  check_result(start_write(ring_file_, offset, slot.data(), slot_byte_count, MPI_BYTE, &request), "MPI_File_iwrite");
  CALL_MPI(MPI_Wait, &request, MPI_STATUS_IGNORE);
}

// A repeated or lost accumulation changes the sums for good.
void SharedData::access_windows() {
  const int block_count = model_.grid.get_size();
  const int sum_block = static_cast<int>(model_.draw_number(sum_target, model_.grid.rank) % block_count);
  const std::vector<std::uint64_t> terms(sum_count, model_.state);
  const bool is_exclusive = model_.draw_number(lock_type, model_.grid.rank) % 2 == 0;
  CALL_MPI(MPI_Win_lock, is_exclusive ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, sum_block, 0, sum_window_);
  CALL_MPI(MPI_Accumulate, terms.data(), sum_count, MPI_UINT64_T, sum_block, 0, sum_count, MPI_UINT64_T, MPI_SUM,
           sum_window_);
  CALL_MPI(MPI_Win_unlock, sum_block, sum_window_);

  const int inbox_block =
      static_cast<int>((model_.grid.rank + model_.draw_number(put_distance) % block_count) % block_count);
  const Bytes message = create_payload(model_.state, model_.draw_number(put_size, model_.grid.rank) % inbox_byte_count);
  CALL_MPI(MPI_Put, message.data(), message.size(), MPI_BYTE, inbox_block, 0, message.size(), MPI_BYTE, inbox_window_);
  CALL_MPI(MPI_Win_fence, 0, inbox_window_);
  const std::uint64_t inbox_hash = hash_elements(inbox_);
  CALL_MPI(MPI_Barrier, model_.grid.handle);

  std::vector<std::uint64_t> sums(sum_count);
  CALL_MPI(MPI_Win_lock, MPI_LOCK_SHARED, inbox_block, 0, sum_window_);
  CALL_MPI(MPI_Get, sums.data(), sum_count, MPI_UINT64_T, inbox_block, 0, sum_count, MPI_UINT64_T, sum_window_);
  CALL_MPI(MPI_Win_unlock, inbox_block, sum_window_);
  CALL_MPI(MPI_Win_fence, 0, inbox_window_);
  write_record("window_read", model_.step, inbox_hash, hash_elements(sums));
  model_.input_sum += hash_values(inbox_hash, hash_elements(sums));
}

}  // namespace audit
