#pragma once

#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"

namespace libra {

// Packets from one rank to another arrive in order. docs/architecture.md describes the protocols.
enum class PacketKind : std::uint8_t {
  kEager,            // message: the envelope and the first payload fragment
  kEagerData,        // the next fragment of the source's last kEager message
  kRendezvous,       // message: the envelope alone; the payload is the index of the sender's transfer slot
  kClearance,        // transfer: the receiver accepts a byte range
  kDirectClearance,  // transfer: the same for a kRendezvous with kServedBySenderFlag; no agent answers it
  kServed,           // transfer: a kClearance that was answered from the send buffer, or by a copy within one rank
  kData,             // transfer: a fragment of a cleared range
  kCancel,           // message: withdraws a kRendezvous; the payload is the slot index
  kCancelled,        // transfer: the withdrawal succeeded
  kCredit,           // only returns credit
  kCreditGrant,      // amount: raises the destination's allowance
  kCreditRecall,     // asks the destination to give up unused allowance
  kCreditYield,      // amount: the answer to kCreditRecall
  kLaneSwitch,       // amount: the index of the lane that carries the endpoint's later packets; internal to Port
  kLinkControl,      // amount: a step in the life of a direct link; internal to DirectRouter
  kWindowCommands,   // window: see window/command.h
  kWindowReply,      // window
  kDeferral,    // deferral: the source has messages that wait for credit; deferred_sends.h describes this and the next
                // four
  kPull,        // amount: the budget; the payload is keys of the source's pending receives and probes
  kPullAnswer,  // deferral
  kOvertaking,  // order
  kPromotion,   // order
  kProgressRequest,  // the destination's agent takes it; see p2p/progress_request.h
};

inline constexpr std::size_t kPacketKindCount = static_cast<std::size_t>(PacketKind::kProgressRequest) + 1;

// Whether deadlock detection counts the packet. An agent may write kData.
constexpr bool is_counted_packet(PacketKind kind) { return kind != PacketKind::kData; }

// In the slot index of a kRendezvous: the sender itself answers the clearances, even once the message is staged.
inline constexpr std::uint32_t kServedBySenderFlag = std::uint32_t{1} << 31;

struct MessageFields {
  std::uint64_t context;
  std::int32_t tag;
  std::uint32_t signature;
  std::int64_t byte_count;
};

struct TransferFields {
  std::uint32_t slot_index;
  std::uint32_t receive_index;
  std::int64_t begin_offset;
  std::int64_t end_offset;
};

// The credit that a sender's deferred messages need, and the outcome of a pull.
struct DeferralFields {
  std::int64_t cost;
  std::int32_t first_cost;
  std::int32_t unused_budget;
  bool is_pull_empty;
};

struct OrderFields {
  std::uint64_t context;
  std::uint64_t sequence;
};

struct WindowFields {
  std::uint64_t position;    // the cost of all commands from the origin to the target, those of this packet included
  std::uint32_t reply_size;  // of kWindowCommands
  std::uint32_t allowance;   // of kWindowReply
  bool needs_reply;
};

struct PacketHeader {
  PacketKind kind;
  bool is_last_range;        // of a transfer, or the last fragment of an eager message
  std::uint16_t save_count;  // the sender's, modulo 2^16, when it started the message
  std::int32_t source;       // world ranks
  std::int32_t destination;
  std::uint32_t returned_credit;
  union {
    MessageFields message;
    TransferFields transfer;
    DeferralFields deferral;
    OrderFields order;
    WindowFields window;
    std::uint32_t amount;
  };
};
static_assert(sizeof(PacketHeader) == 40);

inline constexpr std::size_t kMaxPayloadSize = 64 * kKiB;

// A link has authenticated the sender of `message` and verified its checksum, so a malformed packet is a defect.
inline PacketHeader read_packet_header(ByteView message) {
  PacketHeader header;
  LIBRA_ASSERT(message.size() >= sizeof header && message.size() <= sizeof header + kMaxPayloadSize);
  std::memcpy(&header, message.data(), sizeof header);
  return header;
}

}  // namespace libra
