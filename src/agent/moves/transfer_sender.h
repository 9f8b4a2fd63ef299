// The old host's end of one transfer; see transfer_messages.h. It lives on transfer thread 0.
#pragma once

#include "agent/moves/moved_node.h"
#include "agent/moves/sender_lane.h"
#include "agent/moves/transfer_threads.h"

namespace libra {

using PageHistories = std::map<int, std::shared_ptr<PageHistory>>;  // by rank

class TransferSender {
 public:
  struct Options {
    LinkSetConfig link;
    TransferThreads* threads = nullptr;
    TransferPass pass = TransferPass::kFinal;
    MovedNodes nodes;
    std::string checkpoint_directory;
    // Below that: the files, or directories of files, that the receiver needs, in the order in which they appear there.
    std::vector<std::string> checkpoint_paths;
    bool are_checkpoint_files_optional = false;
    // They must not be used again unless the transfer succeeds. Without them, a scan reads no page.
    std::shared_ptr<PageHistories> histories;
    std::shared_ptr<TransferProgress> progress;
    SenderLane::EndHandler on_finished;  // runs once
  };

  TransferSender(EventLoop& loop, Options options);

 private:
  void send_offer();
  void add_stored_file(const std::string& path, const std::string& original_path = "");
  void add_large_files(const MovedNode& node);
  void add_node(int first_rank, MovedNode node);
  void handle_message(ByteView message);
  void apply_reply(const TransferReply& reply);
  void start_lanes();
  void handle_lane_end(const std::string& error_text, bool is_remote);
  void run_step(const std::function<void()>& step);
  void finish(const std::string& error_text, bool is_remote);

  EventLoop& loop_;
  Options options_;
  LinkSet link_;
  std::vector<TransferSource> sources_;  // until the lanes start
  std::vector<std::shared_ptr<PageHistory>> changing_histories_;
  int open_lane_count_ = 0;
  std::vector<std::shared_ptr<void>> lanes_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace libra
