// Files and windows that all blocks share. They stay open, with accesses in progress, whenever an image is taken.
#pragma once

#include <filesystem>

#include "model.h"

namespace audit {

// Whatever a block reads back enters its state. At the end the files must equal an undisturbed run's.
class SharedData {
 public:
  SharedData(const std::filesystem::path& directory, Model& model);
  SharedData(const SharedData&) = delete;
  ~SharedData();

  void access_files();
  void access_windows();

 private:
  void write_slot(MPI_Offset offset);

  Model& model_;
  // A ring of records that are overwritten in place, with a slot for each block.
  MPI_File ring_file_ = MPI_FILE_NULL;
  // Grows by a line per block and step, through the shared file pointer.
  MPI_File log_file_ = MPI_FILE_NULL;
  // Sums that exist only in the memory of a window from MPI_Win_allocate.
  MPI_Win sum_window_ = MPI_WIN_NULL;
  std::uint64_t* sums_ = nullptr;
  Bytes inbox_;
  MPI_Win inbox_window_ = MPI_WIN_NULL;
};

}  // namespace audit
