// The child's side of wrapper_request.h. Without a wrapper, or after a refusal, the methods return 0.
#pragma once

#include <optional>

#include "image/capture/inheritance.h"
#include "image/capture/refusal.h"
#include "image/wrapper_request.h"

namespace libra::image {

// The destructor thaws the wrapper.
class WrapperClient {
 public:
  WrapperClient(const Inheritance& inheritance, Refusal& refusal) : inheritance_(inheritance), refusal_(refusal) {}

  // They return an upper bound of the size of the wrapper's image, and that size.
  std::uint64_t freeze_wrapper();
  std::uint64_t capture_wrapper(int file, std::uint64_t file_offset);

 private:
  FileDescriptor accept_wrapper() const;
  std::uint64_t receive_byte_count();
  void refuse_wrapper(const char* cause);

  const Inheritance& inheritance_;
  Refusal& refusal_;
  const pid_t wrapper_pid_ = ::getppid();
  std::optional<ImageSocket> socket_;
};

}  // namespace libra::image
