// The functions that open, create or truncate a file by its path.
#include <spawn.h>

#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "file_journal/path_filter.h"
#include "journal_preload/descriptor_table.h"
#include "journal_preload/interposition.h"
#include "journal_preload/name_recorder.h"
#include "journal_preload/system_calls.h"

namespace libra::file_journal {
namespace {

constexpr char kSystemDirectories[] = "/usr\0/etc\0/lib\0/lib64\0/proc\0/sys\0/dev\0";

PathBuffer file_path;

long record_truncation(const Recording& recording, PathArgument argument, std::uint64_t size) {
  const RawFile file(argument.directory, argument.path, O_PATH);
  struct stat status;
  if (file.get_error() == -EMFILE) return file.get_error();
  if (read_status(file.get(), status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink == 0 ||
      file_path.assign_descriptor_path(file.get()) != 0 || !is_writable_path(file_path.get_text()))
    return 0;
  return recording.report_error(record_range(recording, {file.get(), status, file_path}, size, kEndOfFile),
                                file_path.get_text());
}

// A file that was missing may have been created and written by another process since.
long record_open(const Recording& recording, PathArgument argument, int flags) {
  if ((flags & O_CREAT) != 0) {
    if (const long error = record_new_name(recording, argument, (flags & (O_EXCL | O_NOFOLLOW)) == 0)) return error;
  }
  return (flags & (O_TRUNC | O_EXCL)) == O_TRUNC ? record_truncation(recording, argument, 0) : 0;
}

void record_created_file(int descriptor) {
  const Recording recording;
  struct stat status;
  if (read_status(descriptor, status) == 0 && status.st_size == 0 && file_path.assign_descriptor_path(descriptor) == 0)
    record_creation(recording, {descriptor, status, file_path});
}

void list_input(int descriptor) {
  RankState& rank = get_rank_state();
  struct stat status;
  if (rank.boundary != 0 || rank.input_count >= NodeState::kMaxInputCount || read_status(descriptor, status) != 0 ||
      !S_ISREG(status.st_mode))
    return;
  const Recording recording;
  if (file_path.assign_descriptor_path(descriptor) != 0 ||
      matches_any_pattern(file_path.get_text(), kSystemDirectories))
    return;
  ++rank.input_count;
  list_access(AccessKind::kInput, file_path.get_view());
}

int get_descriptor(int descriptor) { return descriptor; }
int get_descriptor(const FILE* stream) { return stream != nullptr ? stream->_fileno : -1; }

// gfortran opens its inputs for both directions.
template <typename Result>
Result finish_open(Result result, int flags) {
  const int descriptor = get_descriptor(result);
  if (is_writable_mode(flags)) reset_descriptor(descriptor);
  if (descriptor >= 0 && (flags & O_ACCMODE) != O_WRONLY && (flags & (O_TRUNC | O_PATH | O_DIRECTORY)) == 0)
    list_input(descriptor);
  return result;
}

// The open of a FIFO or a device may block, and so runs outside run_recorded.
template <typename Call, typename Result = decltype(std::declval<Call>()())>
Result run_open(PathArgument argument, int flags, const Call& call, Result failure = -1) {
  if (argument.path == nullptr || !is_journal_attached()) return call();
  if ((flags & (O_CREAT | O_TRUNC)) == 0) return finish_open(call(), flags);
  struct stat status;
  const bool is_missing = read_status(argument.directory, argument.path, status) != 0;
  if (!is_missing && (!S_ISREG(status.st_mode) || (flags & O_TRUNC) == 0)) return finish_open(call(), flags);
  const auto open_file = [&] {
    const Result result = call();
    if (is_missing && result != failure) record_created_file(get_descriptor(result));
    return finish_open(result, flags | O_TRUNC);
  };
  return run_recorded([&](const Recording& recording) { return record_open(recording, argument, flags); }, open_file,
                      failure);
}

int convert_stream_mode(const char* mode) {
  const std::size_t length = std::strcspn(mode, ",");
  int flags = mode[0] == 'r' ? O_RDONLY : O_WRONLY;
  if (std::memchr(mode, '+', length) != nullptr) flags = O_RDWR;
  if (std::memchr(mode, 'x', length) != nullptr) flags |= O_EXCL;
  if (mode[0] == 'w') flags |= O_CREAT | O_TRUNC;
  if (mode[0] == 'a') flags |= O_CREAT | O_APPEND;
  return flags;
}

// The name is known only afterwards. If the process is lost in between, an empty file remains.
template <typename Call>
int run_temporary_open(const char* path, const Call& call) {
  if (!is_journal_attached()) return call();
  const FreezeHold hold;
  const int descriptor = call();
  if (descriptor < 0) return descriptor;
  reset_descriptor(descriptor);
  if (record_generated_name(Recording(), path) == 0) record_created_file(descriptor);
  return descriptor;
}

mode_t read_mode_argument(int flags, std::va_list arguments) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
}

}  // namespace

LIBRA_INTERPOSE(int, open, (const char* path, int flags, ...)) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = read_mode_argument(flags, arguments);
  va_end(arguments);
  return run_open({AT_FDCWD, path}, flags, [&] { return get_next_open()(path, flags, mode); });
}
LIBRA_INTERPOSE_ALIAS(open64, open);

