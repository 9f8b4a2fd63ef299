// The new host's end of one transfer; see transfer_messages.h. It lives on transfer thread 0.
#pragma once

#include "agent/moves/moved_node.h"
#include "agent/moves/receiver_lane.h"
#include "agent/moves/transfer_threads.h"
#include "storage/posix_disk.h"

namespace libra {

// What the successful passes of one move leave for the final one. The maps are by rank. Use it on transfer thread 0.
struct PreparedFiles {
  std::map<int, std::shared_ptr<const RangeFile>> blank_files;  // have their memory
  std::map<int, std::shared_ptr<const RangeFile>> ahead_files;
  std::set<std::string> intact_program_paths;  // as in TransferFile::path; this host needs no copy
};

class TransferReceiver {
 public:
  struct Options {
    LinkSetConfig link;
    TransferThreads* threads = nullptr;
    std::string checkpoint_directory;
    std::shared_ptr<PreparedFiles> prepared_files;
    // The scan has found images of that size.
    std::function<void(std::uint64_t byte_count)> on_announced;
    // Runs before the sender learns of the success of the final pass.
    std::function<void(MovedNodes)> on_received;
  };

  TransferReceiver(EventLoop& loop, Options options);
  ~TransferReceiver();

 private:
  TransferMessage handle_message(const TransferMessage& message, ByteView payload);
  TransferReply handle_offer(const TransferOffer& offer);
  bool has_stored_file(const TransferFile& file) const;
  void open_stored_file(TransferDestination& destination);
  void open_process_files();
  void end_transfer();
  void publish_checkpoint_files();
  MovedNodes collect_nodes() const;
  std::string get_path(const TransferFile& file) const;

  Options options_;
  storage::PosixDisk disk_;
  TransferPass pass_ = TransferPass::kScan;
  std::shared_ptr<TransferDestinations> destinations_;
  std::string temporary_directory_;  // of the checkpoint files
  std::vector<std::shared_ptr<void>> lanes_;
  RespondingLink link_;
};

}  // namespace libra
