// What every agent of a job needs to know. The launcher derives it from the command line.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "affinity/binding_policy.h"
#include "agent/checkpoints/checkpoint_mode.h"
#include "balance/balance_settings.h"
#include "base/clock.h"
#include "base/codec.h"
#include "base/placement.h"
#include "base/resume_evidence.h"
#include "process/environment.h"
#include "progress/slow_host_mode.h"
#include "storage/command.h"
#include "storage/redundancy_layout.h"
#include "storage/start_mode.h"
#include "transport/network_mode.h"

namespace libra {

// One section of "mpiexec A : B".
struct Program {
  int rank_count = 0;
  std::vector<std::string> arguments;
  std::string working_directory;  // empty for that of the launcher
  Environment environment;        // additions

  LIBRA_FIELDS(rank_count, arguments, working_directory, environment)
};

struct JobDescription {
  Placement placement;
  int spare_count = 0;
  OmittedHosts omitted_hosts;
  std::vector<Program> programs;     // in rank order
  std::string checkpoint_directory;  // may be empty
  std::string archive_directory;     // may be empty
  StartMode start_mode = StartMode::kFresh;
  bool is_image_resume = false;  // known to the launcher
  RollbackRequest rollback;
  std::vector<std::string> rollback_exclusions;
  int checkpoint_redundancy = storage::RedundancyLayout::kDefaultLossCount;
  CheckpointMode checkpoint_mode = CheckpointMode::kAuto;
  double checkpoint_interval_s = 0;  // between images; 0 selects it from their cost
  double checkpoint_pacing_s = 70;   // the longest time for which a save waits for idle cores
  double node_mtbf_days = 150;
  int max_restarts = 0;
  bool should_restart_on_survivors = true;
  bool is_join_mode = false;
  bool is_on_one_host = false;  // known to the launcher
  double failure_timeout_s = 10;
  double progress_timeout_s = 0;  // zero for none
  double grace_period_s = 30;
  double join_timeout_s = 120;
  double restart_timeout_s = 120;
  double storage_timeout_s = 60;
  double time_limit_s = 0;  // from the agent's start; zero for none
  bool is_time_limit_explicit = false;
  bool is_strict_send = false;
  NetworkMode network_mode = NetworkMode::kAuto;
  std::string fabric = kAutomaticFabric;
  // What a checkpoint records: the path and arguments of each program. Empty if they are unknown.
  std::vector<std::string> command;
  storage::ArgumentPaths argument_paths;
  std::string resume_command;  // empty if mpiexec cannot resume the job
  std::string resume_or_start_command;
  std::string original_command;
  BindingPolicy binding;
  BalanceSettings balance;
  SlowHostMode slow_host_mode = SlowHostMode::kMove;
  bool should_print_bindings = false;
  bool should_print_report = false;
  std::string output_label;               // starts each line of a rank, with its number for "%r"
  std::string network_description;        // for the report; each launcher or relay sets it
  std::string report_path;                // for JSON; may be empty
  std::optional<std::string> input_copy;  // all of stdin, if rank 0 can have it without the launcher

  bool is_profiled() const { return should_print_report || !report_path.empty(); }
  int get_slot_count() const { return placement.get_node_count() + spare_count; }
  std::string get_node_directory(int slot) const { return format_text("{}/node-{}", checkpoint_directory, slot); }

  // Returns the last line of a job that has failed, or nothing. A save may have been confirmed without the caller's
  // knowledge, so the absence of a checkpoint is never certain.
  std::string format_resume_hint(bool is_checkpoint_known) const {
    if (resume_command.empty()) return "";
    // Until the job has recorded the rollback, --resume would take the checkpoint that it was to give up.
    if (!is_checkpoint_known && rollback.is_set()) return "to resume, run: " + original_command;
    if (is_checkpoint_known || start_mode == StartMode::kResume) return "to resume, run: " + resume_command;
    // --resume-or-start would continue from the checkpoint that this job was to discard.
    if (start_mode == StartMode::kDiscard) {
      return "this job may have saved no checkpoint; in that case repeat its command, otherwise run: " + resume_command;
    }
    return "this job may have saved no checkpoint; to resume or else start afresh, run: " + resume_or_start_command;
  }

  LIBRA_FIELDS(placement, spare_count, omitted_hosts, programs, checkpoint_directory, archive_directory, start_mode,
               is_image_resume, rollback, checkpoint_redundancy, checkpoint_mode, checkpoint_interval_s,
               checkpoint_pacing_s, node_mtbf_days, max_restarts, should_restart_on_survivors, is_join_mode,
               is_on_one_host, storage_timeout_s, command, argument_paths, failure_timeout_s, progress_timeout_s,
               grace_period_s, join_timeout_s, restart_timeout_s, is_strict_send, network_mode, fabric, resume_command,
               resume_or_start_command, original_command, binding, balance, slow_host_mode, should_print_bindings,
               should_print_report, report_path, input_copy, rollback_exclusions, time_limit_s, is_time_limit_explicit,
               output_label)
};

inline Duration convert_to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace libra
