#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "image/process_tree.h"
#include "image/scatter_list.h"

namespace libra::image {

// An image in a range of a file, or of a ScatterList. All methods throw Error if it is malformed or cannot be read.
class ImageFile {
 public:
  ImageFile(FileDescriptor& file, Extent extent);

  const ImageHeader& get_header() const { return header_; }
  const char* get_text(TextOffset offset) const;
  std::string_view get_text(Extent extent) const;
  // Each member has the range of its image in the file.
  ProcessTree read_tree() const;
  // The descriptor may be moved to another number.
  FileDescriptor& get_file() { return file_; }

  void read_bytes(std::uint64_t offset, MutableByteView bytes) const;

  template <typename Record>
  std::vector<Record> read_table(Extent extent) const {
    check_extent(extent);
    std::vector<Record> records(extent.byte_count / sizeof(Record));
    read_bytes(extent.offset, std::as_writable_bytes(std::span(records)));
    return records;
  }

 private:
  void check_extent(Extent extent) const;

  FileDescriptor& file_;
  Extent extent_;
  std::optional<ScatterList> scatter_list_;
  ImageHeader header_{};
  std::vector<char> text_;
};

[[noreturn]] void throw_malformed_image(const char* part);

}  // namespace libra::image
