// Reads and writes by one rank alone, in the calling thread. They change no reference count, so they need no lock.
// Memory: two buffers of 512 KiB at most.
#pragma once

#include "datatype/typed_buffer.h"
#include "io/file_view.h"
#include "io/system_file.h"

namespace libra::io {

// Makes one system call for each contiguous range of the file.
void write_directly(const SystemFile& file, const FileView& view, std::int64_t position, const TypedBuffer& buffer);

// Reads ranges that lie close together with one system call, if `uses_sieving`. Returns the number of bytes before the
// first one that lies beyond the end of the file.
std::int64_t read_directly(const SystemFile& file, const FileView& view, std::int64_t position,
                           const TypedBuffer& buffer, bool uses_sieving);

}  // namespace libra::io
