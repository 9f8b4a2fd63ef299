#include "simulation/job/host_disks.h"

#include "simulation/job/vote_records.h"
#include "storage/layout.h"

namespace libra::simulation {
namespace {

using storage::DiskOperation;

constexpr const char* kRootEntryName = kCheckpointDirectory + 1;
constexpr std::array kDamageNames{"intact", "empty", "old", "corrupted"};

}  // namespace

std::vector<std::string> HostDisks::list_series_entries(int host, const char* name_prefix) {
  std::vector<std::string> paths{kCheckpointDirectory};
  for (const char* prefix : {"node-", "job-", name_prefix}) {
    for (const std::string& parent : std::exchange(paths, {})) {
      for (const std::string& name : get_disk(host).list_directory(parent)) {
        if (name.starts_with(prefix)) paths.push_back(storage::join_path(parent, name));
      }
    }
  }
  return paths;
}

void HostDisks::take_snapshot(int host) {
  if (is_shared_) return;
  get_entry(host).snapshots.push_back({get_disk(host).take_snapshot(kRootEntryName), cluster_.get_disk(host).read()});
}

void HostDisks::lose_power(int host, DiskDamage damage) {
  if (is_shared_) return;
  cluster_.scheduler.trace_event("host {} loses its power, with a disk that is {}", host,
                                 kDamageNames[static_cast<int>(damage)]);
  Entry& entry = get_entry(host);
  entry.disk.lose_power(random_);
  has_had_fault_ |= damage != DiskDamage::kNone;
  if (damage == DiskDamage::kCorrupted) entry.disk.corrupt_files(kRootEntryName, random_);
  if (damage == DiskDamage::kEmpty) restore_snapshot(host, entry.snapshots.front());
  if (damage == DiskDamage::kOld) {
    const int last_index = static_cast<int>(entry.snapshots.size()) - 1;
    restore_snapshot(host, entry.snapshots[cluster_.scheduler.draw_integer(std::min(1, last_index), last_index)]);
  }
}

void HostDisks::set_error(int host, std::optional<ErrorClass> error) {
  if (is_shared_) return;
  get_entry(host).error = error;
  has_had_fault_ |= error.has_value();
}

HostDisks::Entry& HostDisks::get_entry(int host) {
  if (is_shared_) host = 0;
  if (const auto entry = entries_.find(host); entry != entries_.end()) return entry->second;
  Entry entry{storage::SimulatedDisk(std::bind_front(&HostDisks::intercept_operation, this, host)),
              {{std::make_shared<storage::Inode>(storage::Inode{.is_directory = true})}}};
  entry.disk.restore_snapshot(kRootEntryName, entry.snapshots.front().files);
  return entries_.emplace(host, std::move(entry)).first->second;
}

// A vote record that was rolled back within one epoch cannot be told from a current one, so that is not injected.
void HostDisks::restore_snapshot(int host, const Snapshot& snapshot) {
  get_disk(host).restore_snapshot(kRootEntryName, snapshot.files);
  Disk& vote_disk = cluster_.get_disk(host);
  if (decode_vote(snapshot.vote_record).voter != decode_vote(vote_disk.read()).voter)
    vote_disk.restore(snapshot.vote_record);
}

bool HostDisks::intercept_operation(int host, DiskOperation operation, const std::string& path) {
  if (on_operation) on_operation();
  const std::optional<ErrorClass> error = get_error(host);
  const bool needs_space = operation == DiskOperation::kCreate || operation == DiskOperation::kWrite;
  if (error == ErrorClass::kIo || (error && needs_space)) throw_error(*error, "cannot write {}", path);
  return true;
}

}  // namespace libra::simulation
