// The times at which an agent passes the phases of a restart. tools/summarize_phases.py combines the logs of all hosts.
#pragma once

namespace libra {

// Appends "UNIX_TIME PID NAME" to the file that LIBRA_PHASE_LOG names. Does nothing without that variable. Thread-safe.
void record_phase(const char* name);

}  // namespace libra
