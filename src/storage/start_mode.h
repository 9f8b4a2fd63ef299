#pragma once

#include <cstdint>

namespace libra {

// What a new job does with a checkpoint directory that holds a checkpoint.
enum class StartMode : std::uint8_t {
  kFresh,    // refuse it
  kResume,   // --resume
  kDiscard,  // --discard-checkpoints
};

}  // namespace libra