LIBRA_INTERPOSE(int, openat, (int directory, const char* path, int flags, ...)) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = read_mode_argument(flags, arguments);
  va_end(arguments);
  return run_open({directory, path}, flags, [&] { return get_next_openat()(directory, path, flags, mode); });
}
LIBRA_INTERPOSE_ALIAS(openat64, openat);

// NOLINTBEGIN(bugprone-reserved-identifier): programs that are built with _FORTIFY_SOURCE call these.
LIBRA_INTERPOSE(int, __open_2, (const char* path, int flags)) {
  return run_open({AT_FDCWD, path}, flags, [&] { return get_next___open_2()(path, flags); });
}
LIBRA_INTERPOSE_ALIAS(__open64_2, __open_2);

LIBRA_INTERPOSE(int, __openat_2, (int directory, const char* path, int flags)) {
  return run_open({directory, path}, flags, [&] { return get_next___openat_2()(directory, path, flags); });
}
LIBRA_INTERPOSE_ALIAS(__openat64_2, __openat_2);
// NOLINTEND(bugprone-reserved-identifier)

LIBRA_INTERPOSE(int, creat, (const char* path, mode_t mode)) {
  return run_open({AT_FDCWD, path}, O_WRONLY | O_CREAT | O_TRUNC, [&] { return get_next_creat()(path, mode); });
}
LIBRA_INTERPOSE_ALIAS(creat64, creat);

LIBRA_INTERPOSE(FILE*, fopen, (const char* path, const char* mode)) {
  return run_open(
      {AT_FDCWD, path}, convert_stream_mode(mode), [&] { return get_next_fopen()(path, mode); },
      static_cast<FILE*>(nullptr));
}
LIBRA_INTERPOSE_ALIAS(fopen64, fopen);

// The buffer is flushed first, as freopen does, so that its bytes precede a truncation of the same file.
LIBRA_INTERPOSE(FILE*, freopen, (const char* path, const char* mode, FILE* stream)) {
  const DescriptorLink own_path(stream->_fileno);
  if (is_journal_attached()) std::fflush(stream);
  FILE* result = run_open(
      {AT_FDCWD, path != nullptr ? path : own_path.get_text()}, convert_stream_mode(mode),
      [&] { return get_next_freopen()(path, mode, stream); }, static_cast<FILE*>(nullptr));
  reset_descriptor(get_descriptor(result));
  return result;
}
LIBRA_INTERPOSE_ALIAS(freopen64, freopen);

LIBRA_INTERPOSE(int, truncate, (const char* path, off_t size)) {
  const auto call = [&] { return get_next_truncate()(path, size); };
  if (path == nullptr || size < 0 || !is_journal_attached()) return call();
  return run_recorded(
      [&](const Recording& recording) {
        return record_truncation(recording, {AT_FDCWD, path}, size);
      },
      call);
}
LIBRA_INTERPOSE_ALIAS(truncate64, truncate);

// posix_spawn opens the file later, where no interposed function sees it.
LIBRA_INTERPOSE(int, posix_spawn_file_actions_addopen,
                (posix_spawn_file_actions_t * actions, int descriptor, const char* path, int flags, mode_t mode)) {
  if (const long error = is_journal_attached() ? record_open(Recording(), {AT_FDCWD, path}, flags) : 0)
    return static_cast<int>(-error);
  return get_next_posix_spawn_file_actions_addopen()(actions, descriptor, path, flags, mode);
}

LIBRA_INTERPOSE(int, mkstemp, (char* path)) {
  return run_temporary_open(path, [&] { return get_next_mkstemp()(path); });
}
LIBRA_INTERPOSE_ALIAS(mkstemp64, mkstemp);

LIBRA_INTERPOSE(int, mkostemp, (char* path, int flags)) {
  return run_temporary_open(path, [&] { return get_next_mkostemp()(path, flags); });
}
LIBRA_INTERPOSE_ALIAS(mkostemp64, mkostemp);

LIBRA_INTERPOSE(int, mkstemps, (char* path, int suffix_size)) {
  return run_temporary_open(path, [&] { return get_next_mkstemps()(path, suffix_size); });
}
LIBRA_INTERPOSE_ALIAS(mkstemps64, mkstemps);

LIBRA_INTERPOSE(int, mkostemps, (char* path, int suffix_size, int flags)) {
  return run_temporary_open(path, [&] { return get_next_mkostemps()(path, suffix_size, flags); });
}
LIBRA_INTERPOSE_ALIAS(mkostemps64, mkostemps);

}  // namespace libra::file_journal
