// The steps that turn the command of an ssh session or a job step into a relay.
#pragma once

#include <sys/types.h>

#include <map>

#include "launcher/relay_protocol.h"

namespace libra {

// Reads stdin, and completes the launcher's address.
RelayBootstrap read_bootstrap();

// Adopts the launcher's environment and working directory. Throws Error if that directory or a program is missing.
void prepare_relay_process(const RelayBootstrap& bootstrap);

// Continues in a child process that has a new session and no standard streams. The calling process exits.
void leave_ssh_session();

// The ssh sessions that start the hosts below this one.
class SubtreeStart {
 public:
  explicit SubtreeStart(RelayBootstrap bootstrap);

  // Throws an Error that names the host whose session failed, unless that is a spare.
  void wait_for_start() const;

 private:
  std::string command_;
  bool is_spare_ = false;  // and so are the hosts below
  std::map<pid_t, std::string> host_names_;
};

}  // namespace libra
