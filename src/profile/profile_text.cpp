#include "base/count_text.h"
#include "base/format.h"
#include "profile/profile_format.h"

namespace libra {
namespace {

constexpr std::array<const char*, kActivityCount> kActivityLabels{"computing", "point-to-point", "collectives",
                                                                  "checkpoints"};

std::string format_share(const char* label, double seconds, const JobProfile& profile) {
  const double percentage = profile.elapsed_s > 0 ? 100 * seconds / profile.elapsed_s : 0;
  return format_text("  {:<30}{:>10.3f} s {:>5.1f}%\n", label, seconds, percentage);
}

std::string format_shares(const JobProfile& profile) {
  std::string text = "mean time per rank:\n";
  for (std::size_t index = 0; index < kActivityCount; ++index) {
    text += format_share(kActivityLabels[index], profile.mean_seconds[index], profile);
  }
  return text + format_share("start-up, shutdown, restarts", profile.compute_remaining_seconds(), profile);
}

std::string format_moves(const JobProfile& profile) {
  std::string text = format_text("{} paused the ranks for {:.3f} s, at most {:.3f} s at a time:\n ",
                                 format_count(profile.move_count, "move"), profile.move_pauses.get_total_s(),
                                 profile.longest_move_pause_s);
  for (std::size_t index = 0; index < kPausePhaseNames.size(); ++index) {
    text += format_text("{} {} {:.3f} s", index == 0 ? "" : ",", kPausePhaseNames[index],
                        profile.move_pauses.compute_phase_s(index));
  }
  return text + '\n';
}

std::string format_interruptions(const JobProfile& profile) {
  std::string text;
  if (const SaveProfile& saves = profile.saves; saves.count > 0) {
    text += format_text("{} took a mean of {:.3f} s until confirmed, and at most {:.3f} s\n",
                        format_count(saves.count, "save"), saves.total_s / saves.count, saves.longest_s);
    if (saves.compared_s > 0) {
      const double lost_share = saves.delay_s / saves.compared_s;
      text +=
          format_text("  meanwhile the program ran at {:.0f}% of its speed between saves, which cost about {:.1f} s\n",
                      100 * (1 - lost_share), std::max(lost_share, 0.0) * saves.total_s);
    }
  }
  if (profile.restart_count > 0) {
    text += format_text("{} discarded {:.3f} s that no checkpoint had saved, and took {:.3f} s\n",
                        format_count(profile.restart_count, "restart"), profile.discarded_s, profile.recovery_s);
  }
  return profile.move_count > 0 ? text + format_moves(profile) : text;
}

std::string format_steps(const JobProfile& profile, int node_count) {
  const StepTable& steps = profile.steps;
  constexpr std::array<const char*, kPhaseCount> kPhaseLabels{"exchange", "computation", "collective"};
  if (steps.sample_count == 0) return "";
  std::string text = format_text("mean of {} of {} steps, each up to the end of a collective call:\n",
                                 steps.sample_count, steps.step_count);
  text += format_text("  {:<12}{:>16}{:>16}{:>16}{:>16}\n", "finished on", "half", "90%", "all nodes", "long tail");
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    const auto [half_s, ninety_percent_s, last_s] = steps.phases[index];
    text += format_text("  {:<12}{:>14.6f} s{:>14.6f} s{:>14.6f} s{:>14.6f} s\n", kPhaseLabels[index], half_s,
                        ninety_percent_s, last_s, last_s - ninety_percent_s);
  }
  if (node_count == 1) return text;
  const char* host_prefix = profile.move_count + profile.restart_count > 0 ? "at the end on " : "";
  for (const LateNode& node : steps.late_nodes) {
    text += format_text("  last in {}: node {} ({}{})\n", format_count(node.step_count, "step"), node.node_number,
                        host_prefix, node.host_name);
  }
  return text;
}

std::string format_slow_hosts_and_links(const JobProfile& profile) {
  constexpr double kMinSlowLinkFactor = 2;
  constexpr double kMinSlowLinkExcessS = 0.001;
  std::string text;
  for (const SlowHostProfile& host : profile.slow_hosts) {
    text += format_text("slow host: {} ran node {} at {:.0f}% of the others' speed\n", host.host_name, host.node_number,
                        100 * host.relative_speed);
  }
  const double mean_s = profile.last_attempt.compute_mean_round_trip_s();
  for (const LinkProfile& link : profile.last_attempt.slowest_links) {
    if (link.compute_delay_s() < kMinSlowLinkFactor * mean_s + kMinSlowLinkExcessS) continue;
    text += format_text("slow link: {} to {} has a round trip of {:.2f} ms (mean {:.2f} ms), and resent {:.1f}%\n",
                        link.source_host, link.destination_host, 1000 * link.round_trip_s, 1000 * mean_s,
                        100 * link.retransmitted_share);
  }
  return text;
}

std::string format_row(const std::string& label, const ActivitySeconds& seconds, const std::string& host_name) {
  std::string text = format_text("  {:<12}", label);
  for (const double value : seconds) text += format_text("{:>14.3f} s", value);
  return text + (host_name.empty() ? "" : "  ") + host_name + '\n';
}

std::string format_slowest_entries(const JobProfile& profile) {
  const AttemptProfile& attempt = profile.last_attempt;
  const char* period = profile.move_count > 0      ? " since the last move or restart"
                       : profile.restart_count > 0 ? " of the last attempt"
                                                   : "";
  std::string text = format_text("slowest ranks and nodes{}:\n{:14}", period, "");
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
  text += format_shares(profile) + format_interruptions(profile) +
          format_steps(profile, profile.get_node_count(placement)) + format_slow_hosts_and_links(profile) +
          format_slowest_entries(profile);
  if (measured_count < placement.get_rank_count()) {
    text += format_text("only {} of the last attempt's ranks were measured\n", measured_count);
  }
  if (const FabricProfile& fabric = profile.last_attempt.fabric; !fabric.provider.empty()) {
    text += format_text("fabric: {} carried {} bytes from {}\n", fabric.provider, fabric.byte_count,
                        format_count(fabric.rank_count, "rank"));
  }
  const auto [byte_count, rank] = profile.peak_unexpected;
  text += format_text("peak unexpected memory: {} bytes", byte_count);
  return byte_count > 0 ? text + format_text(" on rank {}", rank) : text;
}

}  // namespace libra
