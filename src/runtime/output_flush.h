#pragma once

namespace libra {

// Writes out what the program has buffered in C streams and Fortran units, for an exit that runs no exit handlers.
void flush_program_output();

}  // namespace libra
