// The old host's end of one lane of a transfer; see transfer_messages.h. It lives on a transfer thread.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "agent/moves/page_history.h"
#include "agent/moves/range_file.h"
#include "agent/moves/transfer_messages.h"

namespace libra {

// What a transfer shares with the control thread.
struct TransferProgress {
  std::atomic<std::uint64_t> event_count = 0;  // rises while the transfer advances
  std::atomic<bool> has_reply = false;
  std::atomic<std::uint64_t> sent_byte_count = 0;  // before compression
  std::atomic<std::uint64_t> compressed_byte_count = 0;
  std::atomic<std::int64_t> processor_time_ns = 0;  // of the lanes, with most of their writes to the sockets
  std::atomic<bool> has_omitted_files = false;
  std::atomic<std::uint64_t> file_byte_count = 0;  // to send besides the pages; valid with has_reply
  std::atomic<bool> should_skip_pages = false;     // set by the control thread, before the final pass
};

struct TransferSource {
  TransferFile description;
  RangeFile file;
  std::uint64_t start_offset = 0;
  std::shared_ptr<PageHistory> history;  // null if all bytes are sent
};

// Hands the chunks of a transfer to its lanes. Thread-safe.
class ChunkQueue {
 public:
  ChunkQueue(std::vector<TransferSource> sources, bool are_checkpoint_files_optional);

  const std::vector<TransferSource>& get_sources() const { return sources_; }
  std::optional<FileRange> take_chunk();
  // The final pass sends those.
  void drop_remaining_pages();
  // Whether it has given up optional files, because they would take too long.
  bool has_omitted_files() const { return has_omitted_files_; }

 private:
  bool is_optional(const FileRange& chunk) const;
  void omit_files_if_slow();

  const std::vector<TransferSource> sources_;
  const bool are_checkpoint_files_optional_;
  const TimePoint start_time_ = Clock::now();
  std::atomic<bool> has_omitted_files_ = false;
  std::mutex mutex_;
  std::uint64_t taken_optional_byte_count_ = 0;
  std::uint64_t remaining_optional_byte_count_ = 0;
  std::deque<FileRange> next_chunks_;  // one for each incomplete source, without its size
};

class SenderLane {
 public:
  // `is_remote` tells whether the receiver has reported the error.
  using EndHandler = std::function<void(const std::string& error_text, bool is_remote)>;

  struct Options {
    LinkSetConfig link;
    TransferPass pass = TransferPass::kFinal;
    std::shared_ptr<ChunkQueue> chunks;
    std::shared_ptr<TransferProgress> progress;
    int thread_lane_count = 1;  // that share this lane's thread
    EndHandler on_finished;     // runs once, on that thread
  };

  SenderLane(EventLoop& loop, Options options);

 private:
  void handle_message(ByteView message);
  void send_next_chunk();
  void send_new_pages(PageHistory& history, const FileRange& chunk);
  void send_data_piece(const FileRange& range, ByteView bytes);
  void send_piece(const TransferMessage& message, const FileRange& range, ByteView payload = {});
  void run_step(const std::function<void()>& step);

  Options options_;
  LinkSet link_;
  TimePoint start_time_ = Clock::now();
  std::uint64_t data_byte_count_ = 0;  // before compression
  std::uint64_t unconfirmed_byte_count_ = 0;
  Bytes buffer_;
  Bytes compression_buffer_;
  Timer chunk_timer_;  // lets the loop run between two chunks
};

}  // namespace libra
