// The file objects of CPython, which this library does not link to.
#pragma once

#include <map>
#include <vector>

#include "checkpoint/file_references.h"

namespace libra {

// The errno of each descriptor whose flush has failed.
using FlushResults = std::map<int, int>;

bool is_python_thread();

// Flushes the objects of the io module that write to one of `references`. Does nothing unless the calling thread
// belongs to an interpreter. It waits for the interpreter's lock, so the caller must not hold the library's.
// Sets `has_lost_text` if an error has made a text file drop data.
FlushResults flush_python_files(const std::vector<FileReference>& references, bool& has_lost_text);

}  // namespace libra
