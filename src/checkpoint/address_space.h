#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace libra {

enum class MemoryAccess { kRead, kWrite };

// The addresses of this process that allowed an access when the object was created. Without /proc, all do.
class AddressSpace {
 public:
  explicit AddressSpace(MemoryAccess access);

  // Returns how many bytes at the start of `bytes` allow the access.
  std::size_t count_accessible_bytes(ByteView bytes) const;

 private:
  struct Range {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
  };

  std::vector<Range> ranges_;  // ascending, with gaps between them
};

}  // namespace libra
