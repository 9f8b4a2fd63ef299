// The functions that create, rename or remove a directory entry.
#include <fcntl.h>

#include "journal_preload/descriptor_table.h"
#include "journal_preload/interposition.h"
#include "journal_preload/name_recorder.h"

namespace libra::file_journal {
namespace {

template <typename Call>
int run_creation(PathArgument argument, const Call& call) {
  if (argument.path == nullptr || !is_journal_attached()) return call();
  return run_recorded([&](const Recording& recording) { return record_new_name(recording, argument, false); }, call);
}

template <typename Call>
int run_removal(PathArgument argument, const Call& call) {
  if (argument.path == nullptr || !is_journal_attached()) return call();
  return run_recorded([&](const Recording& recording) { return record_removal(recording, argument); }, call);
}

template <typename Call>
int run_rename(PathArgument source, PathArgument destination, unsigned flags, const Call& call) {
  if (source.path == nullptr || destination.path == nullptr || !is_journal_attached()) return call();
  return run_recorded([&](const Recording& recording) { return record_rename(recording, source, destination, flags); },
                      call);
}

// The source may be an open file without a name, whose descriptors have been ignored so far.
template <typename Call>
int run_link(PathArgument source, PathArgument destination, int flags, const Call& call) {
  if (source.path == nullptr || destination.path == nullptr || !is_journal_attached()) return call();
  const int result = run_recorded(
      [&](const Recording& recording) { return record_link(recording, source, destination, flags); }, call);
  if (flags != 0) reset_all_descriptors();
  return result;
}

}  // namespace

LIBRA_INTERPOSE(int, mkdir, (const char* path, mode_t mode)) {
  return run_creation({AT_FDCWD, path}, [&] { return get_next_mkdir()(path, mode); });
}

LIBRA_INTERPOSE(int, mkdirat, (int directory, const char* path, mode_t mode)) {
  return run_creation({directory, path}, [&] { return get_next_mkdirat()(directory, path, mode); });
}

LIBRA_INTERPOSE(char*, mkdtemp, (char* path)) {
  const FreezeHold hold;
  char* result = get_next_mkdtemp()(path);
  if (result != nullptr && is_journal_attached()) record_generated_name(Recording(), path);
  return result;
}

LIBRA_INTERPOSE(int, mkfifo, (const char* path, mode_t mode)) {
  return run_creation({AT_FDCWD, path}, [&] { return get_next_mkfifo()(path, mode); });
}

LIBRA_INTERPOSE(int, symlink, (const char* target, const char* path)) {
  return run_creation({AT_FDCWD, path}, [&] { return get_next_symlink()(target, path); });
}

LIBRA_INTERPOSE(int, symlinkat, (const char* target, int directory, const char* path)) {
  return run_creation({directory, path}, [&] { return get_next_symlinkat()(target, directory, path); });
}

LIBRA_INTERPOSE(int, link, (const char* source, const char* path)) {
  return run_link({AT_FDCWD, source}, {AT_FDCWD, path}, 0, [&] { return get_next_link()(source, path); });
}

LIBRA_INTERPOSE(int, linkat, (int source_directory, const char* source, int directory, const char* path, int flags)) {
  return run_link({source_directory, source}, {directory, path}, flags,
                  [&] { return get_next_linkat()(source_directory, source, directory, path, flags); });
}

LIBRA_INTERPOSE(int, unlink, (const char* path)) {
  return run_removal({AT_FDCWD, path}, [&] { return get_next_unlink()(path); });
}

LIBRA_INTERPOSE(int, unlinkat, (int directory, const char* path, int flags)) {
  return run_removal({directory, path}, [&] { return get_next_unlinkat()(directory, path, flags); });
}

LIBRA_INTERPOSE(int, rmdir, (const char* path)) {
  return run_removal({AT_FDCWD, path}, [&] { return get_next_rmdir()(path); });
}

LIBRA_INTERPOSE(int, remove, (const char* path)) {
  return run_removal({AT_FDCWD, path}, [&] { return get_next_remove()(path); });
}

LIBRA_INTERPOSE(int, rename, (const char* source, const char* path)) {
  return run_rename({AT_FDCWD, source}, {AT_FDCWD, path}, 0, [&] { return get_next_rename()(source, path); });
}

LIBRA_INTERPOSE(int, renameat, (int source_directory, const char* source, int directory, const char* path)) {
  return run_rename({source_directory, source}, {directory, path}, 0,
                    [&] { return get_next_renameat()(source_directory, source, directory, path); });
}

LIBRA_INTERPOSE(int, renameat2,
                (int source_directory, const char* source, int directory, const char* path, unsigned flags)) {
  return run_rename({source_directory, source}, {directory, path}, flags,
                    [&] { return get_next_renameat2()(source_directory, source, directory, path, flags); });
}

}  // namespace libra::file_journal
