// The messages of `libra save`, `libra stop` and `libra drain` on a job socket: one request, and one result.
#pragma once

#include "transport/job_socket.h"

namespace libra {

// With kStop the ranks do not continue after the checkpoint.
enum class ImageRequest : std::uint8_t { kSave, kStop };

struct DrainCommand {
  std::vector<std::string> host_names;

  LIBRA_FIELDS(host_names)
};

struct ImageCommandResult {
  bool has_succeeded = false;
  std::string text;
  bool should_ask_other_agent = false;

  LIBRA_FIELDS(has_succeeded, text, should_ask_other_agent)
};

}  // namespace libra
