// The executables, libraries and locale data that an image maps without containing them. The agent keeps a copy of
// each, which the restorer maps if the file at the original path is missing or has other contents.
#pragma once

#include <map>
#include <string>

#include "base/file_descriptor.h"
#include "image/image_format.h"

namespace libra {

// The path of each file, by the name of its copy.
using ProgramFilePaths = std::map<std::string, std::string>;

// Covers all processes of the image in `extent` of `file`. Throws Error if that is malformed.
ProgramFilePaths list_program_files(FileDescriptor& file, image::Extent extent);

}  // namespace libra
