#include "agent/moves/receiver_lane.h"

#include "base/checksum.h"
#include "storage/failure.h"
#include "storage/posix_disk.h"

namespace libra {

RespondingLink::RespondingLink(EventLoop& loop, const LinkSetConfig& link, Handler handler)
    : handler_(std::move(handler)), link_(loop, link, [this](int, ByteView message) { handle_message(message); }) {}

void RespondingLink::handle_message(ByteView message) {
  if (!handler_) return;
  TransferMessage response;
  const storage::Outcome failure = storage::capture_failure([&] {
    const auto value = codec::read_new_value<TransferMessage>(message);
    response = handler_(value, message);
  });
  if (failure) {
    handler_ = nullptr;
    response = TransferResult{failure->text};
  }
  link_.send(kTransferSenderIndex, encode(response));
  link_.flush();
}

ReceiverLane::ReceiverLane(EventLoop& loop, const LinkSetConfig& link,
                           std::shared_ptr<const TransferDestinations> destinations)
    : destinations_(std::move(destinations)), link_(loop, link, std::bind_front(&ReceiverLane::handle_piece, this)) {}

// The first write to a page of a virtual machine can take several times as long as its transfer.
PieceReceipt ReceiverLane::handle_piece(const TransferMessage& message, ByteView payload) {
  if (const auto* piece = std::get_if<DataPiece>(&message))
    return write_range(piece->range, storage::decompress_block({piece->encoding, payload}, buffer_));
  if (const auto* piece = std::get_if<KnownPiece>(&message)) return write_range(piece->range, read_known_piece(*piece));
  const FileRange& range = std::get<BlankPiece>(message).range;
  if (!destinations_->at(range.file_index).file->is_in_memory()) return {range.byte_count};
  buffer_.assign(range.byte_count, {});
  return write_range(range, buffer_);
}

ByteView ReceiverLane::read_known_piece(const KnownPiece& piece) {
  const RangeFile& ahead_file = *destinations_->at(piece.range.file_index).ahead_file;
  buffer_.resize(piece.range.byte_count);
  ahead_file.read_bytes(piece.ahead_offset, buffer_);
  if (compute_checksum(buffer_, kKnownPieceSeed) != piece.checksum)
    throw_error(ErrorClass::kIo, "the pages of {} that were sent ahead differ", ahead_file.name);
  return buffer_;
}

PieceReceipt ReceiverLane::write_range(const FileRange& range, ByteView bytes) const {
  const TransferDestination& destination = destinations_->at(range.file_index);
  destination.file->write_bytes(range.offset, bytes);
  const bool is_complete = (destination.received_byte_count += bytes.size()) == destination.description.byte_count;
  if (is_complete && destination.is_durable && ::fsync(destination.file->descriptor.get()) < 0)
    storage::throw_file_error("sync", destination.file->name);
  return {range.byte_count};
}

}  // namespace libra
