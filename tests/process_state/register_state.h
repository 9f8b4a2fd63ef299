// Checks the vector registers and the floating-point environment of an x86-64 thread.
#pragma once

// The checks compare with the state that this leaves. `mode` is one of:
// - "default": no exception flag is set;
// - "flags": all are set;
// - "traps": every exception traps;
// - "modes": odd ranks round upwards, flush subnormal numbers to zero and limit the x87 unit to 53 bits.
// Exits with status 77 if the processor does not report whether the upper halves of the YMM registers are in use.
void set_register_state(const char* mode);

// Exits with status 1 and a message that names `call` if an upper half is in use or the environment has changed.
// No function of libc may run between the call and this check, since some clear the upper halves.
void check_register_state(const char* call);
