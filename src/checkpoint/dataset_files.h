// The open files of the HDF5 and NetCDF libraries in this process, which this library does not link to.
#pragma once

#include <vector>

#include "checkpoint/file_references.h"

namespace libra {

// Both flush every file that those libraries have open for writing, if `references` may have such a file.
// Both set `has_lost_data` after a write error, from which neither library recovers.
//
// This one takes those of list_written_references, and also throws if a file has a buffer that it cannot flush.
void flush_datasets_for_save(const std::vector<FileReference>& references, bool& has_lost_data);
// With `is_rollback`, no other thread may use the libraries meanwhile.
void flush_datasets_for_restore(const std::vector<FileReference>& references, bool is_rollback, bool& has_lost_data);

}  // namespace libra
