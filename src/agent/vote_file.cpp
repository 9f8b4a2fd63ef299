#include "agent/vote_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/error.h"
#include "storage/posix_disk.h"
#include "storage/record_frame.h"

namespace libra {
namespace {

constexpr storage::Magic kMagic{'L', 'I', 'B', 'R', 'A', 'V', 'O', 'T'};
// A rerun can start while its killed predecessor is still exiting.
constexpr Duration kExitTimeout = std::chrono::seconds(2);
constexpr Duration kExitPollInterval = std::chrono::milliseconds(10);

struct Content {
  Bytes identity;
  Bytes record;

  LIBRA_FIELDS(identity, record)
};

}  // namespace

Bytes VoteFile::read_record() const {
  for (const TimePoint deadline = Clock::now() + kExitTimeout; is_used_by_other_process();) {
    if (Clock::now() >= deadline) return {};
    std::this_thread::sleep_for(kExitPollInterval);
  }
  try {
    Content content = decode<Content>(storage::read_frame_body(*storage::PosixDisk().open_file(path_), kMagic).bytes);
    return content.identity == compute_identity(path_) ? std::move(content.record) : Bytes();
  } catch (const Error&) {
    return {};
  }
}

void VoteFile::write_record(Bytes record, VoterRole role, WriteHandler on_done) {
  writer_ = std::jthread([this, previous_writer = std::move(writer_), record = std::move(record), role,
                          on_done = std::move(on_done)]() mutable {
    if (previous_writer.joinable()) previous_writer.join();
    if (!should_write(role)) return loop_.post([on_done] { on_done({}, false); });
    const storage::Outcome failure = storage::capture_failure([&] { replace_file(record); });
    const bool is_stale = failure && ::unlink(path_.c_str()) < 0 && errno != ENOENT && has_written_;
    has_written_ |= !failure;
    loop_.post([on_done, failure, is_stale] { on_done(failure, is_stale); });
  });
}

// False on a file system without locks.
bool VoteFile::is_used_by_other_process() const {
  const FileDescriptor file(::open(path_.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  return file && ::flock(file.get(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK &&
         compute_identity(path_) != own_identity_;
}

// A replacement takes the file over with its first write, and the agent that it has replaced leaves it alone.
bool VoteFile::should_write(VoterRole role) const {
  if (role == VoterRole::kStandby) return false;
  return (role == VoterRole::kMember && !has_written_) || !is_used_by_other_process();
}

void VoteFile::replace_file(const Bytes& record) {
  storage::PosixDisk disk;
  const std::string temporary_path = path_ + ".new";
  disk.create_directory(directory_);
  const std::unique_ptr<storage::WritableFile> file = disk.create_file(temporary_path);
  FileDescriptor lock(::open(temporary_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (lock) ::flock(lock.get(), LOCK_SH | LOCK_NB);
  const Content content{compute_identity(temporary_path), record};
  file->append_bytes(storage::frame_body(kMagic, encode(content)));
  file->close(storage::Durability::kDurable);
  disk.rename_file(temporary_path, path_);
  lock_ = std::move(lock);
  own_identity_ = content.identity;
  disk.sync_directory(directory_);
}

// The parts that the file system does not report are 0.
Bytes VoteFile::compute_identity(const std::string& path) const {
  struct statx status {};
  ::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  std::error_code error;
  return encode(std::tuple(std::filesystem::canonical(directory_, error).string(), std::uint64_t{status.stx_ino},
                           std::int64_t{status.stx_btime.tv_sec}, std::uint32_t{status.stx_btime.tv_nsec}));
}

}  // namespace libra
