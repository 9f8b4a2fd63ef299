// Non-blocking, close-on-exec TCP sockets.
#pragma once

#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "network/address.h"

namespace libra {

// Port 0 selects a free port. Throws an Error that names `address`.
FileDescriptor open_listening_socket(const Address& address);

Address get_socket_address(const FileDescriptor& socket);

// Returns the local address of the route to `remote`, with port 0. Sends nothing. Throws if there is no route.
Address find_local_address(const Address& remote);

// Returns whether `address` belongs to an interface of this host.
bool is_local_address(const Address& address);

// Returns whether a socket listens on `address`, which is local.
bool has_local_listener(const Address& address);

// These return an empty descriptor and set errno on failure. start_connect does not wait for the connection.
FileDescriptor start_connect(const Address& address);
FileDescriptor accept_connection(const FileDescriptor& listening_socket);

// These return the transferred byte count, 0 if the call would block, or nothing if the connection has ended, in
// which case errno holds the cause.
inline constexpr std::size_t kMaxWriteViewCount = 32;
std::optional<std::size_t> write_socket(const FileDescriptor& socket, std::span<const ByteView> views);
std::optional<std::size_t> read_socket(const FileDescriptor& socket, MutableByteView buffer);

// The kernel then probes the idle connection every 20 s.
void enable_keepalive(const FileDescriptor& socket);

// Returns whether the peer has ended the connection in order, with FIN rather than a reset.
bool is_closed_by_peer(const FileDescriptor& socket);

struct OutputState {
  std::size_t unacknowledged_byte_count = 0;  // written, whether or not the kernel has sent them
  bool has_segments_in_flight = false;
};
OutputState read_output_state(const FileDescriptor& socket);

// Closes `socket` with a reset, which discards its unsent data.
void abort_connection(FileDescriptor& socket);
// The same, but its descriptor stays in use, as a duplicate of `substitute`. The result is empty if that fails.
FileDescriptor abort_and_replace_socket(FileDescriptor socket, int substitute);

}  // namespace libra
