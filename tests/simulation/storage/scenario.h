// A seeded history of one checkpoint directory: attempts that save, are interrupted at a random event or disk
// operation, and lose power, memory or disks. New jobs resume on other node counts, or discard.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace libra::storage {

// A defect that is injected below the protocols, to show that the simulation detects it.
enum class SeededBug { kNone, kNoFileSync, kNoDirectorySync, kNoAttemptRecord, kCommitOnFirstNodeOnly };

struct ScenarioOptions {
  std::uint64_t seed = 0;
  int node_count = 0;  // 0 draws a small count
  int attempt_count = 10;
  SeededBug bug = SeededBug::kNone;
  bool has_unchanged_pages = false;  // see evolving_state.h
  bool may_skip_holders = false;     // as if the state were large
  bool has_lanes = false;            // the same, with more ranks and threads per node
};

// How often each kind of event has happened.
using Coverage = std::map<std::string, std::int64_t>;

// Throws PromiseViolation.
void run_scenario(const ScenarioOptions& options, Coverage& coverage);

}  // namespace libra::storage
