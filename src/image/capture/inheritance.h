#pragma once

#include "image/capture/fixed_vector.h"
#include "image/handover.h"
#include "image/process_tree.h"

namespace libra::image {

using InheritedIdentities = FixedVector<InheritedIdentity, 64>;

// What the processes of a rank have from the agent, and where one of them is in their tree.
struct Inheritance {
  InheritedIdentities files;
  pid_t agent_pid;  // 0 if it is outside the PID namespace
  ProcessTree tree;
  std::size_t member_index;
};

}  // namespace libra::image
