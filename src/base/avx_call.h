// The only way from the library's SSE2 code into a function that uses AVX.
//
// While the upper halves of the YMM registers are in use, SSE instructions run several times slower on many processors,
// in the program too. Compilers do not reliably clear them: GCC omits vzeroupper at -O1 and -Os, and in some local
// functions at -O2. journal/process-state.md has the details.
#pragma once

#ifdef __x86_64__

namespace libra {

// The caller has checked that the processor supports the instructions of `function`.
template <typename Function, typename... Arguments>
auto call_avx_function(Function function, Arguments... arguments) {
  struct UpperHalfClearer {
    ~UpperHalfClearer() { asm volatile("vzeroupper" ::: "memory"); }
  } const clearer;
  return function(arguments...);
}

}  // namespace libra

#endif
