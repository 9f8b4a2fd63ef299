// State that resembles a model's arrays, which Libra compresses between nodes.
#pragma once

#include "hashing.h"

namespace audit {

// Returns segments of smooth arrays, fill values, special values and random bytes. They depend only on `key`, start at
// any byte offset, and have from one byte to more than two compression blocks of 256 KiB.
Bytes create_model_data(std::uint64_t key, std::size_t byte_count);

}  // namespace audit
