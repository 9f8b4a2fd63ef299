#pragma once

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace libra {

// The memory file through which a rank passes its shard to the agent. Its pages stay allocated and mapped, so a save
// costs one memory copy and no page faults.
class StagingBuffer {
 public:
  // `file` may have pages of an earlier attempt. If it is empty, the buffer creates one.
  explicit StagingBuffer(FileDescriptor file) : file_(std::move(file)) {}
  StagingBuffer(const StagingBuffer&) = delete;
  StagingBuffer& operator=(const StagingBuffer&) = delete;
  ~StagingBuffer();

  // Returns the first `byte_count` bytes, after growing to that size if necessary. The contents are kept.
  MutableByteView reserve_bytes(std::size_t byte_count);
  // Returns how many bytes at the start of `bytes` are not part of this buffer.
  std::size_t count_bytes_outside(ByteView bytes) const;
  int get_descriptor() const { return file_.get(); }

 private:
  void grow_mapping(std::size_t capacity);

  FileDescriptor file_;
  MutableByteView mapping_;
};

}  // namespace libra
