// Stands for a file whose bytes lie in several others, such as an image that shares pages with earlier ones.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/file_descriptor.h"

namespace libra::image {

// Fills `bytes`. Throws Error.
void read_image_bytes(const FileDescriptor& file, std::uint64_t offset, MutableByteView bytes);

class ScatterList {
 public:
  // Returns nothing unless `file` is from create_file(). Throws Error.
  static std::optional<ScatterList> read_from_file(const FileDescriptor& file);

  // `path` is absolute.
  void append_range(const std::string& path, std::uint64_t offset, std::uint64_t byte_count);
  FileDescriptor create_file() const;
  // It holds no descriptor between two calls, since a restore needs every number. Throws Error.
  void read_bytes(std::uint64_t offset, MutableByteView bytes) const;

 private:
  struct Range {
    std::uint64_t end_position = 0;  // in the whole
    std::uint32_t path_index = 0;
    std::uint64_t end_offset = 0;  // in that file

    LIBRA_FIELDS(end_position, path_index, end_offset)
  };

  std::vector<std::string> paths_;
  std::vector<Range> ranges_;
};

}  // namespace libra::image
