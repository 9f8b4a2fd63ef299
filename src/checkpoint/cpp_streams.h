// The file buffers of libstdc++, which keeps no list of them. Each owns a C stream, although it writes to the
// descriptor itself. So an object is the buffer of a stream if it has the type and holds the address of that stream: a
// buffer that is closed, moved from or destroyed holds none.
#pragma once

#include <cstdio>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "checkpoint/memory_search.h"

namespace libra {

struct CppBuffer {
  std::uintptr_t address = 0;
  FILE* stream = nullptr;
  int descriptor = -1;
};

class CppStreams {
 public:
  // `streams` are the C streams that may belong to a file buffer.
  explicit CppStreams(const std::set<FILE*>& streams);

  // Also finds those of the standard streams, which share stdout and stderr with C.
  std::vector<CppBuffer> list_buffers(FILE* stream, int descriptor) const;
  // A buffer has no lock, so no other thread may use it. Returns false with errno after an error.
  bool flush_buffer(const CppBuffer& buffer) const;
  // Returns what a flush would write, or nothing if that needs a conversion of characters, or if the buffer has been
  // moved or closed. It does not change the buffer.
  std::optional<Bytes> copy_pending_bytes(const CppBuffer& buffer) const;

 private:
  bool has_type(std::uintptr_t address, std::initializer_list<std::string_view> mangled_prefixes) const;
  bool is_buffer_of(std::uintptr_t address, std::uintptr_t stream) const;
  bool is_open(const CppBuffer& buffer) const;

  MemorySearch memory_;
  std::map<FILE*, std::uintptr_t> addresses_;
};

}  // namespace libra
