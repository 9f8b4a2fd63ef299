#include "checkpoints.h"

#include <fcntl.h>
#include <mpix.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>

#include "errors.h"
#include "model_data.h"
#include "record_log.h"

namespace audit {

Checkpoints::Checkpoints(Model& model)
    : model_(model), model_data_(600'000 + model.state % (model.field.size() * sizeof(model.state))) {
  int found = 0;
  std::array<char, PATH_MAX> directory{};
  CALL_MPI(MPIX_Checkpoint_register, "state", &model.state, sizeof(model.state));
  CALL_MPI(MPIX_Checkpoint_register, "field", model.field.data(), model.field.size() * sizeof(model.state));
  CALL_MPI(MPIX_Checkpoint_register, "model_data", model_data_.data(), model_data_.size());
  CALL_MPI(MPIX_Checkpoint_restore, &model.step, &found);
  CALL_MPI(MPIX_Checkpoint_get_directory, directory.data(), directory.size());
  file_path_ = std::filesystem::path(directory.data()) / "history" / "state.bin";
  write_record("restore", model.step, found, compute_digest());
  if (found != 0) record_model_data();
  std::filesystem::create_directories(file_path_.parent_path());
}

void Checkpoints::start_save() {
  wait_for_save();
  saved_step_ = model_.step;
  write_file(model_.state);
  std::ranges::copy(create_model_data(model_.state, model_data_.size()), model_data_.begin());
  write_record("save_begin", saved_step_, compute_digest());
  if (model_.draw_number() % 2 == 0) {
    record_outcome(MPIX_Checkpoint_save(saved_step_), "MPIX_Checkpoint_save");
  } else if (const int error_code = MPIX_Checkpoint_isave(saved_step_, &request_); error_code != MPI_SUCCESS) {
    record_outcome(error_code, "MPIX_Checkpoint_isave");
  }
  // A save that reads the file or the region after its call has returned gets other bytes.
  write_file(0);
  std::ranges::fill(model_data_, 0xa5);
}

void Checkpoints::poll_save() {
  if (request_ == MPI_REQUEST_NULL) return;
  int is_complete = 0;
  const int error_code = MPI_Test(&request_, &is_complete, MPI_STATUS_IGNORE);
  if (is_complete != 0 || error_code != MPI_SUCCESS) record_outcome(error_code, "MPI_Test");
}

void Checkpoints::wait_for_save() {
  if (request_ != MPI_REQUEST_NULL) record_outcome(MPI_Wait(&request_, MPI_STATUS_IGNORE), "MPI_Wait");
}

// The file keeps its size and is overwritten in place, which succeeds on a full disk.
void Checkpoints::write_file(std::uint64_t key) const {
  const Bytes contents = create_payload(key, 1 + hash_values(model_.seed, model_.grid.rank) % 70'000);
  const int descriptor = open(file_path_.c_str(), O_WRONLY | O_CREAT, 0600);
  if (write(descriptor, contents.data(), contents.size()) != std::ssize(contents)) exit_with_system_error(file_path_);
  close(descriptor);
}

// Records how many leading bytes of the restored region are correct. This needs no log of the save.
void Checkpoints::record_model_data() const {
  const Bytes expected = create_model_data(model_.state, model_data_.size());
  const auto equal_byte_count = std::ranges::mismatch(model_data_, expected).in1 - model_data_.begin();
  write_record("restored_model_data", model_.step, equal_byte_count, model_data_.size());
}

std::uint64_t Checkpoints::compute_digest() const {
  std::ifstream file(file_path_, std::ios::binary);
  const Bytes contents(std::istreambuf_iterator<char>(file), {});
  return hash_values(model_.state, hash_elements(model_.field), hash_elements(model_data_), hash_elements(contents));
}

void Checkpoints::record_outcome(int error_code, const char* function_name) const {
  if (get_class_name(error_code) == "NO_SPACE") {
    write_record("save_failed", saved_step_, get_error_text(error_code));
    return;
  }
  check_result(error_code, function_name);
  write_record("save_confirmed", saved_step_);
}

}  // namespace audit
