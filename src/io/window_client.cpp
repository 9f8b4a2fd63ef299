#include "io/window_client.h"

#include <deque>

#include "io/block_message.h"
#include "io/message_tags.h"
#include "p2p/engine.h"

namespace libra::io {
namespace {

constexpr std::size_t kMaxMessageCount = 32;
constexpr int kMaxSendsPerAdvance = 8;

Envelope create_envelope(const Transfer& transfer, const WindowBatch& batch, int window_index) {
  return {transfer.communicator->get_library_context(), batch.get_aggregator(window_index),
          kFirstWindowTag + window_index};
}

class WindowClient final : public TransferPhase {
 public:
  WindowClient(Transfer& transfer, WindowBatch& batch) : transfer_(transfer), batch_(batch) {}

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

  bool has_unsent_part() const { return !batch_.parts.empty(); }

  void send_message() {
    const auto [window_index, range] = batch_.take_message();
    Message& message = messages_.emplace_back(Message{range, IoBuffer(kMaxMessageSize)});
    std::byte* const contents = message.contents.get_data();
    const std::int64_t window_offset = batch_.get_window_offset(window_index);
    const std::int64_t size = transfer_.is_write() ? encode_write(transfer_, range, window_offset, contents)
                                                   : encode_read(*transfer_.view, range, window_offset, contents);
    const Envelope envelope = create_envelope(transfer_, batch_, window_index);
    if (!transfer_.is_write()) receive_reply(message, envelope);
    message.send = get_engine().start_send(TypedBuffer::from_bytes(contents, size), envelope, SendMode::kLibrary);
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
  WindowBatch& batch_;
  std::deque<Message> messages_;
};

class Forwarder final : public TransferPhase {
 public:
  Forwarder(const Transfer& transfer, const WindowBatch& batch) : transfer_(transfer), batch_(batch) { find_window(); }

  bool advance() override {
    bool has_progress = false;
    for (int count = 0; count < kMaxSendsPerAdvance; ++count, has_progress = true) {
      if (!messages_.empty() && messages_.front().send->is_complete()) {
        messages_.pop_front();
      } else if (!unsent_messages_.empty() && messages_.size() < kMaxMessageCount) {
        send_message();
      } else {
        break;
      }
    }
    return has_progress;
  }

  bool is_done() const override { return unsent_messages_.empty() && messages_.empty(); }

 private:
  struct Message {
    IoBuffer contents;
    Ref<Request> send;
  };

  void find_window() {
    while (unsent_messages_.empty() && ++window_index_ < batch_.get_window_count()) {
      if (batch_.get_aggregator(window_index_) != engine_.get_rank())
        unsent_messages_ = batch_.get_staged_messages(window_index_);
    }
  }

  void send_message() {
    Message& message = messages_.emplace_back(Message{IoBuffer(kMaxMessageSize)});
    std::byte* const contents = message.contents.get_data();
    std::byte* end = contents;
    for (const ByteView part : take_joined_messages(unsent_messages_)) end = std::copy(part.begin(), part.end(), end);
    message.send = engine_.start_send(TypedBuffer::from_bytes(contents, end - contents),
                                      create_envelope(transfer_, batch_, window_index_), SendMode::kLibrary);
    find_window();
  }

  const Transfer& transfer_;
  const WindowBatch& batch_;
  Engine& engine_ = transfer_.communicator->get_engine();
  int window_index_ = -1;
  std::span<const MutableByteView> unsent_messages_;  // of that window
  std::deque<Message> messages_;
};

}  // namespace

std::unique_ptr<TransferPhase> create_window_client(Transfer& transfer, WindowBatch& batch) {
  return std::make_unique<WindowClient>(transfer, batch);
}

std::unique_ptr<TransferPhase> create_forwarder(const Transfer& transfer, const WindowBatch& batch) {
  return std::make_unique<Forwarder>(transfer, batch);
}

}  // namespace libra::io
