// The control thread of a node. It connects the membership state machine to the network, the disk, the launcher and
// the attempts of the job.
#pragma once

#include <sys/resource.h>

#include "agent/job_description.h"
#include "network/address.h"
#include "network/job_key.h"
#include "process/message_stream.h"
#include "transport/lease_page.h"

namespace libra {

// A listening socket and the address under which peers reach it.
struct Endpoint {
  FileDescriptor socket;
  Address address;
};

struct AgentOptions {
  int slot = 0;
  JobKey key;
  Endpoint endpoint;
  std::vector<Address> rendezvous_addresses;
  rlim_t rank_descriptor_limit = 0;
  // By local index, the sockets of ranks that a foreign launcher has started. Empty if the agent starts the ranks.
  std::vector<int> task_sockets;
  pid_t slurm_daemon_pid = 0;  // the slurmstepd that has started this agent's relay, if any
  std::shared_ptr<LeaseMapping>
      watchdog_lease;             // shared with the parent's LeaseWatchdog, if the job can replace a node
  pid_t signal_recorder_pid = 0;  // see process/signal_recorder.h
};

// Returns when the job has ended or the launcher has closed `launcher`. The process must have no other thread.
// If the disk has failed or stalls, it ends the process instead.
void run_agent(const JobDescription& job, AgentOptions options, DuplexDescriptors launcher);

}  // namespace libra
