// Faults that only the program can cause, each requested by a signal to one rank:
// SIGUSR1 computes for 20 s, SIGUSR2 exits without MPI_Finalize, SIGURG deadlocks some ranks, and SIGWINCH
// delays the exit after an error by 60 s.
#pragma once

#include "model.h"

namespace audit {

void install_signal_handlers();
void compute_if_requested();
void delay_exit_if_requested();
bool is_deadlock_requested();

// A seeded ring of ranks receives from each other while the rest keep running. Collective; ends the rank.
[[noreturn]] void enter_deadlock(const Model& model);

}  // namespace audit
