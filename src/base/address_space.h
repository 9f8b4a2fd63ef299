#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

namespace libra {

inline std::uintptr_t get_page_size() { return ::sysconf(_SC_PAGESIZE); }

// Whether every page of the range has a mapping, with any protection.
inline bool is_range_mapped(std::uintptr_t address, std::size_t byte_count) {
  const std::uintptr_t page_address = address & -get_page_size();
  if (address + byte_count < address) return false;
  return ::msync(reinterpret_cast<void*>(page_address), address - page_address + byte_count, MS_ASYNC) == 0 ||
         errno != ENOMEM;
}

}  // namespace libra
