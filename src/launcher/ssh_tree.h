// Starts relays through a tree of ssh sessions. Each level starts at most kSshFanOut sessions, so n hosts take
// log(n) rounds, and hosts need ssh access to each other only in jobs of more than kSshFanOut hosts.
#pragma once

#include <span>

#include "launcher/relay_protocol.h"
#include "process/spawn.h"

namespace libra {

inline constexpr std::size_t kSshFanOut = 32;

// Splits `hosts` into at most kSshFanOut parts of nearly equal size. The first host of a part starts the others.
std::vector<std::vector<RemoteHost>> split_into_subtrees(std::span<const RemoteHost> hosts);

// Runs `launch_command` followed by the relay's command line, with `bootstrap` on its stdin, so that the job key
// appears in no argument. With `is_remote_shell`, that command line is one quoted argument.
pid_t start_relays(std::vector<std::string> launch_command, bool is_remote_shell, const RelayBootstrap& bootstrap,
                   int output_descriptor, int error_descriptor);

// Starts the relay of bootstrap.hosts.front(). The process exits once the whole subtree has started.
pid_t start_subtree(const RelayBootstrap& bootstrap, int output_descriptor, int error_descriptor);

std::string describe_start_failure(const std::string& command, const std::string& host_name, int wait_status);

}  // namespace libra
