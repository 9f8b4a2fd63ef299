// The local socket through which `libra status` reaches an agent. Its name is in the abstract namespace, so it
// disappears with the process. Both ends check that the other runs as the same user.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "transport/control_socket.h"

namespace libra {

FileDescriptor open_status_listener(std::uint64_t job_id);
// Returns nothing if no connection is queued or it comes from another user.
std::optional<ControlSocket> accept_status_client(int listener);

// Maps each job id of this user on this host, in hexadecimal, to the socket names of its agents.
std::map<std::string, std::vector<std::string>> list_status_sockets();
// Returns nothing if the agent has exited or belongs to another user.
std::optional<ControlSocket> connect_status_socket(const std::string& name);

}  // namespace libra
