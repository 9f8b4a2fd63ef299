#include "io/aggregator.h"

#include <deque>

#include "io/block_message.h"
#include "io/message_tags.h"
#include "p2p/engine.h"

namespace libra::io {
namespace {

constexpr std::size_t kMaxMessageCount = 32;
constexpr int kMaxMessagesPerAdvance = 8;
// A read of the file covers whole units, so that ascending small requests share a system call.
constexpr std::int64_t kReadUnitSize = 256 * kKiB;

// The messages for this rank's windows, in the order of the windows and, within each, of their arrival.
class Inbox {
 public:
  struct Message {
    int window_index = 0;
    bool is_last_of_window = false;
    IoBuffer contents;
    Ref<Request> receive;
  };

  Inbox(const Communicator& communicator, const WindowBatch& batch) : communicator_(communicator), batch_(batch) {
    post_receives();
  }

  bool is_empty() const { return messages_.empty(); }
  // Returns null unless the next message has arrived.
  const Message* find_message() const {
    return !messages_.empty() && messages_.front().receive->is_complete() ? &messages_.front() : nullptr;
  }
  void pop_message() {
    messages_.pop_front();
    post_receives();
  }

 private:
  void post_receives() {
    Engine& engine = communicator_.get_engine();
    while (messages_.size() < kMaxMessageCount && window_index_ < std::ssize(batch_.message_counts)) {
      const int count = batch_.message_counts[window_index_];
      if (posted_count_ == count || batch_.get_aggregator(window_index_) != world_rank_) {
        ++window_index_;
        posted_count_ = 0;
        continue;
      }
      Message& message =
          messages_.emplace_back(Message{window_index_, ++posted_count_ == count, IoBuffer(kMaxMessageSize)});
      message.receive =
          engine.start_receive(TypedBuffer::from_bytes(message.contents.get_data(), kMaxMessageSize),
                               {communicator_.get_library_context(), kAnySource, kFirstWindowTag + window_index_});
    }
  }

  const Communicator& communicator_;
  const WindowBatch& batch_;
  const int world_rank_ = communicator_.get_engine().get_rank();
  int window_index_ = 0;
  int posted_count_ = 0;  // for that window
  std::deque<Message> messages_;
};

// Another core has written it, and it is too short for the hardware prefetcher.
void prefetch_message(ByteView message) {
  constexpr std::size_t kMaxPrefetchedSize = 2 * kKiB;
  for (std::size_t offset = 0; offset < std::min(message.size(), kMaxPrefetchedSize); offset += kCacheLineSize) {
    __builtin_prefetch(&message[offset]);
  }
}

class WriteAggregator final : public TransferPhase {
 public:
  WriteAggregator(Transfer& transfer, const WindowBatch& batch, WindowWriter& writer, bool is_last_batch)
      : transfer_(transfer),
        batch_(batch),
        writer_(writer),
        is_last_batch_(is_last_batch),
        inbox_(*transfer.communicator, batch) {
    find_next_window();
  }

  bool advance() override {
    int count = 0;
    while (count < kMaxMessagesPerAdvance && try_fill_window()) ++count;
    return count > 0;
  }

  bool is_done() const override { return window_index_ == batch_.get_window_count(); }

 private:
  void find_next_window() {
    const int world_rank = transfer_.communicator->get_engine().get_rank();
    while (++window_index_ < batch_.get_window_count()) {
      if (batch_.get_aggregator(window_index_) != world_rank) continue;
      staged_messages_ = batch_.get_staged_messages(window_index_);
      missing_message_count_ = batch_.message_counts[window_index_];
      if (!staged_messages_.empty() || missing_message_count_ > 0) return;
    }
  }

  // Takes the staged messages, or else one that has arrived.
  bool try_fill_window() {
    const Inbox::Message* message = inbox_.find_message();
    if ((staged_messages_.empty() && message == nullptr) || !writer_.try_open_window()) return false;
    if (staged_messages_.empty()) {
      const auto size = static_cast<std::size_t>(message->receive->get_completion().byte_count);
      writer_.scatter_messages({message->contents.get_data(), size});
      inbox_.pop_message();
      --missing_message_count_;
    }
    for (; !staged_messages_.empty(); staged_messages_ = staged_messages_.subspan(1)) {
      if (staged_messages_.size() > 1) prefetch_message(staged_messages_[1]);
      writer_.scatter_messages(staged_messages_.front());
    }
    if (missing_message_count_ > 0) return true;
    const std::int64_t window_offset = batch_.get_window_offset(window_index_);
    find_next_window();
    writer_.write_window(window_offset, is_done() && !is_last_batch_ ? JobThread::kIoThread : transfer_.job_thread);
    return true;
  }

