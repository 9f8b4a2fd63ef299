// The bytes of a file that a rank accesses: copies of a filetype, one after the other from a displacement. They form a
// stream, and a `position` is a byte index in it. An `offset` is a byte index in the file.
//
// A view holds only the compressed layout of its type. A seek costs O(depth + log blocks), and the construction one
// pass over the type's description.
#pragma once

#include <cstdint>

#include "datatype/block_runs.h"

namespace libra::io {

class FileView final : public RefCounted {
 public:
  // The types have the sizes of the file's data representation. Throws if they cannot form a view.
  FileView(std::int64_t displacement, std::int64_t etype_size, const Datatype& filetype);

  std::int64_t get_displacement() const { return displacement_; }
  std::int64_t get_etype_size() const { return etype_size_; }
  bool is_empty() const { return filetype_->get_size() == 0; }
  // Whether the offsets of one filetype ascend strictly.
  bool is_tile_ordered() const { return is_tile_ordered_; }
  // Only the first and the last block of a range can be shorter.
  std::int64_t get_min_block_size() const { return min_block_size_; }

  // Throws unless every byte of `range` has a valid offset. The methods below require that.
  void check_range(StreamRange range) const;
  // Whether the offsets ascend strictly. A view may repeat bytes for reading.
  bool is_ordered(StreamRange range) const;
  void visit_runs(StreamRange range, const RunVisitor& visit) const;
  // Adjacent blocks may count separately.
  std::int64_t count_blocks(StreamRange range) const;
  std::int64_t get_offset(std::int64_t position) const;
  // From the first to the last byte of a nonempty `range`, or the whole file unless it is ordered.
  ByteRange find_hull(StreamRange range) const;
  // Returns the first position of an ordered `range` whose offset is at least `offset`, or the end of the range.
  std::int64_t find_position(StreamRange range, std::int64_t offset) const;
  // Returns the position of the first etype that starts at or beyond `file_size`.
  std::int64_t find_end_position(std::int64_t file_size) const;

 private:
  std::int64_t displacement_;
  std::int64_t etype_size_;
  Ref<const Datatype> filetype_;
  std::int64_t min_block_size_ = INT64_MAX;
  bool is_tile_ordered_ = true;
};

}  // namespace libra::io
