// An LD_PRELOAD library that makes the paths below $FAULTY_DIRECTORY behave as a faulty file system, for as long as a
// file named $FAULTY_DIRECTORY.hung, .failing or .full exists.
#undef _FORTIFY_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool has_fault(const char* directory, const char* fault_name) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s.%s", directory, fault_name);
  return access(path, F_OK) == 0;
}

// Returns whether the call fails, and then sets errno.
static bool inject_fault(const char* path, bool needs_space) {
  const char* directory = getenv("FAULTY_DIRECTORY");
  if (directory == NULL || strncmp(path, directory, strlen(directory)) != 0) return false;
  while (has_fault(directory, "hung")) usleep(10000);
  const int error_number = has_fault(directory, "failing")               ? EIO
                           : needs_space && has_fault(directory, "full") ? ENOSPC
                                                                         : 0;
  errno = error_number;
  return error_number != 0;
}

static int open_path(int directory, const char* path, int flags, va_list arguments) {
  const bool is_creation = (flags & O_CREAT) != 0;
  const mode_t mode = is_creation || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  return inject_fault(path, is_creation) ? -1 : (int)syscall(SYS_openat, directory, path, flags, mode);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
__attribute__((visibility("default"))) int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_path(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return result;
}

__attribute__((visibility("default"))) int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_path(directory, path, flags, arguments);
  va_end(arguments);
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
