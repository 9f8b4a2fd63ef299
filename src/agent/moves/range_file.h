#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace libra {

// A file whose ranges several threads read or write at once. A file on a disk bypasses the page cache where the kernel
// allows that. The methods throw Error.
struct RangeFile {
  FileDescriptor descriptor;
  std::string name;  // for errors

  void read_bytes(std::uint64_t offset, MutableByteView bytes) const;
  void write_bytes(std::uint64_t offset, ByteView bytes) const;
  bool is_in_memory() const;
};

inline std::shared_ptr<const RangeFile> create_range_file(FileDescriptor descriptor, std::string name) {
  return std::make_shared<RangeFile>(RangeFile{std::move(descriptor), std::move(name)});
}

}  // namespace libra