  Transfer& transfer_;
  const WindowBatch& batch_;
  WindowWriter& writer_;
  const bool is_last_batch_;
  Inbox inbox_;
  int window_index_ = -1;
  // Of that window, and still to be scattered.
  std::span<const MutableByteView> staged_messages_;
  int missing_message_count_ = 0;
};

class ReadAggregator final : public TransferPhase {
 public:
  ReadAggregator(Transfer& transfer, const WindowBatch& batch)
      : transfer_(transfer), batch_(batch), inbox_(*transfer.communicator, batch) {}

  bool advance() override {
    bool has_progress = retire_replies();
    for (int count = 0; count < kMaxMessagesPerAdvance && try_serve_message(); ++count) has_progress = true;
    return has_progress;
  }

  bool is_done() const override { return inbox_.is_empty() && replies_.empty(); }

 private:
  struct Reply {
    IoBuffer data;
    Ref<Request> send;
  };

  bool retire_replies() {
    const std::size_t previous_count = replies_.size();
    while (!replies_.empty() && replies_.front().send->is_complete()) replies_.pop_front();
    return replies_.size() != previous_count;
  }

  bool try_serve_message() {
    const Inbox::Message* message = inbox_.find_message();
    if (message == nullptr || replies_.size() == kMaxMessageCount || !transfer_.try_finish_job(job_)) return false;
    const BlockMessage blocks(message->contents.get_data());
    if (try_extend_loaded_range(blocks.get_hull(), batch_.get_window_offset(message->window_index))) return true;
    Reply& reply = replies_.emplace_back(Reply{IoBuffer(kMaxMessageSize)});
    const std::int64_t size =
        blocks.gather_data(window_.get_data(), transfer_.error ? 0 : file_end_, reply.data.get_data());
    const Envelope envelope{transfer_.communicator->get_library_context(), message->receive->get_completion().source,
                            kWindowReplyTag};
    reply.send = transfer_.communicator->get_engine().start_send(TypedBuffer::from_bytes(reply.data.get_data(), size),
                                                                 envelope, SendMode::kLibrary);
    retire_replies();
    if (message->is_last_of_window) {
      loaded_begin_ = loaded_end_ = 0;
      file_end_ = INT64_MAX;
    }
    inbox_.pop_message();
    return true;
  }

  // Starts a read of the file unless `hull` is loaded.
  bool try_extend_loaded_range(ByteRange hull, std::int64_t window_offset) {
    if (window_.get_data() == nullptr) window_ = IoBuffer(batch_.window_size);
    std::int64_t begin = hull.offset / kReadUnitSize * kReadUnitSize;
    std::int64_t end = std::min(round_up(hull.offset + hull.size, kReadUnitSize), batch_.window_size);
    if (loaded_begin_ == loaded_end_) loaded_begin_ = loaded_end_ = begin;
    if (begin < loaded_begin_) {
      end = std::exchange(loaded_begin_, begin);
    } else if (end > loaded_end_) {
      begin = std::exchange(loaded_end_, end);
    } else {
      return false;
    }
    job_ = IoJob::start(transfer_.communicator->get_engine(), transfer_.job_thread, [this, window_offset, begin, end] {
      const MutableByteView data(window_.get_data() + begin, end - begin);
      const std::int64_t size = transfer_.file->read(window_offset + begin, data);
      if (size < end - begin) file_end_ = std::min(file_end_, begin + size);
    });
    return true;
  }

  Transfer& transfer_;
  const WindowBatch& batch_;
  Inbox inbox_;
  IoBuffer window_;
  // This and the next two are relative to the window.
  std::int64_t loaded_begin_ = 0;
  std::int64_t loaded_end_ = 0;
  std::int64_t file_end_ = INT64_MAX;
  std::shared_ptr<const IoJob> job_;
  std::deque<Reply> replies_;
};

}  // namespace

std::unique_ptr<TransferPhase> create_write_aggregator(Transfer& transfer, const WindowBatch& batch,
                                                       WindowWriter& writer, bool is_last_batch) {
  return std::make_unique<WriteAggregator>(transfer, batch, writer, is_last_batch);
}

std::unique_ptr<TransferPhase> create_read_aggregator(Transfer& transfer, const WindowBatch& batch) {
  return std::make_unique<ReadAggregator>(transfer, batch);
}

}  // namespace libra::io
