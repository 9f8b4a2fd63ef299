// What a rank writes outside its own directory: regular files anywhere, and stdout and stderr.
#pragma once

#include <string>
#include <vector>

#include "storage/failure.h"

namespace libra {

class OutputFiles {
 public:
  // Passes the buffers of these files to the kernel, and those of HDF5 and NetCDF also inside `rank_directory`. Call it
  // without the library lock, since an interpreter has a lock of its own and a parallel I/O library calls MPI.
  void flush_buffers(const std::string& rank_directory);
  // Returns the absolute paths that the agent must sync for a save. Throws the error of the last flush.
  std::vector<std::string> list_unsynced_paths() const;
  void handle_restore() { has_lost_data_ = false; }

 private:
  void flush_or_throw(const std::string& rank_directory);

  storage::Outcome flush_failure_;
  std::vector<std::string> open_paths_;  // at the last flush
  bool has_lost_data_ = false;           // since the last restore
};

}  // namespace libra
