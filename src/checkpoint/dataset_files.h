// The open files of shared HDF5 and NetCDF libraries, which this library does not link to.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace libra {

// Flushes those whose inode is in `inodes` and on the device of `directory`. A library that is not thread-safe is
// not called if `may_be_in_use`. Returns the inodes that have no other buffer, which excludes those of HDF5:
// NetCDF-4 keeps new definitions above it, and nc_sync would end the define mode of such a file.
std::set<ino_t> flush_dataset_files(const std::string& directory, const std::set<ino_t>& inodes, bool may_be_in_use);

}  // namespace libra
