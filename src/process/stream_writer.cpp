#include "process/stream_writer.h"

#include <cerrno>

#include "process/descriptors.h"

namespace libra {

StreamWriter::StreamWriter(EventLoop& loop, FileDescriptor destination, std::function<void()> on_flushed)
    : loop_(loop), destination_(std::move(destination)), on_flushed_(std::move(on_flushed)) {
  if (destination_) make_nonblocking(destination_.get());
}

void StreamWriter::write_bytes(std::string_view bytes) {
  queued_bytes_ += bytes;
  if (!watch_) write_queued_bytes();
}

void StreamWriter::close_destination() {
  is_closing_ = true;
  if (is_flushed()) destination_.reset();
}

void StreamWriter::write_queued_bytes() {
  const ssize_t byte_count = ::write(destination_.get(), queued_bytes_.data(), queued_bytes_.size());
  if (byte_count >= 0) {
    queued_bytes_.erase(0, byte_count);
  } else if (errno != EAGAIN) {
    queued_bytes_.clear();
    is_closing_ = true;
  }
  if (is_flushed()) {
    watch_.reset();
    if (is_closing_) destination_.reset();
    if (on_flushed_) on_flushed_();
  } else if (!watch_) {
    watch_.emplace(loop_, destination_.get(), EPOLLOUT, [this](std::uint32_t) { write_queued_bytes(); });
  }
}

}  // namespace libra
