#include "membership/report.h"

#include <algorithm>

#include "base/rank_list.h"

namespace libra::membership {
namespace {

// These limits keep a verdict within the 511 bytes of an MPI error string.
constexpr std::size_t kMaxRankListLength = 180;
constexpr std::size_t kMaxNodeListLength = 120;
constexpr std::size_t kMaxHostListLength = 120;
constexpr std::size_t kMaxFatalErrorCount = 16;

void append_item(std::string& text, const char* separator, const std::string& item) {
  if (!text.empty() && !item.empty()) text += separator;
  text += item;
}

std::vector<int> list_named_nodes(const Verdict& verdict, const View& view, int member_index) {
  const bool names_other_side = verdict.kind == VerdictKind::kEvenSplit && verdict.node_indices.contains(member_index);
  std::vector<int> node_indices;
  for (int node_index = 0; node_index < view.get_node_count(); ++node_index) {
    if (verdict.node_indices.contains(node_index) != names_other_side) node_indices.push_back(node_index);
  }
  return node_indices;
}

std::string describe_finding(const Verdict& verdict, int member_index) {
  if (verdict.kind == VerdictKind::kExited) return "unreachable, agent exited";
  const std::string finding = format_text("unreachable for {:.1f} s", verdict.silence_s);
  if (verdict.kind == VerdictKind::kLinkCut) return finding + " from each other";
  const bool is_cut_off = verdict.kind == VerdictKind::kMinority && verdict.node_indices.contains(member_index);
  return is_cut_off ? finding + ", cut off from the majority" : finding;
}

std::vector<FatalError> merge_fatal_errors(const std::vector<AttemptResult>& results) {
  std::vector<FatalError> errors;
  std::map<std::string, std::size_t> indices_by_text;
  for (const AttemptResult& result : results) {
    for (const FatalError& error : result.fatal_errors) {
      const auto [entry, is_new] = indices_by_text.try_emplace(error.text, errors.size());
      if (is_new) errors.push_back({error.error_class, error.text});
      std::vector<int>& ranks = errors[entry->second].ranks;
      ranks.insert(ranks.end(), error.ranks.begin(), error.ranks.end());
    }
  }
  return errors;
}

std::string format_fatal_errors(const std::vector<FatalError>& errors) {
  std::string text;
  for (std::size_t index = 0; index < std::min(errors.size(), kMaxFatalErrorCount); ++index) {
    const FatalError& error = errors[index];
    append_item(text, "\n", format_text("fatal error on {}: {}", format_rank_list(error.ranks), error.text));
  }
  if (errors.size() > kMaxFatalErrorCount) {
    text += format_text("\n... ({} distinct fatal errors)", errors.size());
  }
  return text;
}

std::optional<JobProfile> extend_profile(const View& view, const std::vector<AttemptResult>& results) {
  const auto has_profile = [](const AttemptResult& result) { return result.profile.has_value(); };
  if (!view.profile && std::ranges::none_of(results, has_profile)) return std::nullopt;
  std::vector<AttemptProfile> nodes;
  for (const AttemptResult& result : results) {
    if (result.profile) nodes.push_back(*result.profile);
  }
  JobProfile job = view.profile.value_or(JobProfile());
  job.append_attempt(view.roster.get_restart_count(), view.roster.move_count, nodes);
  return job;
}

}  // namespace

std::string format_node_list(const std::vector<int>& node_numbers) {
  return node_numbers.empty() ? "" : format_rank_list(node_numbers, kMaxNodeListLength, "node");
}

std::string format_node_list(const View& view, std::vector<int> node_indices) {
  for (int& index : node_indices) index = view.roster.node_numbers[index];
  return format_node_list(node_indices);
}

std::string format_host_list(const std::vector<Member>& members) {
  std::string hosts;
  for (const Member& member : members) {
    if (!hosts.empty() && hosts.size() + member.host_name.size() > kMaxHostListLength) return hosts + ", ...";
    append_item(hosts, ", ", member.host_name);
  }
  return hosts;
}

void append_line(std::string& text, const std::string& line) { append_item(text, "\n", line); }

StopCause describe_cause(const Cause& cause, const View& view, int member_index) {
  if (const auto* reported_cause = std::get_if<StopCause>(&cause)) return *reported_cause;
  const auto& verdict = std::get<Verdict>(cause);
  const std::vector<int> node_indices = list_named_nodes(verdict, view, member_index);
  const Placement& placement = view.roster.placement;
  StopCause described;
  described.failure_kind = verdict.kind == VerdictKind::kLinkCut ? FailureKind::kCutLink : FailureKind::kLostNode;
  std::vector<Member> hosts;
  for (const int node_index : node_indices) {
    hosts.push_back(view.get_member(node_index));
    for (int rank = placement.get_first_rank(node_index); rank < placement.get_first_rank(node_index + 1); ++rank) {
      described.failed_ranks.push_back(rank);
    }
  }
  described.text = format_text("{} failed: {} ({}) {}", format_rank_list(described.failed_ranks, kMaxRankListLength),
                               format_node_list(view, node_indices), format_host_list(hosts),
                               describe_finding(verdict, member_index));
  return described;
}

StopCause describe_cause_for_job(const Cause& cause, const View& view, int member_index) {
  constexpr int kMajorityMemberIndex = -1;  // No verdict contains it.
  const auto* verdict = std::get_if<Verdict>(&cause);
  const bool has_majority = verdict != nullptr && verdict->kind == VerdictKind::kMinority;
  return describe_cause(cause, view, has_majority ? kMajorityMemberIndex : member_index);
}

std::optional<StopCause> describe_further_failures(const StopState& state, const View& view, int member_index) {
  if (!state.cause) return std::nullopt;
  const StopCause cause = describe_cause(*state.cause, view, member_index);
  if (cause.kind == StopKind::kAbort) return std::nullopt;
  const Verdict exits{VerdictKind::kExited, state.exited_members};
  RankSet ranks = state.failed_ranks;
  ranks.merge(RankSet(describe_cause(exits, view, member_index).failed_ranks));
  ranks.subtract(RankSet(cause.failed_ranks));
  if (ranks.is_empty()) return std::nullopt;
  StopCause failure{.failed_ranks = ranks.list_ranks()};
  failure.text = format_rank_list(failure.failed_ranks, kMaxRankListLength) + " failed before the job had stopped";
  return failure;
}

JobOutcome summarize_attempt(const View& view, const std::optional<StopCause>& cause,
                             const std::vector<AttemptResult>& results) {
  const std::string error_text = format_fatal_errors(merge_fatal_errors(results));
  JobOutcome outcome{.profile = extend_profile(view, results)};
  const auto revision =
      std::ranges::find_if(results, [](const auto& result) { return result.revised_cause.has_value(); });
  if (revision != results.end()) {
    outcome.exit_status = revision->revised_cause->exit_status;
    outcome.text = revision->revised_cause->text;
  } else if (cause) {
    outcome.exit_status = cause->exit_status;
    if (error_text.find(cause->text) == std::string::npos) outcome.text = cause->text;
  } else {
    const auto failed = std::ranges::find_if(results, [](const auto& result) { return result.exit_status != 0; });
    if (failed != results.end()) outcome.exit_status = failed->exit_status;
  }
  append_item(outcome.text, "\n", error_text);
  return outcome;
}

JobOutcome add_restart_refusal(JobOutcome outcome, const std::string& reason) {
  append_item(outcome.text, "\n", reason);
  outcome.needs_resume_hint = true;
  return outcome;
}

std::string describe_host_replacement(int number, const Member& host, int fault_count,
                                      const std::optional<Member>& replacement) {
  const std::string reason = fault_count > 1 ? format_text("{} failures", fault_count) : "this failure";
  return format_text("node {} leaves {} after {}{}", number, host.host_name, reason,
                     replacement ? ", and continues on " + replacement->host_name : "");
}

std::string describe_survivor_placement(const RestartPlan& plan, const Placement& initial_placement) {
  double max_load = 1;
  for (int number = 0, index = 0; number < initial_placement.get_node_count(); ++number) {
    if (plan.hosts.vacant_node_numbers.contains(number)) continue;
    max_load = std::max(max_load, static_cast<double>(plan.hosts.placement->get_local_rank_count(index++)) /
                                      initial_placement.get_local_rank_count(number));
  }
  return format_text(
      "warning: no spare is left, so the ranks of {} run on the remaining nodes; a step may take {:.2g} times as long",
      format_node_list({plan.hosts.vacant_node_numbers.begin(), plan.hosts.vacant_node_numbers.end()}), max_load);
}

JobOutcome describe_join_timeout(const JobOptions& options, const std::string& missing_nodes) {
  const std::string prefix = format_text("--join-timeout of {:g} s expired", convert_to_seconds(options.join_timeout));
  if (!missing_nodes.empty()) return {1, format_text("{}: {} did not join", prefix, missing_nodes)};
  std::string addresses;
  for (const std::string& address : options.rendezvous_addresses) append_item(addresses, ",", address);
  return {1, format_text("{}: {} through --rendezvous {}", prefix,
                         options.slot == 0 ? "no agent answered" : "node 0 did not answer", addresses)};
}

JobOutcome describe_lost_contact(const JobOptions& options, Duration timeout) {
  return add_restart_refusal(
      {1}, format_text("the standby agent with --node-index {} has had no contact with its job for {:g} s",
                       options.slot, convert_to_seconds(timeout)));
}

JobOutcome describe_next_job(const JobOptions& options) {
  return add_restart_refusal(
      {1},
      format_text("the standby agent with --node-index {} has lost its job, and the other hosts have started another",
                  options.slot));
}

JobOutcome describe_failed_disk(const Member& requester, const std::string& error) {
  return {1, format_text("--node-index {} ({}) cannot join the running job, since its disk returns errors: {}",
                         requester.slot, requester.host_name, error)};
}

JobOutcome describe_duplicate_slot(const Member& holder) {
  return {1, format_text("--node-index {} is already in use by the agent at {} ({})", holder.slot, holder.address,
                         holder.host_name)};
}

JobOutcome describe_command_mismatch(const Member& requester, const Member& receiver) {
  return {1, format_text("--node-index {} cannot join the running job of --node-index {} ({}), which was started with "
                         "another program or other arguments",
                         requester.slot, receiver.slot, receiver.host_name)};
}

JobOutcome describe_directory_mismatch(const Member& spare, std::int64_t step) {
  return {1, format_text("the spare with --node-index {} ({}) belonged to a job that has saved step {} in another "
                         "--checkpoint-dir: resume that job with its directories, or run this command again to start "
                         "from the beginning",
                         spare.slot, spare.host_name, step)};
}

JobOutcome describe_past_command(const Member& requester) {
  return {1, format_text("--node-index {} has the program and arguments of a job that has ended, and the other hosts "
                         "are starting another; run the same command on every host",
                         requester.slot)};
}

JobOutcome describe_parameter_mismatch(const Member& requester, const Member& receiver) {
  return {1, format_text("the job parameters of --node-index {} differ from those of --node-index {} ({}); run the "
                         "same command on every host",
                         requester.slot, receiver.slot, receiver.host_name)};
}

}  // namespace libra::membership
