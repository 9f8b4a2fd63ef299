// Copies the C++ buffers of a program with several threads, where a flush could race with the program.
#pragma once

#include <set>
#include <vector>

#include "checkpoint/cpp_streams.h"
#include "checkpoint/file_capture.h"
#include "checkpoint/file_references.h"

namespace libra {

struct BufferedReference {
  CppBuffer buffer;
  const FileReference* reference = nullptr;
};

struct BufferCopies {
  PendingFiles files;
  std::set<std::string> omitted_paths;  // of the files with a buffer that could not be copied
};

BufferCopies copy_cpp_buffers(const CppStreams& streams, const std::vector<BufferedReference>& buffers);

}  // namespace libra
