// The old host's end of one transfer; see transfer_messages.h. It lives on the transfer thread.
#pragma once

#include "agent/moves/moved_node.h"
#include "agent/moves/page_history.h"
#include "agent/moves/transfer_messages.h"
#include "storage/composite_file.h"

namespace libra {

// What a transfer shares with the control thread.
struct TransferProgress {
  std::atomic<std::uint64_t> event_count = 0;  // rises while the transfer advances
  std::atomic<bool> has_reply = false;
  std::atomic<std::uint64_t> sent_byte_count = 0;
};

class TransferSender {
 public:
  struct Options {
    LinkSetConfig link;
    TransferPass pass = TransferPass::kFinal;
    MovedNodes nodes;
    std::string checkpoint_directory;
    // Below that: the files, or directories of files, that the receiver needs, in the order of their transfer.
    std::vector<std::string> checkpoint_paths;
    // By rank. It must not be used again unless the transfer succeeds.
    std::shared_ptr<std::map<int, PageHistory>> histories;
    std::shared_ptr<TransferProgress> progress;
    // Runs once. `is_remote` tells whether the receiver has reported the error.
    std::function<void(const std::string& error_text, bool is_remote)> on_finished;
  };

  TransferSender(EventLoop& loop, Options options);

 private:
  struct Source {
    TransferFile file;
    storage::FilePart part;
  };

  void send_offer();
  void add_checkpoint_file(const std::string& path);
  void add_node(int first_rank, MovedNode node);
  void handle_message(ByteView message);
  void handle_reply(const TransferReply& reply);
  void send_next_chunk();
  void send_pages(PageHistory& history, ByteView chunk);
  void send_known_piece(std::uint64_t offset, ByteView bytes, std::uint64_t ahead_offset);
  void send_piece(std::uint64_t offset, ByteView bytes);
  void run_step(const std::function<void()>& step);
  void finish(const std::string& error_text, bool is_remote);

  Options options_;
  LinkSet link_;
  std::vector<Source> sources_;
  int file_index_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t unconfirmed_byte_count_ = 0;
  bool is_sending_ = false;
  Bytes buffer_;
  Timer chunk_timer_;  // lets the loop run between two chunks
};

}  // namespace libra
