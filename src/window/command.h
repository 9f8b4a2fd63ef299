// The wire format of windows. A kWindowCommands packet is a list of commands, which the destination executes in order
// and completely when the packet arrives. Its kWindowReply has the outputs of those commands, one after the other.
// A command is its fixed part, then a block list if it has one, then its input, padded to kCommandAlignment.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "datatype/reduction_kernel.h"
#include "p2p/envelope.h"

namespace libra::window {

enum class CommandKind : std::uint8_t {
  // Accesses.
  kPut,
  kGet,
  kAccumulate,
  kGetAccumulate,
  kCompareAndSwap,  // The input is the new value and then the expected one.
  // Notices. They need no allowance, since each follows from one call or one access.
  kLock,
  kUnlock,
  kLockGrant,
  kLockRefusal,  // of a request with `may_defer`
  kLockRelease,  // by a rank of the destination's node, while ranks of other nodes wait
  kPost,
  kComplete,
  kRangeError,  // The input is the text.
};

constexpr bool is_access(CommandKind kind) { return kind <= CommandKind::kCompareAndSwap; }
constexpr bool is_atomic(CommandKind kind) { return kind != CommandKind::kPut && kind != CommandKind::kGet; }
constexpr bool has_output(CommandKind kind) {
  return kind == CommandKind::kGet || kind == CommandKind::kGetAccumulate || kind == CommandKind::kCompareAndSwap;
}

inline constexpr std::size_t kCommandAlignment = 8;

struct Command {
  ContextId context = 0;          // of the window's communicator
  std::int64_t displacement = 0;  // in the destination's unit
  std::uint32_t size = 0;         // the bytes of the window that it accesses
  CommandKind kind = CommandKind::kPut;
  OperationId operation = OperationId::kReplace;  // kNoOperation for kGet
  TypeId element_id = TypeId::kNone;
  bool has_block_list : 1 = false;  // Otherwise the bytes are contiguous and start at `displacement`.
  bool has_gaps : 1 = false;        // between the blocks of the whole access
  bool is_exclusive : 1 = false;    // this and the next: of a lock
  bool may_defer : 1 = false;

  std::size_t get_input_size() const {
    if (operation == OperationId::kNoOperation) return 0;
    return kind == CommandKind::kCompareAndSwap ? 2 * std::size_t{size} : size;
  }
  std::size_t get_output_size() const { return has_output(kind) ? size : 0; }
};
static_assert(sizeof(Command) == 24);

}  // namespace libra::window
