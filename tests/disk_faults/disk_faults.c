// An LD_PRELOAD library that injects faults into the calls on files below $DISK_FAULT_DIRECTORY.
//
// Every such call reads the file `rules` in that directory, whose lines are "CALL_PATTERN ACTION VALUE PATH_PATTERN":
//   fail ERRNO    the call fails with that error
//   delay MS      the call starts that much later
//   hang 0        the call blocks until no such rule matches it
// Each affected call appends "CALL PATH" to the file `injections`.
#undef _FORTIFY_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kMaxRulesSize = 8192, kHangPollIntervalUs = 10000, kMicrosecondsPerMillisecond = 1000 };

struct Action {
  char kind;  // the first letter of ACTION, or 0
  int value;
};

static const char* get_directory(void) { return getenv("DISK_FAULT_DIRECTORY"); }

static int open_control_file(const char* name, int flags) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", get_directory(), name);
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
}

static struct Action find_action(const char* call, const char* path) {
  char rules[kMaxRulesSize] = {0};
  const int descriptor = open_control_file("rules", O_RDONLY);
  syscall(SYS_read, descriptor, rules, sizeof rules - 1);
  syscall(SYS_close, descriptor);
  char* rest = rules;
  for (char* line = NULL; (line = strsep(&rest, "\n")) != NULL && *line != '\0';) {
    const char* call_pattern = strsep(&line, " ");
    const char* action = strsep(&line, " ");
    const int value = (int)strtol(strsep(&line, " "), NULL, 10);
    if (fnmatch(call_pattern, call, 0) == 0 && fnmatch(line, path, 0) == 0) return (struct Action){*action, value};
  }
  return (struct Action){0, 0};
}

static void record_injection(const char* call, const char* path) {
  char line[2 * PATH_MAX];
  const int descriptor = open_control_file("injections", O_WRONLY | O_CREAT | O_APPEND);
  syscall(SYS_write, descriptor, line, snprintf(line, sizeof line, "%s %s\n", call, path));
  syscall(SYS_close, descriptor);
}

// Returns whether the call must fail, and then sets errno.
static bool inject_path_fault(const char* call, const char* path) {
  const char* directory = get_directory();
  if (directory == NULL || strncmp(path, directory, strlen(directory)) != 0) return false;
  struct Action action = find_action(call, path);
  if (action.kind != 0) record_injection(call, path);
  for (; action.kind == 'h'; action = find_action(call, path)) usleep(kHangPollIntervalUs);
  if (action.kind == 'd') usleep(action.value * kMicrosecondsPerMillisecond);
  if (action.kind == 'f') errno = action.value;
  return action.kind == 'f';
}

static bool inject_fault(const char* call, int descriptor) {
  char link[PATH_MAX];
  char path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t length = readlink(link, path, sizeof path - 1);
  if (length < 0) return false;
  path[length] = '\0';
  return inject_path_fault(call, path);
}

// The call is named open_new if it may create the file.
static int open_path(int directory, const char* path, int flags, va_list arguments) {
  const bool is_creation = (flags & O_CREAT) != 0;
  const mode_t mode = is_creation || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  if (inject_path_fault(is_creation ? "open_new" : "open", path)) return -1;
  return (int)syscall(SYS_openat, directory, path, flags, mode);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc uses reserved names.
int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_path(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return result;
}

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_path(directory, path, flags, arguments);
  va_end(arguments);
  return result;
}

ssize_t write(int descriptor, const void* bytes, size_t byte_count) {
  return inject_fault("write", descriptor) ? -1 : syscall(SYS_write, descriptor, bytes, byte_count);
}

ssize_t pwritev2(int descriptor, const struct iovec* buffers, int buffer_count, off_t offset, int flags) {
  if (inject_fault("write", descriptor)) return -1;
  return syscall(SYS_pwritev2, descriptor, buffers, buffer_count, offset, 0L, flags);
}

ssize_t pread(int descriptor, void* bytes, size_t byte_count, off_t offset) {
  return inject_fault("read", descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, byte_count, offset);
}

// It never reaches the real disk, whose stalls on a busy machine would add to those of the rules.
int fsync(int descriptor) { return inject_fault("fsync", descriptor) ? -1 : 0; }

// As on NFS, only a descriptor that was opened for writing reports an error, and it is closed nevertheless.
int close(int descriptor) {
  const bool has_failed = (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY && inject_fault("close", descriptor);
  return syscall(SYS_close, descriptor) < 0 || has_failed ? -1 : 0;
}

int rename(const char* source, const char* destination) {
  return inject_path_fault("rename", destination) ? -1 : renameat(AT_FDCWD, source, AT_FDCWD, destination);
}

int mkdir(const char* path, mode_t mode) {
  return inject_path_fault("mkdir", path) ? -1 : mkdirat(AT_FDCWD, path, mode);
}

int flock(int descriptor, int operation) {
  return inject_fault("flock", descriptor) ? -1 : (int)syscall(SYS_flock, descriptor, operation);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
