#pragma once

#include <cstdint>

namespace libra {

// Both purposes of a move also take the ranks of a program that saves its own checkpoints.
enum class CapturePurpose : std::uint8_t {
  kCheckpoint,
  kMove,
  kStay,  // another host's nodes move: the ranks are frozen, and neither they nor their files are copied
};

}  // namespace libra
