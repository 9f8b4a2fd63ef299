#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/fortran_runtime.h"
#include "checkpoint/buffer_copies.h"
#include "checkpoint/file_capture.h"
#include "checkpoint/file_references.h"
#include "checkpoint/python_files.h"

namespace libra {

struct OpenFileSummary {
  storage::FileUses uses;
  PendingFiles pending_files;
};

// The files below a directory that are open or mapped, with the buffers of the language run times and I/O libraries.
class OpenFiles {
 public:
  // Sets `has_lost_data` after a failed flush that cannot be undone.
  OpenFiles(std::string directory, std::vector<FileReference> references, bool& has_lost_data);

  storage::FileUses get_uses() const { return merge_file_references(references_); }

  // Writes out the buffers of the language run times. Those of C++ streams have no lock, so beside a busy thread they
  // become pending writes.
  OpenFileSummary prepare_save(const FlushResults& python_results) const;

  // Also discards the input buffers, and notes which writers are at the end of their file.
  // `is_rollback` means that this process has saved or restored before.
  void prepare_restore(const FlushResults& python_results, bool is_rollback);
  using DatasetChecksums = std::vector<std::optional<std::uint64_t>>;  // by index in references_
  DatasetChecksums compute_dataset_checksums() const;
  // Moves those writers, and those that are now beyond the end, to the end of the restored file. Throws if an HDF5 or
  // NetCDF file has changed, since its library still holds the previous metadata.
  void finish_restore(const DatasetChecksums& previous_checksums) const;

 private:
  struct Unit {
    FortranRuntime runtime;
    int number;
  };

  struct Position {
    off_t offset;
    bool is_at_end;
  };

  struct CStream {
    FILE* stream = nullptr;
    bool has_buffer = false;
  };

  struct CppBuffers {
    CppStreams streams;
    std::vector<BufferedReference> buffers;
  };

  void find_units();
  // Flushes the buffers of C, Fortran and Python. Returns those of C++ that hold data.
  CppBuffers flush_locked_buffers(const FlushResults& python_results) const;
  void flush_cpp_buffers(const CppBuffers& cpp) const;
  [[noreturn]] void throw_busy_cpp_stream(const std::string& path) const;
  void handle_write_error(const FileReference& reference) const;
  // Returns the streams by descriptor.
  std::map<int, CStream> flush_c_streams(bool should_discard_input) const;
  void flush_unit(const FileReference& reference) const;
  const Unit* find_unit(const FileReference& reference) const;
  void move_to_offset(const FileReference& reference, off_t offset) const;

  std::string directory_;
  bool& has_lost_data_;
  std::vector<FileReference> references_;
  std::map<int, Unit> units_;                  // by descriptor
  std::map<std::size_t, Position> positions_;  // before the restore, by index in references_
};

}  // namespace libra
