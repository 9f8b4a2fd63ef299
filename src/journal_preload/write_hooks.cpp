// The functions that change a file through a descriptor, or change what a descriptor means.
#include <aio.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdarg>
#include <cstdio>

#include "journal_preload/boundary.h"
#include "journal_preload/recorded_write.h"

namespace libra::file_journal {
namespace {

std::size_t count_bytes(const iovec* parts, int part_count) {
  std::size_t byte_count = 0;
  for (int index = 0; parts != nullptr && index < part_count && index < UIO_MAXIOV; ++index)
    byte_count += parts[index].iov_len;
  return byte_count;
}

// Runs `call`, which changes at most the bytes from `begin` to `end`.
template <typename Call, typename Result = decltype(std::declval<Call>()())>
Result run_range_change(int descriptor, off_t begin, std::uint64_t end, const Call& call, Result failure = -1) {
  if (begin < 0 || !is_journal_attached() || !classify_descriptor(descriptor)) return call();
  return run_recorded(
      [&](const Recording& recording) { return record_descriptor_range(recording, descriptor, begin, end); }, call,
      failure);
}

// From glibc 2.37, dprintf bypasses both write and the streams' tables.
template <typename Call>
int run_formatted_write(int descriptor, const char* format, std::va_list arguments, const Call& call) {
  if (get_descriptor_state(descriptor).interval_key == DescriptorState::kIgnored || !is_journal_attached())
    return call();
  std::va_list copy;
  va_copy(copy, arguments);
  const int byte_count = std::vsnprintf(nullptr, 0, format, copy);
  va_end(copy);
  return static_cast<int>(
      run_write(descriptor, kCurrentOffset, std::max(byte_count, 0), [&]() -> ssize_t { return call(); }));
}

int reset_result(int descriptor) {
  reset_descriptor(descriptor);
  return descriptor;
}

}  // namespace

LIBRA_INTERPOSE(ssize_t, write, (int descriptor, const void* data, std::size_t byte_count)) {
  return run_write(descriptor, kCurrentOffset, byte_count,
                   [&] { return get_next_write()(descriptor, data, byte_count); });
}

LIBRA_INTERPOSE(ssize_t, writev, (int descriptor, const iovec* parts, int part_count)) {
  return run_write(descriptor, kCurrentOffset, count_bytes(parts, part_count),
                   [&] { return get_next_writev()(descriptor, parts, part_count); });
}

LIBRA_INTERPOSE(ssize_t, pwrite, (int descriptor, const void* data, std::size_t byte_count, off_t offset)) {
  return run_write(descriptor, offset, byte_count,
                   [&] { return get_next_pwrite()(descriptor, data, byte_count, offset); });
}
LIBRA_INTERPOSE_ALIAS(pwrite64, pwrite);

LIBRA_INTERPOSE(ssize_t, pwritev, (int descriptor, const iovec* parts, int part_count, off_t offset)) {
  return run_write(descriptor, offset, count_bytes(parts, part_count),
                   [&] { return get_next_pwritev()(descriptor, parts, part_count, offset); });
}
LIBRA_INTERPOSE_ALIAS(pwritev64, pwritev);

LIBRA_INTERPOSE(ssize_t, pwritev2, (int descriptor, const iovec* parts, int part_count, off_t offset, int flags)) {
  return run_write(descriptor, offset, count_bytes(parts, part_count),
                   [&] { return get_next_pwritev2()(descriptor, parts, part_count, offset, flags); });
}
LIBRA_INTERPOSE_ALIAS(pwritev64v2, pwritev2);

LIBRA_INTERPOSE(ssize_t, sendfile, (int descriptor, int source, off_t* source_offset, std::size_t byte_count)) {
  return run_write(descriptor, kCurrentOffset, byte_count,
                   [&] { return get_next_sendfile()(descriptor, source, source_offset, byte_count); });
}
LIBRA_INTERPOSE_ALIAS(sendfile64, sendfile);

LIBRA_INTERPOSE(ssize_t, copy_file_range,
                (int source, off_t* source_offset, int descriptor, off_t* offset, std::size_t count, unsigned flags)) {
  return run_write(descriptor, offset != nullptr ? *offset : kCurrentOffset, count,
                   [&] { return get_next_copy_file_range()(source, source_offset, descriptor, offset, count, flags); });
}

LIBRA_INTERPOSE(ssize_t, splice,
                (int source, off_t* source_offset, int descriptor, off_t* offset, std::size_t count, unsigned flags)) {
  return run_write(descriptor, offset != nullptr ? *offset : kCurrentOffset, count,
                   [&] { return get_next_splice()(source, source_offset, descriptor, offset, count, flags); });
}

LIBRA_INTERPOSE(int, vdprintf, (int descriptor, const char* format, std::va_list arguments)) {
  return run_formatted_write(descriptor, format, arguments,
                             [&] { return get_next_vdprintf()(descriptor, format, arguments); });
}

LIBRA_INTERPOSE(int, dprintf, (int descriptor, const char* format, ...)) {
  std::va_list arguments;
  va_start(arguments, format);
  const int result = interpose_vdprintf(descriptor, format, arguments);
  va_end(arguments);
  return result;
}

// NOLINTBEGIN(bugprone-reserved-identifier): programs that are built with _FORTIFY_SOURCE call these.
LIBRA_INTERPOSE(int, __vdprintf_chk, (int descriptor, int flag, const char* format, std::va_list arguments)) {
  return run_formatted_write(descriptor, format, arguments,
                             [&] { return get_next___vdprintf_chk()(descriptor, flag, format, arguments); });
}

LIBRA_INTERPOSE(int, __dprintf_chk, (int descriptor, int flag, const char* format, ...)) {
  std::va_list arguments;
  va_start(arguments, format);
  const int result = interpose___vdprintf_chk(descriptor, flag, format, arguments);
  va_end(arguments);
  return result;
}
// NOLINTEND(bugprone-reserved-identifier)

LIBRA_INTERPOSE(int, aio_write, (aiocb * request)) {
  return run_range_change(request->aio_fildes, request->aio_offset, request->aio_offset + request->aio_nbytes,
                          [&] { return get_next_aio_write()(request); });
}
LIBRA_INTERPOSE_ALIAS(aio_write64, aio_write);

LIBRA_INTERPOSE(int, ftruncate, (int descriptor, off_t size)) {
  const int result =
      run_range_change(descriptor, size, kEndOfFile, [&] { return get_next_ftruncate()(descriptor, size); });
  if (result == 0) note_size(descriptor, size);
  return result;
}
LIBRA_INTERPOSE_ALIAS(ftruncate64, ftruncate);

LIBRA_INTERPOSE(int, fallocate, (int descriptor, int mode, off_t offset, off_t byte_count)) {
  std::uint64_t end = offset;
  if ((mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0) end += byte_count;
  if ((mode & (FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE)) != 0) end = kEndOfFile;
  return run_range_change(descriptor, offset, end,
                          [&] { return get_next_fallocate()(descriptor, mode, offset, byte_count); });
}
LIBRA_INTERPOSE_ALIAS(fallocate64, fallocate);

LIBRA_INTERPOSE(int, posix_fallocate, (int descriptor, off_t offset, off_t byte_count)) {
  const int result =
      run_range_change(descriptor, 0, 0, [&] { return get_next_posix_fallocate()(descriptor, offset, byte_count); });
  return result < 0 ? errno : result;
}
LIBRA_INTERPOSE_ALIAS(posix_fallocate64, posix_fallocate);

// An allocator may call it below dlsym.
LIBRA_INTERPOSE(void*, mmap,
                (void* address, std::size_t size, int protection, int flags, int descriptor, off_t offset)) {
  if ((flags & MAP_ANONYMOUS) != 0 && next_mmap.address == nullptr)
    return reinterpret_cast<void*>(::syscall(SYS_mmap, address, size, protection, flags, descriptor, offset));
  const auto call = [&] { return get_next_mmap()(address, size, protection, flags, descriptor, offset); };
  if ((flags & (MAP_ANONYMOUS | MAP_SHARED)) != MAP_SHARED || (protection & PROT_WRITE) == 0 ||
      !is_journal_attached() || !classify_descriptor(descriptor))
    return call();
  note_writable_mapping();
  return run_range_change(descriptor, offset, offset + size, call, MAP_FAILED);
}
LIBRA_INTERPOSE_ALIAS(mmap64, mmap);

LIBRA_INTERPOSE(off_t, lseek, (int descriptor, off_t offset, int origin)) {
  const off_t position = get_next_lseek()(descriptor, offset, origin);
  note_seek(descriptor, position);
  return position;
}
LIBRA_INTERPOSE_ALIAS(lseek64, lseek);

LIBRA_INTERPOSE(int, close, (int descriptor)) {
  release_descriptor(descriptor);
  return get_next_close()(descriptor);
}

LIBRA_INTERPOSE(int, dup, (int descriptor)) { return reset_result(get_next_dup()(descriptor)); }

LIBRA_INTERPOSE(int, dup2, (int descriptor, int target)) {
  release_descriptor(target);
  return reset_result(get_next_dup2()(descriptor, target));
}

LIBRA_INTERPOSE(int, dup3, (int descriptor, int target, int flags)) {
  release_descriptor(target);
  return reset_result(get_next_dup3()(descriptor, target, flags));
}

LIBRA_INTERPOSE(int, fcntl, (int descriptor, int command, ...)) {
  std::va_list arguments;
  va_start(arguments, command);
  const int result = get_next_fcntl()(descriptor, command, va_arg(arguments, void*));
  va_end(arguments);
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) reset_descriptor(result);
  // Duplicates share O_APPEND, and may have been written to although this descriptor has not.
  if (command == F_SETFL && get_descriptor_state(descriptor).interval_key != DescriptorState::kIgnored &&
      is_journal_attached() && classify_descriptor(descriptor))
    reset_all_descriptors();
  return result;
}
LIBRA_INTERPOSE_ALIAS(fcntl64, fcntl);

}  // namespace libra::file_journal
