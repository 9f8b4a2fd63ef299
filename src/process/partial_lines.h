#pragma once

#include <string>

#include "base/codec.h"

namespace libra {

// The starts of the lines that a process has not finished writing. The rest may be in the buffers of its streams.
struct PartialLines {
  std::string output;
  std::string error;

  LIBRA_FIELDS(output, error)
};

}  // namespace libra
