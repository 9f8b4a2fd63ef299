#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/codec.h"

namespace libra {

// The secret that the agents of one job share. It never appears on a command line or on the network.
struct JobKey {
  std::array<std::uint8_t, 32> bytes{};

  LIBRA_FIELDS(bytes)
};

JobKey generate_job_key();

// Hashes the file's content to a key, without white space and byte order mark, in which copies of a text differ. Throws
// an Error that names `path` if the file is unreadable, empty, UTF-16 text or larger than 1 MiB.
JobKey read_job_key(const std::string& path);

}  // namespace libra
