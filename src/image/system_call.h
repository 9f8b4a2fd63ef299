// System calls that bypass the C library, and so errno, cancellation, thread-local storage and any interposed function.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace libra {

// Returns the result, or the negated error number. It is always inlined, for code that runs from a copy.
template <typename A = long, typename B = long, typename C = long, typename D = long, typename E = long,
          typename F = long>
[[gnu::always_inline]] inline long invoke_system_call(long number, A a = 0, B b = 0, C c = 0, D d = 0, E e = 0,
                                                      F f = 0) {
#ifdef __x86_64__
  // NOLINTBEGIN(google-readability-casting): the arguments are integers and pointers.
  const long arguments[] = {(long)a, (long)b, (long)c, (long)d, (long)e, (long)f};
  // NOLINTEND(google-readability-casting)
  register long fourth asm("r10") = arguments[3];
  register long fifth asm("r8") = arguments[4];
  register long sixth asm("r9") = arguments[5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r11", "memory");
  return number;
#else
  const int previous_error = errno;
  long result = ::syscall(number, a, b, c, d, e, f);
  if (result == -1) result = -errno;
  errno = previous_error;
  return result;
#endif
}

}  // namespace libra
