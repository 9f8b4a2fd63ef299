// A copy of the bytes that rank 0 has read from a pipe or a terminal, for the next attempt. The first part stays in
// memory, and the rest goes to a file without a name in the temporary directory.
#pragma once

#include <string>

#include "base/file_descriptor.h"

namespace libra {

class InputSpool {
 public:
  // Throws Error if the file cannot take the bytes. Checkpoints and results may need the same disk, so the file never
  // takes more than half of its free space.
  void append_bytes(std::string_view bytes);
  // Returns from 1 to `max_size` bytes. `offset` must be below the size. Throws Error.
  std::string read_bytes(std::uint64_t offset, std::size_t max_size) const;

 private:
  void append_to_file(std::string_view bytes);

  std::string memory_;
  FileDescriptor file_;
  std::uint64_t file_size_ = 0;
};

}  // namespace libra
