// One thread's part of a node's transfers: it sends fragments, and writes those that the same lane of other nodes
// sends.
#pragma once

#include "storage/fragment_sender.h"

namespace libra::storage {

struct TransferLane {
  // That of the protocols' thread.
  TransferLane(const Environment& lane_environment, NodeStore& store)
      : environment(lane_environment), writer(environment, store) {}
  // That of another thread. Create it on the thread of `main_lane`.
  TransferLane(const Environment& lane_environment, TransferLane& main_lane)
      : environment(lane_environment), writer(environment, main_lane.writer) {}
  TransferLane(const TransferLane&) = delete;
  TransferLane& operator=(const TransferLane&) = delete;

  void set_pace(Pace pace);
  // Returns false for a message that is not part of a transfer.
  bool handle_message(int source, const PeerHeader& header, ByteView payload);

  const Environment& environment;
  BatchWriter writer;
  PieceFlow flow{environment};
  FragmentSender sender{environment, writer, flow};
};

}  // namespace libra::storage
