#include "file_journal/activity_stamps.h"

#include <fcntl.h>

#include <algorithm>

#include "file_journal/file_operations.h"
#include "file_journal/record.h"

namespace libra::file_journal {
namespace {

constexpr std::int64_t kToleranceNs = std::chrono::nanoseconds(kStampTolerance).count();

std::int64_t read_stamp_ns(const std::string& path, std::int64_t tolerance_ns) {
  const std::optional<struct stat> status = find_status(path);
  return status ? convert_to_nanoseconds(status->st_mtim) + tolerance_ns : 0;
}

}  // namespace

void renew_stamp(const RootDirectory& root, std::uint32_t generation, std::uint32_t node_index) {
  ::utimensat(AT_FDCWD, root.get_path(kRunningPrefix, {generation, node_index}).c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

void end_stamp(const RootDirectory& root, std::uint32_t generation, std::uint32_t node_index) {
  renew_stamp(root, generation, node_index);
  ::rename(root.get_path(kRunningPrefix, {generation, node_index}).c_str(),
           root.get_path(kEndedPrefix, {generation, node_index}).c_str());
}

void reopen_stamp(const RootDirectory& root, std::uint32_t generation, std::uint32_t node_index) {
  std::set<Interval> stamps = root.list_entries(kRunningPrefix);
  stamps.merge(root.list_entries(kEndedPrefix));
  if (std::ranges::count(stamps, generation, &Interval::generation) > 0)
    touch_file(root.get_path(kRunningPrefix, {generation, node_index}));
}

ActivityStamps::ActivityStamps(const RootDirectory& root)
    : rollback_end_time_ns_(read_stamp_ns(root.get_path(kRollbackMarkerName), kToleranceNs)) {
  for (const auto& [prefix, tolerance_ns] :
       {std::pair<const char*, std::int64_t>{kRunningPrefix, kToleranceNs}, {kEndedPrefix, 0}}) {
    for (const Interval stamp : root.list_entries(prefix)) {
      std::int64_t& time_ns = end_times_ns_[stamp.generation];
      time_ns = std::max(time_ns, read_stamp_ns(root.get_path(prefix, stamp), tolerance_ns));
    }
  }
}

// A program can set any modification time, and chmod or a backup changes only the other time.
bool ActivityStamps::is_modified_later(const struct stat& status, std::uint32_t generation) const {
  const auto end_time = end_times_ns_.find(generation);
  return end_time != end_times_ns_.end() &&
         std::min(convert_to_nanoseconds(status.st_mtim), convert_to_nanoseconds(status.st_ctim)) >
             std::max(end_time->second, rollback_end_time_ns_);
}

bool ActivityStamps::may_be_in_use() const {
  const std::int64_t now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  return !end_times_ns_.empty() && end_times_ns_.rbegin()->second > now_ns;
}

}  // namespace libra::file_journal
