#include "io/window_client.h"

#include <deque>

#include "io/block_message.h"
#include "io/message_tags.h"
#include "p2p/engine.h"

namespace libra::io {
namespace {

constexpr std::size_t kMaxMessageCount = 32;
constexpr int kMaxSendsPerAdvance = 8;

class WindowClient final : public TransferPhase {
 public:
  WindowClient(Transfer& transfer, const WindowBatch& batch) : transfer_(transfer), batch_(batch) {}

  bool advance() override {
    bool has_progress = retire_messages();
    for (int count = 0; count < kMaxSendsPerAdvance && has_unsent_part() && messages_.size() < kMaxMessageCount;
         ++count) {
      send_message();
      retire_messages();
      has_progress = true;
    }
    return has_progress;
  }

  bool is_done() const override { return !has_unsent_part() && messages_.empty(); }

 private:
  struct Message {
    StreamRange range;
    IoBuffer contents;
    Ref<Request> send;
    IoBuffer reply;  // only for a read to a noncontiguous buffer
    Ref<Request> receive;
  };

  bool has_unsent_part() const { return part_index_ < batch_.parts.size(); }

  void send_message() {
    const WindowPart& part = batch_.parts[part_index_];
    const StreamRange range{part.range.position + sent_size_,
                            std::min(part.range.size - sent_size_, batch_.max_message_data_size)};
    Message& message = messages_.emplace_back(Message{range, IoBuffer(kMaxMessageSize)});
    std::byte* const contents = message.contents.get_data();
    std::int64_t size = describe_blocks(*transfer_.view, range, batch_.get_window_offset(part.window_index), contents);
    Envelope envelope{transfer_.communicator->get_library_context(), batch_.get_aggregator(part.window_index)};
    if (transfer_.is_write()) {
      transfer_.buffer.pack(range.position - transfer_.position, MutableByteView(contents + size, range.size));
      size += range.size;
    } else {
      receive_reply(message, envelope);
    }
    envelope.tag = kFirstWindowTag + part.window_index;
    message.send = get_engine().start_send(TypedBuffer::from_bytes(contents, size), envelope, SendMode::kLibrary);
    sent_size_ += range.size;
    if (sent_size_ < part.range.size) return;
    sent_size_ = 0;
    ++part_index_;
  }

  void receive_reply(Message& message, Envelope envelope) {
    std::byte* data = transfer_.buffer.get_contiguous_data();
    if (data == nullptr) message.reply = IoBuffer(kMaxMessageSize);
    data = data != nullptr ? data + (message.range.position - transfer_.position) : message.reply.get_data();
    envelope.tag = kWindowReplyTag;
    message.receive = get_engine().start_receive(TypedBuffer::from_bytes(data, message.range.size), envelope);
  }

  bool retire_messages() {
    const std::size_t previous_count = messages_.size();
    for (; !messages_.empty(); messages_.pop_front()) {
      const Message& message = messages_.front();
      if (!message.send->is_complete() || (message.receive && !message.receive->is_complete())) break;
      if (message.receive) finish_read(message);
    }
    return messages_.size() != previous_count;
  }

  void finish_read(const Message& message) {
    const std::int64_t size = message.receive->get_completion().byte_count;
    if (const std::byte* data = message.reply.get_data()) {
      transfer_.buffer.unpack(message.range.position - transfer_.position, ByteView(data, size));
    }
    if (size < message.range.size) transfer_.record_end(message.range.position + size);
  }

  Engine& get_engine() const { return transfer_.communicator->get_engine(); }

  Transfer& transfer_;
  const WindowBatch& batch_;
  std::size_t part_index_ = 0;
  std::int64_t sent_size_ = 0;  // of that part
  std::deque<Message> messages_;
};

}  // namespace

std::unique_ptr<TransferPhase> create_window_client(Transfer& transfer, const WindowBatch& batch) {
  return std::make_unique<WindowClient>(transfer, batch);
}

}  // namespace libra::io
