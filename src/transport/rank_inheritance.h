// A rank inherits descriptors, and variables with their numbers, from its launcher. A wrapper between the two can lose
// either, and the rank must then fail instead of running as a one-rank job.
#pragma once

namespace libra {

inline constexpr const char* kAgentProcessName = "libra-agent";
inline constexpr const char* kSegmentFileName = "libra-node";

// In a program that a rank has started after its MPI_Init, removes the variables of descriptors that this rank has
// taken.
void discard_stale_inheritance();

// Throws Error unless `descriptor`, the value of `variable`, is open.
void check_inherited_descriptor(const char* variable, int descriptor);

// Returns whether an agent has passed its descriptors to this process. An empty variable says that another process has
// taken them. Throws Error if the variable is missing in a descendant of an agent or with the segment open.
bool has_inherited_segment();

}  // namespace libra
