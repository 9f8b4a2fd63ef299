#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/fortran_runtime.h"
#include "checkpoint/file_references.h"

namespace libra {

// The files below a directory that are open or mapped, with their C streams and Fortran units. Other buffers, such as
// a C++ stream's or HDF5's, are out of its reach.
class OpenFiles {
 public:
  OpenFiles(std::string directory, ReferenceScope scope);

  storage::FileUses get_uses() const { return merge_file_references(references_); }

  // Writes out the buffers. Returns a file that is written through neither a C stream nor a Fortran unit, if any.
  std::optional<std::string> flush_output() const;

  // Also discards the input buffers, and notes which writers are at the end of their file.
  void prepare_restore();
  // Moves those writers, and those that are now beyond the end, to the end of the restored file.
  void finish_restore() const;

 private:
  struct Unit {
    FortranRuntime runtime;
    int number;
  };

  struct Position {
    off_t offset;
    bool is_at_end;
  };

  void find_units();
  // Returns the descriptors whose streams have a buffer.
  std::set<int> flush_c_streams(bool should_discard_input) const;
  void flush_unit(const FileReference& reference) const;
  const Unit* find_unit(const FileReference& reference) const;
  void move_to_offset(const FileReference& reference, off_t offset) const;

  std::string directory_;
  std::vector<FileReference> references_;
  std::map<int, Unit> units_;                  // by descriptor
  std::map<std::size_t, Position> positions_;  // before the restore, by index in references_
};

}  // namespace libra
