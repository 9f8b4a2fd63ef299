#pragma once

#include <filesystem>

#include "model.h"

namespace audit {

// Saves three regions and one file, and records a digest of all four at each save and restore.
class Checkpoints {
 public:
  // Restores `model` if the job has a checkpoint.
  explicit Checkpoints(Model& model);

  void start_save();
  void poll_save();
  void wait_for_save();

 private:
  void write_file(std::uint64_t key) const;
  void record_model_data() const;
  std::uint64_t compute_digest() const;
  void record_outcome(int error_code, const char* function_name) const;

  Model& model_;
  // At a save it is a function of the model's state.
  Bytes model_data_;
  std::filesystem::path file_path_;
  MPI_Request request_ = MPI_REQUEST_NULL;
  std::int64_t saved_step_ = 0;
};

}  // namespace audit
