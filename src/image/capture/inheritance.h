#pragma once

#include <unistd.h>

#include "image/capture/fixed_vector.h"
#include "image/handover.h"

namespace libra::image {

using InheritedIdentities = FixedVector<InheritedIdentity, 64>;

// What a rank and its wrappers have from the agent.
struct Inheritance {
  // A process outside the PID namespace has the id 0.
  bool has_wrapper() const { return ::getppid() != agent_pid || agent_pid == 0; }

  InheritedIdentities files;
  pid_t agent_pid;
};

}  // namespace libra::image
