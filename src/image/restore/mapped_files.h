#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "image/image_format.h"

namespace libra::image {

// Opens the file at `path`, or else its copy in `copy_directory`. Throws Error if neither has the contents of `record`.
FileDescriptor open_mapped_file(const char* path, const MappedFileRecord& record, const std::string& copy_directory);

// Returns a copy in memory if the file system of `file` forbids executable mappings, and otherwise nothing.
FileDescriptor copy_unless_executable(const FileDescriptor& file);

}  // namespace libra::image
