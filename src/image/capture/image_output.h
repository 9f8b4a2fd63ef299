// The agent's file, as the destination of an image. A write to a memory file takes 2.5 times as long as a copy into a
// mapping of it, and mapping its pages half as long again, so the mapping stays from one save to the next. Large
// writes get huge pages, which are cheaper to allocate, and which a read of /proc/self/smaps need not visit one by one.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/bytes.h"

namespace libra::image {

class ImageOutput {
 public:
  explicit ImageOutput(bool may_map) : may_map_(may_map) {}

  // The descriptor must stay open until close_file.
  void open_file(int file);
  // The file may grow to this size ahead of the writes.
  void set_max_size(std::size_t byte_count) { max_size_ = byte_count; }
  // Returns 0 or an error number.
  int write_bytes(ByteView bytes, std::uint64_t offset);
  void close_file();
  // Maps the pages that write_bytes has added to the file. Call it after the thaw.
  void prepare_next_save();

  // The file is of no further use.
  void remove_mapping();

  // A restored process lacks the mapping.
  std::uintptr_t get_mapping_address() const { return reinterpret_cast<std::uintptr_t>(mapping_.data()); }
  void forget_mapping() { *this = ImageOutput(may_map_); }

 private:
  void update_mapping();
  bool reserve_mapping(std::size_t byte_count);
  void append_huge_pages();

  bool may_map_;
  int file_ = -1;
  ino_t inode_ = 0;
  MutableByteView mapping_;      // may reach beyond the end of the file
  std::size_t usable_size_ = 0;  // of the mapping, at most the size of the file
  std::size_t max_size_ = 0;
  bool may_add_huge_pages_ = false;
  bool is_populated_ = false;
};

}  // namespace libra::image
