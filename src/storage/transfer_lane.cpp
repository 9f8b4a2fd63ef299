#include "storage/transfer_lane.h"

namespace libra::storage {

void TransferLane::set_pace(Pace pace) {
  flow.set_pace(pace);
  sender.resume_if_waiting();
}

bool TransferLane::handle_message(int source, const PeerHeader& header, ByteView payload) {
  if (const auto* piece = std::get_if<FragmentPiece>(&header)) {
    writer.append_bytes(source, piece->file, payload);
    flow.acknowledge_piece(source, payload.size());
  } else if (const auto* acknowledgement = std::get_if<PieceAcknowledgement>(&header)) {
    flow.handle_acknowledgement(source, *acknowledgement);
    sender.resume_if_waiting();
  } else if (const auto* end = std::get_if<BatchEnd>(&header)) {
    flow.handle_batch_end(source);
    writer.post_batch_end(source, *end, [this, source](const Outcome& failure) {
      send_to_peer(environment.network, source, BatchResult{failure});
    });
  } else if (const auto* result = std::get_if<BatchResult>(&header)) {
    sender.handle_batch_result(source, result->failure);
  } else {
    return false;
  }
  return true;
}

}  // namespace libra::storage
