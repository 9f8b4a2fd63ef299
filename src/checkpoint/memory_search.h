#pragma once

#include <cstdint>
#include <functional>
#include <set>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace libra {

// Reads the memory of this process through /proc, so that an invalid address causes no fault.
class MemorySearch {
 public:
  MemorySearch();

  bool read_bytes(std::uintptr_t address, MutableByteView output) const;
  // Returns 0 for an invalid address.
  std::uintptr_t read_pointer(std::uintptr_t address) const;

  // Offers `accept` each aligned address that holds one of `pointers`, until it has accepted one for each. It searches
  // the used pages of private writable mappings, the smallest mapping first, and at most 4 GiB of them.
  using Acceptor = std::function<bool(std::uintptr_t pointer, std::uintptr_t address)>;
  void find_pointers(std::set<std::uintptr_t> pointers, const Acceptor& accept) const;
  // Whether `is_match` accepts a word of the private mapping around `address`, up to that page. True without a mapping.
  bool has_word(std::uintptr_t address, const std::function<bool(std::uintptr_t word)>& is_match) const;

 private:
  FileDescriptor memory_;
};

}  // namespace libra
