#pragma once

#include <cstdint>

namespace libra {

// What a new job does with a checkpoint directory that holds a checkpoint.
enum class StartMode : std::uint8_t {
  kFresh,          // refuse it
  kResume,         // --resume
  kDiscard,        // --discard-checkpoints
  kResumeOrStart,  // --resume-or-start
};

constexpr const char* get_option_name(StartMode mode) {
  switch (mode) {
    case StartMode::kResume:
      return "--resume";
    case StartMode::kDiscard:
      return "--discard-checkpoints";
    case StartMode::kResumeOrStart:
      return "--resume-or-start";
    case StartMode::kFresh:
      break;
  }
  return "";
}

}  // namespace libra
