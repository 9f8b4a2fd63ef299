// The new host's end of one lane of a transfer; see transfer_messages.h. It lives on a transfer thread.
#pragma once

#include <atomic>

#include "agent/moves/range_file.h"
#include "agent/moves/transfer_messages.h"

namespace libra {

struct TransferDestination {
  TransferFile description;
  std::shared_ptr<const RangeFile> file;        // null if nothing is sent
  std::shared_ptr<const RangeFile> ahead_file;  // has the pages that were sent ahead
  bool is_durable = false;                      // the lane that completes the file syncs it
  mutable std::atomic<std::uint64_t> received_byte_count = 0;
};

using TransferDestinations = std::vector<TransferDestination>;  // by file index

// Runs a handler for each message of a link, until one throws. The sender then gets the error.
class RespondingLink {
 public:
  using Handler = std::function<TransferMessage(const TransferMessage& message, ByteView payload)>;

  RespondingLink(EventLoop& loop, const LinkSetConfig& link, Handler handler);

 private:
  void handle_message(ByteView message);

  Handler handler_;
  LinkSet link_;
};

class ReceiverLane {
 public:
  ReceiverLane(EventLoop& loop, const LinkSetConfig& link, std::shared_ptr<const TransferDestinations> destinations);

 private:
  PieceReceipt handle_piece(const TransferMessage& message, ByteView payload);
  ByteView read_known_piece(const KnownPiece& piece);
  PieceReceipt write_range(const FileRange& range, ByteView bytes) const;

  std::shared_ptr<const TransferDestinations> destinations_;
  Bytes buffer_;
  RespondingLink link_;
};

}  // namespace libra
