#pragma once

#include <sys/resource.h>
#include <sys/socket.h>

#include <set>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace libra {

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

Pipe create_pipe();
FileDescriptor open_null_device();
void make_nonblocking(int descriptor);
bool is_same_file(int first_descriptor, int second_descriptor);

ucred get_peer_credentials(int unix_socket);

std::size_t count_queued_bytes(int pipe);
inline bool has_queued_bytes(int pipe) { return count_queued_bytes(pipe) > 0; }
// Returns false at `deadline`.
bool wait_until_readable(int descriptor, TimePoint deadline);

// Returns the descriptors that an exec would keep open.
std::vector<int> list_inheritable_descriptors();

// In a forked child, closes every descriptor except `kept_descriptors`, with one system call per gap between them.
void close_other_descriptors(std::set<int> kept_descriptors);

// Blocks until all bytes are written, also on a non-blocking descriptor. Returns false and sets errno on an error.
bool write_blocking(int descriptor, std::string_view bytes);

// Raises the soft limit on open descriptors to the hard limit and returns the previous limits.
rlimit raise_descriptor_limit();

// Occupies the free descriptors from 3 to 9, which shell scripts redirect, so that none that a child inherits is there.
void reserve_shell_descriptors();

// Grows the kernel's descriptor table. Call it before the first thread starts: in a process with several threads,
// each doubling of the table waits for an RCU grace period of several milliseconds.
void reserve_descriptor_table(int descriptor_count);

}  // namespace libra
