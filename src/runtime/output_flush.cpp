#include "runtime/output_flush.h"

#include <pthread.h>

#include <cstdio>
#include <ctime>

// gfortran's FLUSH. It is null in a program without Fortran.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" [[gnu::weak, gnu::visibility("default")]] void _gfortran_flush_i4(const int* unit);

namespace libra {
namespace {

void* flush_fortran_units(void* /*argument*/) {
  // A null unit means all units except those of OPEN(NEWUNIT=), which count down from -10 and are reused.
  constexpr int kFirstNewUnit = -10;
  constexpr int kLastNewUnit = -4096;
  for (int unit = kFirstNewUnit; unit >= kLastNewUnit; --unit) _gfortran_flush_i4(&unit);
  _gfortran_flush_i4(nullptr);
  return nullptr;
}

}  // namespace

void flush_program_output() {
  std::fflush(nullptr);
  // An MPI call inside an I/O statement holds the lock of that unit, so another thread flushes, with a timeout.
  pthread_t thread{};
  if (_gfortran_flush_i4 == nullptr || ::pthread_create(&thread, nullptr, flush_fortran_units, nullptr) != 0) return;
  constexpr int kTimeoutSeconds = 2;
  timespec deadline{};
  ::clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += kTimeoutSeconds;
  ::pthread_timedjoin_np(thread, nullptr, &deadline);
}

}  // namespace libra
