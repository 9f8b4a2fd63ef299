// The signals that concern a whole job, and how a relay passes them to its agent.
#pragma once

#include <csignal>
#include <vector>

#include "base/clock.h"
#include "process/signal_reader.h"

namespace libra {

// The processes of a job that are signalled together get their signals within this time.
inline constexpr Duration kMaxSignalSkew = std::chrono::seconds(2);
// A signal that takes two paths to one process arrives twice within this time.
inline constexpr Duration kDuplicateSignalInterval = std::chrono::seconds(1);

// Its value is a signal that Slurm has sent to the job step. Unlike that signal, it cannot merge with a pending one.
inline int get_relay_signal() { return SIGRTMIN; }

inline bool is_termination_signal(int signal_number) {
  return signal_number == SIGINT || signal_number == SIGTERM || signal_number == SIGQUIT || signal_number == SIGHUP;
}

// These only go to the ranks.
inline bool is_user_signal(int signal_number) { return signal_number == SIGUSR1 || signal_number == SIGUSR2; }

// Returns both kinds and `other_signals`.
inline std::vector<int> list_job_signals(std::vector<int> other_signals) {
  for (int signal_number = 1; signal_number <= SIGSYS; ++signal_number) {
    if (is_termination_signal(signal_number) || is_user_signal(signal_number)) other_signals.push_back(signal_number);
  }
  if (is_signal_ignored(SIGHUP)) std::erase(other_signals, SIGHUP);  // nohup
  return other_signals;
}

}  // namespace libra
