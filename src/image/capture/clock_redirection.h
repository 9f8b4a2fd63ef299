// The vDSO and the clocks of a restored process.
//
// The vDSO belongs to one kernel, but the C library has the addresses of its functions. The image therefore keeps the
// process's first vDSO as ordinary memory, and a restore turns each entry into a jump to the current one. On its way,
// clock_gettime adds offsets, so that the monotonic clocks and the process's CPU clock go on from their saved values.
// The time between the save and the restore counts as elapsed.
#pragma once

#include <cstdint>

#include "image/capture/refusal.h"

namespace libra::image {

// Call it before the first freeze.
void locate_vdso();

// Whether an image would lack the code at `address`, or the rest of that function would use stale values.
bool is_in_clock_code(std::uintptr_t address);

void save_clocks();
void restore_clocks(std::uintptr_t vdso_address, Refusal& refusal);

// CLOCK_MONOTONIC as the process reads it, less the kernel's. It stays 0 through restores on the same host.
std::int64_t get_monotonic_offset_ns();

}  // namespace libra::image
