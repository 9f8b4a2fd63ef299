#pragma once

#include <cstdint>
#include <optional>

#include "base/codec.h"

namespace libra {

// What a new job does with a checkpoint directory that holds a checkpoint.
enum class StartMode : std::uint8_t {
  kFresh,          // refuse it
  kResume,         // --resume
  kDiscard,        // --discard-checkpoints
  kResumeOrStart,  // --resume-or-start
};

// Lets a new job resume from another checkpoint than the last one.
struct RollbackRequest {
  std::optional<std::int64_t> step;  // --resume-from
  bool allows_older = false;         // --allow-older-checkpoint

  bool is_set() const { return step || allows_older; }
  auto operator<=>(const RollbackRequest& other) const = default;  // NOLINT(modernize-use-nullptr)
  LIBRA_FIELDS(step, allows_older)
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
