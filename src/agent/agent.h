// The control thread of a node. It connects the membership state machine to the network, the disk, the launcher and
// the attempts of the job.
#pragma once

#include <sys/resource.h>

#include "agent/job_description.h"
#include "network/address.h"
#include "network/job_key.h"
#include "process/message_stream.h"

namespace libra {

struct AgentOptions {
  int slot = 0;
  JobKey key;
  FileDescriptor listening_socket;
  Address advertised_address;
  std::vector<Address> rendezvous_addresses;
  rlim_t rank_descriptor_limit = 0;
};

// Returns when the job has ended or the launcher has closed `launcher`. The process must have no other thread.
void run_agent(const JobDescription& job, AgentOptions options, DuplexDescriptors launcher);

}  // namespace libra
