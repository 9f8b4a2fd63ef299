#include "storage/host_scan.h"

#include "storage/inventory.h"

namespace libra::storage {
namespace {

// A host that sees the directories of more nodes reads only its own, or a shared D would get O(nodes^2) reads.
constexpr int kMaxScannedNodeCount = 32;

Version find_newest_version(const SeriesInventory& series) {
  Version version = 0;
  if (!series.commits.empty()) version = series.commits.rbegin()->first;
  if (!series.damaged_commits.empty()) version = std::max(version, series.damaged_commits.rbegin()->first);
  if (!series.uncommitted_versions.empty()) version = std::max(version, *series.uncommitted_versions.rbegin());
  return version;
}

SeriesSummary summarize_series(const SeriesInventory& series) {
  return {std::max(series.get_last_version(), series.find_lost_version()), series.void_range.base,
          series.void_range.horizon, series.is_void(series.finished_version) ? 0 : series.finished_version,
          series.max_generation};
}

std::optional<ConfirmedSave> find_last_confirmed_save(const SeriesInventory& series) {
  const auto entry = series.commits.find(series.last_marked_version);
  if (entry == series.commits.end()) return std::nullopt;
  const CommitRecord& record = entry->second;
  return ConfirmedSave{record.version, record.job_id, record.step, record.unix_time_s.value_or(0)};
}

// A save has one first fragment set per node, unless it has no redundancy. Returns 0 if the count is unknown.
int count_last_attempt_nodes(const SeriesInventory& series) {
  const Version version = series.get_last_version();
  if (version == 0 || get_generation(version) != series.max_generation) return 0;
  const CommitRecord& checkpoint = series.commits.at(version);
  const auto is_first = [](const auto& entry) { return entry.second.lane_index == 0; };
  if (!checkpoint.fragment_sets.empty())
    return static_cast<int>(std::ranges::count_if(checkpoint.fragment_sets, is_first));
  const bool has_whole_copies = !checkpoint.unix_time_s;  // of format version 1
  return has_whole_copies || series.incomplete_versions.contains(version) ? 0 : 1;
}

bool contains_first_indices(const std::set<int>& indices, int count) {
  return std::distance(indices.lower_bound(0), indices.lower_bound(count)) == count;
}

// Of equal versions the one in the directory of `slot` counts. An attempt writes one directory on a private disk.
void scan_node_directories(Disk& disk, const std::string& directory, const std::set<int>& node_numbers, int slot,
                           StoredCheckpoints& stored) {
  Inventory inventory;
  std::map<std::pair<SeriesId, Generation>, int> directory_counts;
  for (const int node_number : node_numbers) {
    Inventory node_inventory;
    node_inventory.scan_node_directory(disk, join_path(directory, format_node_name(node_number)));
    for (const auto& [id, series] : node_inventory.series) {
      ++directory_counts[{id, series.max_generation}];
      const Version version = find_newest_version(series);
      StoredSeries& newest = stored.series[id];
      if (version > newest.newest_version || (version == newest.newest_version && node_number == slot))
        newest = {{}, version, node_number};
    }
    merge(inventory, std::move(node_inventory));
  }
  for (const auto& [id, series] : inventory.series) {
    stored.series[id].summary = summarize_series(series);
    stored.series[id].last_attempt_node_count = count_last_attempt_nodes(series);
    stored.series[id].last_confirmed_save = find_last_confirmed_save(series);
    stored.is_shared |= directory_counts[{id, series.max_generation}] > 1;
  }
  stored.discarded_series = inventory.list_discarded_series();
}

}  // namespace

StoredCheckpoints scan_host_directory(Disk& disk, const std::string& directory, int slot, int node_count,
                                      int slot_count, const OmittedHosts& omitted_hosts) {
  StoredCheckpoints stored{.omitted_hosts = omitted_hosts};
  const Outcome failure = capture_failure([&] {
    std::set<int> node_numbers;
    for (const std::string& name : disk.list_directory(directory)) {
      if (const std::optional<int> node_number = parse_node_name(name)) node_numbers.insert(*node_number);
    }
    const bool is_large = node_count > kMaxScannedNodeCount && contains_first_indices(node_numbers, node_count);
    // A spare also has the directories of the nodes that it has replaced.
    stored.is_shared =
        is_large || (slot < node_count && contains_first_indices(node_numbers, slot_count + omitted_hosts.host_count));
    scan_node_directories(disk, directory, is_large ? std::set{slot} : node_numbers, slot, stored);
  });
  return failure ? StoredCheckpoints{.is_unreadable = true, .omitted_hosts = omitted_hosts} : stored;
}

StoredCheckpoints convert_to_pending_discards(const StoredCheckpoints& stored) {
  StoredCheckpoints result;
  for (const auto& [id, series] : stored.series) {
    if (series.summary.last_version != 0) result.pending_discards.insert(id);
  }
  return result;
}

}  // namespace libra::storage
