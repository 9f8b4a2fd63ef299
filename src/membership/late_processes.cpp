#include "membership/late_processes.h"

#include <algorithm>

namespace libra::membership {
namespace {

std::set<std::uint64_t> list_saved_series(const Requester& requester) {
  std::set<std::uint64_t> ids;
  for (const auto& [id, series] : requester.stored_checkpoints.series) {
    if (series.summary.last_version != 0) ids.insert(id);
  }
  return ids;
}

// Whether half of the nodes have another command and directory than `holder`, and no record of its last job. A new
// host that must resume may be waiting for the checkpoint of `holder`, unless a host with its command has another.
bool has_other_job_begun(const Requester& holder, const std::vector<const Requester*>& applicants, int node_count) {
  const std::set<std::uint64_t> holder_series = list_saved_series(holder);
  std::set<std::uint64_t> commands_with_other_series;
  for (const Requester* other : applicants) {
    if (!std::ranges::includes(holder_series, list_saved_series(*other)))
      commands_with_other_series.insert(other->member.command_digest);
  }
  const auto is_of_other_job = [&](const Requester* other) {
    const bool may_await_holder = other->needs_stored_checkpoint && !holder_series.empty() &&
                                  list_saved_series(*other).empty() &&
                                  !commands_with_other_series.contains(other->member.command_digest);
    return other->member.slot < node_count && !may_await_holder &&
           other->member.command_digest != holder.member.command_digest &&
           other->member.directory_digest != holder.member.directory_digest &&
           other->claim.common_command.job_id != holder.claim.common_command.job_id;
  };
  return node_count <= 2 * std::ranges::count_if(applicants, is_of_other_job);
}

}  // namespace

std::set<std::uint64_t> list_late_commands(const std::vector<const Requester*>& applicants, int node_count) {
  using JobCommand = std::pair<std::uint64_t, std::uint64_t>;  // job id and command digest
  // Of the hosts that have seen the end of that job, in it and now.
  std::set<JobCommand> past_commands;
  std::set<JobCommand> next_commands;
  std::map<std::uint64_t, int> applicant_counts;  // by command digest
  std::set<std::uint64_t> checked_job_ids;
  std::set<std::uint64_t> digests;
  for (const Requester* applicant : applicants) {
    const std::uint64_t digest = applicant->member.command_digest;
    ++applicant_counts[digest];
    if (const PastCommand& past = applicant->claim.past_command; past.job_id != 0) {
      past_commands.emplace(past.job_id, past.command_digest);
      next_commands.emplace(past.job_id, digest);
    }
    const PastCommand& common = applicant->claim.common_command;
    if (common.job_id != 0 && common.command_digest == digest && checked_job_ids.insert(common.job_id).second &&
        has_other_job_begun(*applicant, applicants, node_count))
      digests.insert(digest);
  }
  for (const JobCommand& command : past_commands) {
    if (!next_commands.contains(command) && applicant_counts.contains(command.second)) digests.insert(command.second);
  }
  // If jobs alternate between commands, the record of a late process names that of the next job.
  if (digests.size() == applicant_counts.size())
    digests.erase(
        std::ranges::max_element(applicant_counts, {}, [](const auto& entry) { return entry.second; })->first);
  return digests;
}

}  // namespace libra::membership
