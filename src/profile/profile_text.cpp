#include "base/format.h"
#include "profile/profile_format.h"

namespace libra {
namespace {

constexpr std::array<const char*, kActivityCount> kActivityLabels{"computing", "point-to-point", "collectives",
                                                                  "checkpoints"};

std::string format_count(int count, const char* noun) {
  return format_text("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_share(const char* label, double seconds, const JobProfile& profile) {
  const double percentage = profile.elapsed_s > 0 ? 100 * seconds / profile.elapsed_s : 0;
  return format_text("  {:<30}{:>10.3f} s {:>5.1f}%\n", label, seconds, percentage);
}

std::string format_shares(const JobProfile& profile) {
  std::string text = "mean time per rank:\n";
  for (std::size_t index = 0; index < kActivityCount; ++index) {
    text += format_share(kActivityLabels[index], profile.mean_seconds[index], profile);
  }
  text += format_share("start-up, shutdown, restarts", profile.compute_remaining_seconds(), profile);
  if (profile.restart_count == 0) return text;
  return text + format_text("{} discarded {:.3f} s that no checkpoint had saved\n",
                            format_count(profile.restart_count, "restart"), profile.discarded_s);
}

std::string format_row(const std::string& label, const ActivitySeconds& seconds, const std::string& host_name) {
  std::string text = format_text("  {:<12}", label);
  for (const double value : seconds) text += format_text("{:>14.3f} s", value);
  return text + (host_name.empty() ? "" : "  ") + host_name + '\n';
}

std::string format_slowest_entries(const JobProfile& profile) {
  const AttemptProfile& attempt = profile.last_attempt;
  std::string text =
      format_text("slowest ranks and nodes{}:\n{:14}", profile.restart_count > 0 ? " of the last attempt" : "", "");
  for (const char* label : kActivityLabels) text += format_text("{:>16}", label);
  text += '\n' + format_row("mean", attempt.compute_mean_seconds(), "");
  for (const auto& [noun, entries] : {std::pair{"rank", &attempt.slowest_ranks}, {"node", &attempt.slowest_nodes}}) {
    for (const ProfileEntry& entry : *entries) {
      text += format_row(format_text("{} {}", noun, entry.index), entry.seconds, entry.host_name);
    }
  }
  return text;
}

}  // namespace

std::string format_profile_text(const JobProfile& profile, const Placement& placement) {
  std::string text =
      format_text("report: {} on {} ran for {:.3f} s\n", format_count(placement.get_rank_count(), "rank"),
                  format_count(profile.get_node_count(placement), "node"), profile.elapsed_s);
  const int measured_count = profile.last_attempt.rank_count;
  if (measured_count == 0 && profile.restart_count == 0) return text + "no rank that called MPI_Init was measured";
  text += format_shares(profile) + format_slowest_entries(profile);
  if (measured_count < placement.get_rank_count()) {
    text += format_text("only {} of the last attempt's ranks were measured\n", measured_count);
  }
  const auto [byte_count, rank] = profile.peak_unexpected;
  text += format_text("peak unexpected memory: {} bytes", byte_count);
  return byte_count > 0 ? text + format_text(" on rank {}", rank) : text;
}

}  // namespace libra
