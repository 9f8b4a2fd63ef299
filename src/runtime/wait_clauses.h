// Translates the waits of this rank into its part of the wait-for graph.
#pragma once

#include "deadlock/wait_report.h"
#include "p2p/engine.h"

namespace libra {

// Fills the clauses and the limit texts of `report`. An inconclusive report also gets the waits of other threads.
void add_wait_clauses(const Engine& engine, const Wait& wait, WaitReport& report);

}  // namespace libra
