#include "register_state.h"

#include <cpuid.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kUnsupportedStatus = 77 };
// The XSAVE components with the upper halves of YMM0-15 and of ZMM0-15.
enum { kUpperHalfComponents = 1 << 2 | 1 << 6 };
enum { kExceptionFlags = 0x3f, kMxcsrMasks = 0x1f80, kMxcsrRoundUp = 0x4000, kMxcsrFlushToZero = 0x8040 };
enum { kX87Default = 0x37f, kX87RoundUpTo53Bits = 0xa7f };

typedef struct {
  uint32_t mxcsr;
  uint16_t x87_control;
  uint16_t x87_flags;
} Environment;

static Environment expected_environment;

static uint32_t read_upper_halves_in_use(void) {
  uint32_t components = 0;
  __asm__ volatile("xgetbv" : "=a"(components) : "c"(1) : "edx");
  return components & kUpperHalfComponents;
}

static bool reports_upper_halves(void) {
  unsigned registers[4] = {0};
  __get_cpuid_count(0xd, 1, &registers[0], &registers[1], &registers[2], &registers[3]);
  if (!__builtin_cpu_supports("avx2") || (registers[0] & 1 << 2) == 0) return false;
  __asm__ volatile("vpcmpeqd %%ymm0, %%ymm0, %%ymm0" ::: "xmm0");
  const bool reports_use = read_upper_halves_in_use() != 0;
  __asm__ volatile("vzeroupper");
  return reports_use && read_upper_halves_in_use() == 0;
}

static Environment read_environment(void) {
  Environment environment = {0};
  __asm__ volatile("stmxcsr %0; fnstcw %1; fnstsw %2"
                   : "=m"(environment.mxcsr), "=m"(environment.x87_control), "=m"(environment.x87_flags));
  environment.x87_flags &= kExceptionFlags;
  return environment;
}

void set_register_state(const char* mode) {
  if (!reports_upper_halves()) _Exit(kUnsupportedStatus);
  const char* rank = getenv("LIBRA_RANK");
  Environment environment = {kMxcsrMasks, kX87Default, 0};
  if (strcmp(mode, "flags") == 0) environment.mxcsr |= kExceptionFlags;
  if (strcmp(mode, "traps") == 0) environment = (Environment){0, kX87Default & ~kExceptionFlags, 0};
  if (strcmp(mode, "modes") == 0 && rank != NULL && atoi(rank) % 2 == 1) {
    environment = (Environment){kMxcsrMasks | kMxcsrRoundUp | kMxcsrFlushToZero, kX87RoundUpTo53Bits, 0};
  }
  __asm__ volatile("fnclex; ldmxcsr %0; fldcw %1" : : "m"(environment.mxcsr), "m"(environment.x87_control));
  expected_environment = read_environment();
}

void check_register_state(const char* call) {
  const uint32_t components = read_upper_halves_in_use();
  const Environment actual = read_environment();
  if (components == 0 && memcmp(&actual, &expected_environment, sizeof actual) == 0) return;
  fprintf(stderr,
          "after %s: upper halves in use=%#x mxcsr=%#x (expected %#x) x87 control=%#x (expected %#x) flags=%#x\n", call,
          components, actual.mxcsr, expected_environment.mxcsr, actual.x87_control, expected_environment.x87_control,
          actual.x87_flags);
  _Exit(1);
}
