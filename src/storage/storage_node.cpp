#include "storage/storage_node.h"

namespace libra::storage {

void StorageNode::handle_peer_message(int source, ByteView message) {
  Network& network = context_.environment.network;
  const auto header = codec::read_new_value<PeerHeader>(message);
  if (const auto* fragment = std::get_if<ReductionFragment>(&header)) {
    context_.reducer.handle_fragment(source, *fragment, message);
  } else if (const auto* block = std::get_if<ShardBlock>(&header)) {
    const EncodedBlock encoded{block->encoding, message};
    context_.writer.write_block(source, block->rank, encoded);
    send_to_peer(network, source, BlockAcknowledgement{encoded.get_original_size()});
  } else if (const auto* acknowledgement = std::get_if<BlockAcknowledgement>(&header)) {
    context_.sender.handle_acknowledgement(*acknowledgement);
  } else if (const auto* end = std::get_if<BatchEnd>(&header)) {
    send_to_peer(network, source, BatchResult{context_.writer.finish_batch(source, *end)});
  } else {
    context_.sender.handle_batch_result(source, std::get<BatchResult>(header).failure);
  }
}

}  // namespace libra::storage
