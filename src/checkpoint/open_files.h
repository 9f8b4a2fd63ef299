#pragma once

#include <set>
#include <string>

namespace libra {

// Returns the relative paths of the files below `directory` that this process has open for writing, after it has
// flushed their C streams and Fortran units. Other buffers, such as a C++ stream's or HDF5's, are out of its reach.
std::set<std::string> flush_open_files(const std::string& directory);

}  // namespace libra
