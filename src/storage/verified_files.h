// The files whose contents an agent has just checked or rebuilt, so that a recovery need not read them again.
#pragma once

#include <map>

#include "base/clock.h"
#include "storage/records.h"

namespace libra::storage {

class VerifiedFiles {
 public:
  struct Entry {
    ShardDigest digest;
    std::int64_t modification_time = 0;  // from before the file was read
    TimePoint verification_time;
  };

  void add_file(const std::string& path, const Entry& entry) { entries_[path] = entry; }
  // False if the file is missing, has been written since, or was verified over a minute before `now`.
  bool has_file(Disk& disk, const std::string& path, const ShardDigest& digest, TimePoint now) const;
  void clear() { entries_.clear(); }

 private:
  std::map<std::string, Entry> entries_;  // by path
};

}  // namespace libra::storage
