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

Json convert_attempt(const AttemptProfile& attempt) {
  return {{"elapsed_s", attempt.elapsed_s},
          {"measured_rank_count", attempt.rank_count},
          {"mean", append_seconds({}, attempt.compute_mean_seconds())},
          {"slowest_ranks", convert_entries(attempt.slowest_ranks, "rank")},
          {"slowest_nodes", convert_entries(attempt.slowest_nodes, "node")}};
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
                    {"peak_unexpected", {{"bytes", byte_count}, {"rank", byte_count > 0 ? Json(rank) : Json()}}},
                    {"last_attempt", convert_attempt(profile.last_attempt)}};
  // A host name need not be valid UTF-8.
  return report.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace libra
