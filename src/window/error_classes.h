// The error classes that only windows raise, with the values of the MPI standard ABI.
#pragma once

#include "base/error.h"

namespace libra::window {

inline constexpr ErrorClass kAssertError{22};
inline constexpr ErrorClass kDisplacementError{26};
inline constexpr ErrorClass kLockTypeError{37};
inline constexpr ErrorClass kAttachError{46};
inline constexpr ErrorClass kRangeError{48};
inline constexpr ErrorClass kSharedMemoryError{49};
inline constexpr ErrorClass kSynchronizationError{50};
inline constexpr ErrorClass kWindowError{56};
inline constexpr ErrorClass kFlavorError{57};

}  // namespace libra::window
