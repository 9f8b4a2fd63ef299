#include "journal_preload/undo_log.h"

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <cstring>

#include "journal_preload/path_buffer.h"

namespace libra::file_journal {
namespace {

constexpr int kLogFlags = O_RDWR | O_CREAT | O_APPEND | O_NOFOLLOW;

PathBuffer log_path;

// On NFS, O_APPEND is atomic only under a lock. Closing the file releases it.
void lock_if_needed(int descriptor) {
  struct statfs file_system {};
  const struct flock lock = {.l_type = F_WRLCK};
  if (invoke_system_call(SYS_fstatfs, descriptor, &file_system) == 0 && file_system.f_type == NFS_SUPER_MAGIC)
    invoke_system_call(SYS_fcntl, descriptor, F_OFD_SETLKW, &lock);
}

}  // namespace

UndoLog::UndoLog(const char* directory, const char* prefix, std::uint64_t key)
    : directory_(directory),
      file_(log_path.assign(directory).append_name(prefix).append_number(key).get_text(), kLogFlags) {
  lock_if_needed(file_.get());
}

bool UndoLog::read_first_record(RecordHeader& header, std::string_view path) const {
  static char bytes[sizeof header + 2 * PATH_MAX];
  const long size = invoke_system_call(SYS_pread64, file_.get(), +bytes, sizeof bytes);
  if (size <= 0 || !starts_with_record(std::as_bytes(std::span(bytes, size)))) return false;
  std::memcpy(&header, bytes, sizeof header);
  return path.empty() || path == std::string_view(bytes + sizeof header, header.path_size);
}

// Another process may append after a short write, so the rest cannot follow. Readers skip the fragment.
long UndoLog::append_record(RecordHeader header, std::string_view path, ByteView data) const {
  if (file_.get_error() != 0) return file_.get_error();
  header.path_size = path.size();
  header.data_size = data.size();
  header.checksum = compute_record_checksum(header, path, data);
  const iovec parts[] = {{&header, sizeof header},
                         {const_cast<char*>(path.data()), path.size()},
                         {const_cast<std::byte*>(data.data()), data.size()}};
  const long result = invoke_system_call(SYS_writev, file_.get(), +parts, std::size(parts));
  if (result < 0) return result;
  return static_cast<std::size_t>(result) == header.get_record_size() ? 0 : -ENOSPC;
}

long UndoLog::sync_records() const {
  if (const long error = sync_data()) return error;
  return sync_directory(directory_);
}

}  // namespace libra::file_journal
