#include "bindings/bsend_buffer.h"

#include "bindings/arguments.h"
#include "bindings/request_set.h"
#include "runtime/runtime.h"

namespace libra::bindings {

Bytes pack_buffer(const TypedBuffer& buffer) {
  Bytes payload(buffer.get_byte_count());
  buffer.pack(0, payload);
  return payload;
}

void BsendBuffer::attach(void* address, std::int64_t byte_count) {
  if (is_attached())
    throw_error(ErrorClass::kBuffer, "a buffer of {} bytes is already attached", attachment_->byte_count);
  if (address == MPI_BUFFER_AUTOMATIC) byte_count = 0;
  check_nonnegative(byte_count, "size", ErrorClass::kArgument);
  if (address == nullptr && byte_count > 0) {
    throw_error(ErrorClass::kBuffer, "buffer is a null pointer, but size = {}", byte_count);
  }
  attachment_ = {address, byte_count};
}

std::tuple<void*, std::int64_t> BsendBuffer::detach() {
  flush();
  spare_storage_ = Bytes();
  const auto [address, byte_count] = std::exchange(attachment_, std::nullopt).value_or(Attachment{});
  return {address, byte_count};
}

void BsendBuffer::send(const TypedBuffer& buffer, const Envelope& envelope) {
  const std::int64_t byte_count = buffer.get_byte_count();
  reserve_space(byte_count);
  Bytes storage = take_storage(byte_count);
  buffer.pack(0, MutableByteView(storage).first(byte_count));
  const TypedBuffer copy = TypedBuffer::from_bytes(storage.data(), byte_count);
  Ref<Request> request = get_runtime().get_engine().start_send(copy, envelope, SendMode::kBuffered);
  if (request->is_complete()) {
    spare_storage_ = std::move(storage);
    return;
  }
  used_byte_count_ += byte_count + MPI_BSEND_OVERHEAD;
  pending_sends_.push_back({std::move(request), std::move(storage), byte_count});
}

// A much larger spare is not used, because a pending send would hold its memory.
Bytes BsendBuffer::take_storage(std::size_t byte_count) {
  const bool does_spare_fit = byte_count <= spare_storage_.size() && spare_storage_.size() <= 2 * byte_count;
  return does_spare_fit ? std::exchange(spare_storage_, {}) : Bytes(byte_count);
}

void BsendBuffer::flush() {
  if (pending_sends_.empty()) return;
  get_runtime().get_engine().wait(*start_flush());
  release_completed_sends();
}

Ref<Request> BsendBuffer::start_flush() {
  std::vector<Ref<Request>> requests;
  requests.reserve(pending_sends_.size());
  for (const PendingSend& send : pending_sends_) requests.push_back(send.request);
  return join_requests(get_runtime().get_engine(), std::move(requests));
}

bool BsendBuffer::has_space(std::int64_t byte_count) const {
  return attachment_->address == MPI_BUFFER_AUTOMATIC || byte_count <= attachment_->byte_count - used_byte_count_;
}

void BsendBuffer::reserve_space(std::int64_t byte_count) {
  if (!is_attached()) throw_error(ErrorClass::kBuffer, "no buffer is attached for a message of {} bytes", byte_count);
  if (has_space(byte_count) && used_byte_count_ <= release_threshold_) return;
  // A poll reads a limited number of packets.
  for (bool has_progress = true; has_progress;) {
    has_progress = get_runtime().get_engine().poll();
    release_completed_sends();
    if (has_space(byte_count)) return;
  }
  throw_error(ErrorClass::kBuffer,
              "a message of {} bytes does not fit in the attached buffer: {} of {} bytes are in use", byte_count,
              used_byte_count_, attachment_->byte_count);
}

void BsendBuffer::release_completed_sends() {
  for (PendingSend& send : pending_sends_) {
    if (!send.request->is_complete()) continue;
    used_byte_count_ -= send.byte_count + MPI_BSEND_OVERHEAD;
    spare_storage_ = std::move(send.storage);
  }
  std::erase_if(pending_sends_, [](const PendingSend& send) { return send.request->is_complete(); });
  release_threshold_ = 2 * used_byte_count_;
}

}  // namespace libra::bindings
