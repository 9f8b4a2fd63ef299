// The new host's end of one transfer; see transfer_messages.h. It lives on the transfer thread.
#pragma once

#include "agent/moves/moved_node.h"
#include "agent/moves/transfer_messages.h"
#include "storage/posix_disk.h"

namespace libra {

class TransferReceiver {
 public:
  struct Options {
    LinkSetConfig link;
    std::string checkpoint_directory;
    // By rank, the pages that have been sent ahead in this move.
    std::shared_ptr<std::map<int, FileDescriptor>> ahead_files;
    // Runs before the sender learns of the success.
    std::function<void(MovedNodes)> on_received;
  };

  TransferReceiver(EventLoop& loop, Options options);
  ~TransferReceiver();

 private:
  void handle_message(ByteView message);
  void handle_offer(const TransferOffer& offer);
  void open_process_files();
  void copy_known_piece(const KnownPiece& known);
  void write_piece(const TransferPiece& piece, ByteView bytes);
  void write_checkpoint_file(const TransferFile& file, std::uint64_t offset, ByteView bytes);
  MovedNodes collect_nodes();
  std::string get_path(const TransferFile& file) const;
  void send_message(const TransferMessage& message) { link_.send(kTransferSenderIndex, encode(message)); }

  Options options_;
  LinkSet link_;
  storage::PosixDisk disk_;
  std::vector<TransferFile> files_;
  TransferPass pass_ = TransferPass::kScan;
  std::map<int, FileDescriptor> process_files_;  // by rank
  Bytes buffer_;
  std::map<int, Bytes> node_records_;  // by first rank
  std::unique_ptr<storage::WritableFile> checkpoint_file_;
  std::string temporary_path_;  // of that file
  bool has_failed_ = false;
};

}  // namespace libra
