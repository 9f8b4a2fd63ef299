/* Usage: file_system_faults PATH ext4|nfs|lustre FAULT. Writes PATH through a file system of that type, which has no
 * locks and makes short and interrupted writes. On the last rank, the system call FAULT fails once with EDQUOT. Each
 * rank prints the error classes of its calls and what it has asked of the file system. */
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#define INTERPOSED __attribute__((visibility("default")))

enum { kCount = 100000 };

static long file_system_magic;
static const char* fault = "";
static int data_descriptor = -1;
static int direct_count;
static int sync_count;
static int write_count;

static int take_fault(int descriptor, const char* name) {
  if (descriptor != data_descriptor || strcmp(fault, name) != 0) return 0;
  fault = "";
  errno = EDQUOT;
  return 1;
}

INTERPOSED int fstatfs(int descriptor, struct statfs* status) {
  const int result = (int)syscall(SYS_fstatfs, descriptor, status);
  if (file_system_magic == 0) return result;
  data_descriptor = descriptor;
  status->f_type = file_system_magic;
  file_system_magic = 0;
  return result;
}

INTERPOSED int fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const long argument = va_arg(arguments, long);
  va_end(arguments);
  if (descriptor != data_descriptor) return (int)syscall(SYS_fcntl, descriptor, command, argument);
  if (command == F_SETFL && (argument & O_DIRECT) != 0) return ++direct_count, 0;
  errno = ENOLCK;
  return -1;
}

INTERPOSED ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (take_fault(descriptor, "pwrite")) return -1;
  if (descriptor == data_descriptor && ++write_count % 3 == 0) return errno = EINTR, -1;
  return syscall(SYS_pwrite64, descriptor, data, descriptor == data_descriptor && size > 5000 ? 5000 : size, offset);
}

INTERPOSED int fsync(int descriptor) {
  sync_count += descriptor == data_descriptor;
  return take_fault(descriptor, "fsync") ? -1 : 0;
}

INTERPOSED int sync_file_range(int descriptor, off_t offset, off_t size, unsigned flags) {
  return take_fault(descriptor, "writeback") ? -1 : (int)syscall(SYS_sync_file_range, descriptor, offset, size, flags);
}

INTERPOSED int close(int descriptor) {
  const int result = (int)syscall(SYS_close, descriptor);
  return take_fault(descriptor, "close") ? -1 : result;
}

static int get_class(int code) {
  MPI_Error_class(code, &code);
  return code;
}

int main(int argument_count, char** arguments) {
  static int values[kCount];
  int rank = 0;
  int rank_count = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  file_system_magic = strcmp(arguments[2], "nfs") == 0      ? 0x6969
                      : strcmp(arguments[2], "lustre") == 0 ? 0xbd00bd0
                                                            : 0xef53;
  for (int index = 0; index < kCount; ++index) values[index] = index * rank_count + rank;

  MPI_File file;
  MPI_Datatype type;
  MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_Type_create_resized(MPI_INT, 0, (MPI_Aint)sizeof(int) * rank_count, &type);
  MPI_Type_commit(&type);
  MPI_File_set_view(file, (MPI_Offset)sizeof(int) * rank, MPI_INT, type, "native", MPI_INFO_NULL);
  MPI_Type_free(&type);
  MPI_File_write_all(file, values, kCount - 2, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_set_atomicity(file, 1);
  if (rank == rank_count - 1) fault = arguments[3];
  const int write_class = get_class(MPI_File_write_all(file, &values[kCount - 2], 1, MPI_INT, MPI_STATUS_IGNORE));
  const int sync_class = get_class(MPI_File_sync(file));
  MPI_File_write(file, &values[kCount - 1], 1, MPI_INT, MPI_STATUS_IGNORE);
  const int close_class = get_class(MPI_File_close(&file));
  data_descriptor = -1;
  printf("write=%d sync=%d close=%d direct_count=%d sync_count=%d\n", write_class, sync_class, close_class,
         direct_count, sync_count);
  return MPI_Finalize();
}
