#pragma once

namespace libra {

// Starts to take the cache line from the other cores, so that a later store need not wait for it.
inline void prefetch_for_write(const void* address) {
#if defined(__x86_64__)
  asm volatile("prefetchw %0" ::"m"(*static_cast<const char*>(address)));  // The builtin needs -mprfchw.
#else
  __builtin_prefetch(address, 1);
#endif
}

}  // namespace libra
