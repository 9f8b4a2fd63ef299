// The local sockets through which the `libra` command reaches an agent. Their names are in the abstract namespace, so
// they disappear with the process. Both ends check that the other runs as the same user.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "transport/control_socket.h"

namespace libra {

enum class JobSocketKind : std::uint8_t { kStatus, kCommand, kDrain };

FileDescriptor open_job_listener(JobSocketKind kind, std::uint64_t job_id);
// Returns nothing if no connection is queued or it comes from another user.
std::optional<ControlSocket> accept_job_client(int listener);

// Maps each job id of this user on this host, in hexadecimal, to the socket names of its agents.
std::map<std::string, std::vector<std::string>> list_job_sockets(JobSocketKind kind);
// Returns nothing if every agent has exited or belongs to another user.
std::optional<ControlSocket> connect_to_any_agent(const std::vector<std::string>& socket_names);

}  // namespace libra
