// Faults that only the program can cause, each requested by a signal to one rank:
// SIGUSR1 computes for --compute-s, SIGUSR2 exits without MPI_Finalize, SIGURG deadlocks some ranks, and SIGWINCH
// delays the exit after an error by 60 s.
#pragma once

#include <chrono>
#include <filesystem>

#include "model.h"

namespace audit {

void install_signal_handlers();
void compute_if_requested(std::chrono::seconds duration);
// Sleeps for 3 s if `directory` has the file slow-HOST for the present host.
void delay_step_on_slow_host(const std::filesystem::path& directory);
void delay_exit_if_requested();
bool is_deadlock_requested();

// A seeded ring of ranks receives from each other while the rest keep running. Collective; ends the rank.
[[noreturn]] void enter_deadlock(const Model& model);

}  // namespace audit
