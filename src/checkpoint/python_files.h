// The file objects of CPython, which this library does not link to.
#pragma once

#include <map>
#include <string>

namespace libra {

// The errno of the flush of each descriptor, or 0 for a text file. A flushed binary file has no entry, since it may be
// the output of another buffer, such as that of gzip.
using FlushResults = std::map<int, int>;

// Flushes the objects of the io module that write a file below `directory`. Does nothing unless the calling thread
// belongs to an interpreter. It waits for the interpreter's lock, so the caller must not hold the library's.
// Sets `has_lost_text` if an error has made a text file drop data.
FlushResults flush_python_files(const std::string& directory, bool& has_lost_text);

}  // namespace libra
