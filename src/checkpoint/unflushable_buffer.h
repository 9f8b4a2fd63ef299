#pragma once

#include <string>

#include "base/error.h"

namespace libra {

// `obstacle` completes the sentence "... because", and `remedy` is an imperative.
[[noreturn]] inline void throw_unflushable_buffer(const std::string& path, std::string_view obstacle,
                                                  std::string_view remedy) {
  throw_error(ErrorClass::kIo,
              "cannot flush {} because {}; {} before each save, or let Libra save process images with "
              "--checkpoint-mode image",
              path, obstacle, remedy);
}

}  // namespace libra
