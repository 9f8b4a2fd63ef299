// The texts that membership produces for users.
#pragma once

#include "membership/messages.h"

namespace libra::membership {

// Returns "node 2" or "nodes 0,4-7", or an empty string for no nodes.
std::string format_node_list(const std::vector<int>& node_numbers);
std::string format_node_list(const View& view, std::vector<int> node_indices);
std::string format_host_list(const std::vector<Member>& members);

void append_line(std::string& text, const std::string& line);

// The error that member `member_index` raises for `cause`.
StopCause describe_cause(const Cause& cause, const View& view, int member_index);

// The same for a text that the launchers of both sides may print, so it never says "cut off from the majority".
StopCause describe_cause_for_job(const Cause& cause, const View& view, int member_index);
// The ranks that have failed, or lost their agent, although the cause of `state` does not name them. There are none
// after an abort.
std::optional<StopCause> describe_further_failures(const StopState& state, const View& view, int member_index);

// The cause, if any, and each distinct fatal error once with all of its ranks.
JobOutcome summarize_attempt(const View& view, const std::optional<StopCause>& cause,
                             const std::vector<AttemptResult>& results);

// Appends to `outcome` why the job is not restarted, and asks for the command that resumes it.
JobOutcome add_restart_refusal(JobOutcome outcome, const std::string& reason);

// Why the host of node `number` stands by in the next attempt.
std::string describe_host_replacement(int number, const Member& host, int fault_count,
                                      const std::optional<Member>& replacement);

// The warning for a plan that has a placement of its own.
std::string describe_survivor_placement(const RestartPlan& plan, const Placement& initial_placement);

// `missing_nodes` is empty if no agent has answered.
JobOutcome describe_join_timeout(const JobOptions& options, const std::string& missing_nodes);
JobOutcome describe_lost_contact(const JobOptions& options, Duration timeout);
JobOutcome describe_next_job(const JobOptions& options);
JobOutcome describe_failed_disk(const Member& requester, const std::string& error);
JobOutcome describe_duplicate_slot(const Member& holder);
JobOutcome describe_command_mismatch(const Member& requester, const Member& receiver);
JobOutcome describe_directory_mismatch(const Member& spare, std::int64_t step);
JobOutcome describe_past_command(const Member& requester);
JobOutcome describe_parameter_mismatch(const Member& requester, const Member& receiver);

}  // namespace libra::membership
