// Separates the library's arithmetic from the program's floating-point environment.
//
// Within a scope the calling thread rounds to nearest, keeps subnormal numbers and traps on no exception. Afterwards it
// has its previous modes and exception flags. A compiler may move arithmetic on registers across the ends of a scope,
// so the arithmetic belongs in a function that is not inlined, or between a load and a store.
#pragma once

#include <cfenv>
#include <cstdint>

namespace libra {

class FloatingPointScope {
 public:
  FloatingPointScope() {
    std::fegetenv(&previous_environment_);
    std::fesetenv(FE_DFL_ENV);
  }
  FloatingPointScope(const FloatingPointScope&) = delete;
  FloatingPointScope& operator=(const FloatingPointScope&) = delete;
  ~FloatingPointScope() { std::fesetenv(&previous_environment_); }

 private:
  std::fenv_t previous_environment_;
};

#ifdef __x86_64__
// For arithmetic on float and double only. It skips the x87 state, which is slow to save and load.
class FastFloatingPointScope {
 public:
  FastFloatingPointScope() {
    asm volatile("stmxcsr %0" : "=m"(previous_mxcsr_));
    if ((previous_mxcsr_ & ~kExceptionFlags) != kDefaultMxcsr) [[unlikely]] {
      load_mxcsr(kDefaultMxcsr | (previous_mxcsr_ & kExceptionFlags));
    }
  }
  FastFloatingPointScope(const FastFloatingPointScope&) = delete;
  FastFloatingPointScope& operator=(const FastFloatingPointScope&) = delete;
  ~FastFloatingPointScope() { load_mxcsr(previous_mxcsr_); }

 private:
  static constexpr std::uint32_t kExceptionFlags = 0x3f;
  static constexpr std::uint32_t kDefaultMxcsr = 0x1f80;

  static void load_mxcsr(const std::uint32_t& value) { asm volatile("ldmxcsr %0" : : "m"(value) : "memory"); }

  std::uint32_t previous_mxcsr_;
};
#else
using FastFloatingPointScope = FloatingPointScope;
#endif

}  // namespace libra
