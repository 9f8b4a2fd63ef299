#include "storage/verified_files.h"

#include "storage/failure.h"

namespace libra::storage {
namespace {

constexpr Duration kMaxAge = std::chrono::minutes(1);

}  // namespace

bool VerifiedFiles::has_file(Disk& disk, const std::string& path, const ShardDigest& digest, TimePoint now) const {
  const auto entry = entries_.find(path);
  if (entry == entries_.end() || entry->second.digest != digest || now - entry->second.verification_time > kMaxAge)
    return false;
  bool is_unchanged = false;
  capture_failure([&] {
    is_unchanged = disk.open_file(path)->get_byte_count() == digest.byte_count &&
                   disk.read_modification_time(path) == entry->second.modification_time;
  });
  return is_unchanged;
}

}  // namespace libra::storage
