// The file buffers of libstdc++, which keeps no list of them. Each owns a C stream, although it writes to the
// descriptor itself. So an object is the buffer of a stream if it has the type and holds the address of that stream: a
// buffer that is closed, moved from or destroyed holds none.
#pragma once

#include <cstdio>
#include <map>
#include <optional>
#include <string_view>

#include "checkpoint/memory_search.h"

namespace libra {

class CppStreams {
 public:
  // `streams` are the C streams that may belong to a file buffer, with the inodes of their files.
  explicit CppStreams(const std::map<FILE*, ino_t>& streams);

  bool has_buffer(FILE* stream) const { return addresses_.contains(stream); }
  // A buffer has no lock, so no other thread may use it. Returns false with errno after an error.
  bool flush_buffer(FILE* stream) const;
  // Returns what a flush would write, or nothing if the buffer converts characters. It does not change the buffer.
  std::optional<Bytes> copy_pending_bytes(FILE* stream) const;

 private:
  bool has_type(std::uintptr_t address, std::initializer_list<std::string_view> mangled_prefixes) const;
  bool is_buffer_of(std::uintptr_t address, std::uintptr_t stream) const;

  MemorySearch memory_;
  std::map<FILE*, std::uintptr_t> addresses_;
};

}  // namespace libra
