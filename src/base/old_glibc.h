// What Libra uses of glibc beyond version 2.28. With a version before 2.35, the build includes this in every source
// file.
#pragma once

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>

// A kernel without these returns EINVAL.
#ifndef MADV_POPULATE_READ
#define MADV_POPULATE_READ 22
#define MADV_POPULATE_WRITE 23
#endif

#if !__GLIBC_PREREQ(2, 29)
inline int getcpu(unsigned* cpu, unsigned* node) { return static_cast<int>(::syscall(SYS_getcpu, cpu, node, nullptr)); }
#endif

#if !__GLIBC_PREREQ(2, 30)
inline pid_t gettid() { return static_cast<pid_t>(::syscall(SYS_gettid)); }
inline int tgkill(pid_t pid, pid_t thread_id, int signal_number) {
  return static_cast<int>(::syscall(SYS_tgkill, pid, thread_id, signal_number));
}
#endif

#if !__GLIBC_PREREQ(2, 32)
// Unlike strerror, it takes no lock, so a signal handler may call it.
inline const char* strerrordesc_np(int error_number) {
  return error_number >= 0 && error_number < _sys_nerr ? _sys_errlist[error_number] : nullptr;
}
#endif
