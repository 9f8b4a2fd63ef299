#include <nlohmann/json.hpp>

#include "profile/profile_format.h"

namespace libra {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr std::array<const char*, kActivityCount> kActivityKeys{"computing_s", "point_to_point_s", "collectives_s",
                                                                "checkpoints_s"};

Json append_seconds(Json object, const ActivitySeconds& seconds) {
  for (std::size_t index = 0; index < kActivityCount; ++index) object[kActivityKeys[index]] = seconds[index];
  return object;
}

Json convert_entries(const std::vector<ProfileEntry>& entries, const char* index_key) {
  Json array = Json::array();
  for (const ProfileEntry& entry : entries) {
    array.push_back(append_seconds({{index_key, entry.index}, {"host", entry.host_name}}, entry.seconds));
  }
  return array;
}

Json convert_steps(const StepTable& steps) {
  constexpr std::array<const char*, kPhaseCount> kPhaseKeys{"exchange", "computation", "collective"};
  if (steps.sample_count == 0) return {};
  Json object{{"count", steps.step_count}, {"sampled_count", steps.sample_count}};
  for (std::size_t index = 0; index < kPhaseCount; ++index) {
    const PhaseTimes& times = steps.phases[index];
    object[kPhaseKeys[index]] = {{"half_s", times.half_s}, {"p90_s", times.ninety_percent_s}, {"last_s", times.last_s}};
  }
  for (const LateNode& node : steps.late_nodes)
    object["last_nodes"].push_back({{"node", node.node_number}, {"host", node.host_name}, {"count", node.step_count}});
  return object;
}

Json convert_slow_hosts(const std::vector<SlowHostProfile>& hosts) {
  Json array = Json::array();
  for (const SlowHostProfile& host : hosts)
    array.push_back({{"host", host.host_name}, {"node", host.node_number}, {"relative_speed", host.relative_speed}});
  return array;
}

Json convert_links(const AttemptProfile& attempt) {
  if (attempt.link_count == 0) return {};
  Json object{{"mean_round_trip_s", attempt.compute_mean_round_trip_s()}};
  for (const LinkProfile& link : attempt.slowest_links) {
    object["slowest"].push_back({{"from", link.source_host},
                                 {"to", link.destination_host},
                                 {"round_trip_s", link.round_trip_s},
                                 {"retransmitted_share", link.retransmitted_share}});
  }
  return object;
}

Json convert_fabric(const FabricProfile& fabric) {
  if (fabric.provider.empty()) return {};
  return {{"provider", fabric.provider}, {"rank_count", fabric.rank_count}, {"bytes", fabric.byte_count}};
}

Json convert_saves(const SaveProfile& saves) {
  return {{"count", saves.count},
          {"mean_confirmation_s", saves.total_s / std::max(saves.count, 1)},
          {"longest_confirmation_s", saves.longest_s},
          {"relative_speed", saves.compared_s > 0 ? Json(1 - saves.delay_s / saves.compared_s) : Json()}};
}

Json convert_move_phases(const MovePause& pause) {
  Json phases;
  for (std::size_t index = 0; index < kPausePhaseNames.size(); ++index)
    phases[std::string(kPausePhaseNames[index]) + "_s"] = pause.compute_phase_s(index);
  return phases;
}

Json convert_attempt(const AttemptProfile& attempt) {
  return {{"elapsed_s", attempt.elapsed_s},
          {"measured_rank_count", attempt.rank_count},
          {"mean", append_seconds({}, attempt.compute_mean_seconds())},
          {"slowest_ranks", convert_entries(attempt.slowest_ranks, "rank")},
          {"slowest_nodes", convert_entries(attempt.slowest_nodes, "node")},
          {"links", convert_links(attempt)},
          {"fabric", convert_fabric(attempt.fabric)}};
}

}  // namespace

std::string format_profile_json(const JobProfile& profile, const Placement& placement, int exit_status,
                                const std::string& network_description) {
  Json mean = append_seconds({}, profile.mean_seconds);
  mean["remaining_s"] = profile.compute_remaining_seconds();
  const auto [byte_count, rank] = profile.peak_unexpected;
  const Json report{{"format_version", kFormatVersion},
                    {"exit_status", exit_status},
                    {"rank_count", placement.get_rank_count()},
                    {"node_count", profile.get_node_count(placement)},
                    {"network", network_description.empty() ? Json() : Json(network_description)},
                    {"elapsed_s", profile.elapsed_s},
                    {"mean", mean},
                    {"restart_count", profile.restart_count},
                    {"discarded_s", profile.discarded_s},
                    {"recovery_s", profile.recovery_s},
                    {"move_count", profile.move_count},
                    {"move_s", profile.move_pauses.get_total_s()},
                    {"longest_move_s", profile.longest_move_pause_s},
                    {"move_phases", convert_move_phases(profile.move_pauses)},
                    {"saves", convert_saves(profile.saves)},
                    {"slow_hosts", convert_slow_hosts(profile.slow_hosts)},
                    {"steps", convert_steps(profile.steps)},
                    {"peak_unexpected", {{"bytes", byte_count}, {"rank", byte_count > 0 ? Json(rank) : Json()}}},
                    {"last_attempt", convert_attempt(profile.last_attempt)}};
  // A host name need not be valid UTF-8.
  return report.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace libra
