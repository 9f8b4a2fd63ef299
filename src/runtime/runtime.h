// The state of the library in one rank, from MPI_Init until the process exits.
#pragma once

#include "checkpoint/checkpointer.h"
#include "communicator/communicator.h"
#include "p2p/engine.h"
#include "runtime/wait_reporter.h"
#include "transport/agent_connection.h"

namespace libra {

class Runtime {
 public:
  Runtime();

  Engine& get_engine() { return engine_; }
  WaitReporter& get_wait_reporter() { return wait_reporter_; }
  Communicator& get_world() { return *world_; }
  Communicator& get_self() { return *self_; }
  Checkpointer& get_checkpointer() { return checkpointer_; }

 private:
  AgentConnection connection_;
  Engine engine_;
  WaitReporter wait_reporter_;
  Ref<Communicator> world_;
  Ref<Communicator> self_;
  Checkpointer checkpointer_;
};

// Null before initialize_runtime. The object is never destroyed: the heartbeat outlives static destructors.
inline Runtime* runtime_instance = nullptr;

inline Runtime& get_runtime() { return *runtime_instance; }

// Call it at most once.
void initialize_runtime();

// Collective over the world. The rank counts as finalized also if it throws. After the engine has raised a failure or
// a deadlock, it returns at once.
void finalize_runtime();

// Tells the agent why this rank ends, and exits with the notice's status. It is valid at any time.
[[noreturn]] void terminate_rank(const TerminationNotice& notice);

}  // namespace libra
