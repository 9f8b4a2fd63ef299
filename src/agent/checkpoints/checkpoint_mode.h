#pragma once

#include <cstdint>

namespace libra {

// Where the checkpoints of a job come from.
enum class CheckpointMode : std::uint8_t {
  kAuto,         // images, unless the program makes checkpoint calls
  kImage,        // images; the program's calls find nothing and save nothing
  kApplication,  // the program's calls
};

}  // namespace libra
