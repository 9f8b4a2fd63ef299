#include "agent/vote_file.h"

#include "base/error.h"
#include "storage/posix_disk.h"
#include "storage/record_frame.h"

namespace libra {
namespace {

constexpr storage::Magic kMagic{'L', 'I', 'B', 'R', 'A', 'V', 'O', 'T'};

}  // namespace

Bytes VoteFile::read_record() const {
  try {
    return storage::read_frame_body(*storage::PosixDisk().open_file(path_), kMagic).bytes;
  } catch (const Error&) {
    return {};
  }
}

void VoteFile::write_record(Bytes record, WriteHandler on_done) {
  writer_ = std::jthread([this, record = std::move(record), on_done = std::move(on_done)] {
    const storage::Outcome failure = storage::capture_failure([&] { replace_file(record); });
    const bool is_stale = failure && ::unlink(path_.c_str()) < 0 && errno != ENOENT && has_written_;
    has_written_ |= !failure;
    loop_.post([on_done, failure, is_stale] { on_done(failure, is_stale); });
  });
}

void VoteFile::replace_file(const Bytes& record) const {
  storage::PosixDisk disk;
  const std::string temporary_path = path_ + ".new";
  disk.create_directory(directory_);
  disk.write_file(temporary_path, storage::frame_body(kMagic, record), storage::Durability::kDurable);
  disk.rename_file(temporary_path, path_);
  disk.sync_directory(directory_);
}

}  // namespace libra
