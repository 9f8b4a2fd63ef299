#pragma once

#include "agent/checkpoints/storage_transport.h"
#include "storage/early_recovery.h"

namespace libra {

// Runs storage::EarlyRecovery among the members of one epoch, spares included. It outlives the storage of the attempt,
// which ends at the verdict. Create, use and destroy it on the storage thread.
class EarlyRecoveryService {
 public:
  // `links` has the addresses of all members, and both have this host's member index.
  EarlyRecoveryService(EventLoop& loop, storage::Disk& disk, storage::NodeOptions options, LinkSetConfig links,
                       storage::AgentCache& cache,
                       std::function<std::optional<storage::CommitRecord>()> get_checkpoint);

  // The suspicion ends a few seconds after the last call.
  void handle_suspicion(const storage::SuspectedLoss& loss);

 private:
  StorageTransport transport_;
  storage::EarlyRecovery recovery_;
  Timer end_timer_;
};

}  // namespace libra
