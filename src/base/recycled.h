#pragma once

#include <cstddef>
#include <new>
#include <utility>

namespace libra {

// Base of a final class T whose objects are allocated for every message. Freed objects stay on a list for reuse.
// Like RefCounted, it is not thread-safe. AddressSanitizer builds use the heap, so that stale accesses are found.
template <typename T>
class Recycled {
#ifndef __SANITIZE_ADDRESS__
 public:
  static void* operator new(std::size_t byte_count) {
    return free_list == nullptr ? ::operator new(byte_count) : std::exchange(free_list, free_list->next);
  }
  static void operator delete(void* address) { free_list = ::new (address) FreeObject{free_list}; }

 private:
  struct FreeObject {
    FreeObject* next;
  };

  static inline FreeObject* free_list = nullptr;
#endif
};

}  // namespace libra
