#pragma once

#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "image/image_protocol.h"

namespace libra::image {

// The first cause for which a save or a restore cannot go on. It stands in for an exception, which would allocate.
class Refusal {
 public:
  explicit operator bool() const { return message_.text[0] != '\0'; }

  [[gnu::format(printf, 2, 3)]] void record(const char* pattern, ...) {
    if (*this) return;
    std::va_list arguments;
    va_start(arguments, pattern);
    // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized)
    std::vsnprintf(message_.text.data(), message_.text.size(), pattern, arguments);
    va_end(arguments);
  }

  // strerror may load a translation.
  void record_error(const char* operation, const char* object, long error_number) {
    record("cannot %s %s: %s", operation, object, ::strerrordesc_np(static_cast<int>(error_number)));
  }

  void mark_permanent() { message_.is_permanent = true; }

  ImageMessage create_message(std::uint64_t round) const {
    ImageMessage message = message_;
    message.round = round;
    return message;
  }

 private:
  ImageMessage message_{.kind = ImageMessageKind::kRefused};
};

}  // namespace libra::image
