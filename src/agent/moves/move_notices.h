// What agents send each other about moves, outside the links of an attempt. Each may be lost or repeated, so a request
// or an invitation is sent again until its answer arrives.
#pragma once

#include <random>
#include <variant>

#include "membership/move_request.h"

namespace libra {

// For a request or a channel.
inline std::uint64_t draw_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

struct MoveResult {
  bool has_succeeded = false;
  std::string text;             // what has moved, or why nothing has
  double pause_s = 0;           // for which the ranks stood still
  bool is_unconfirmed = false;  // the ranks have left, but the job may need the disks

  LIBRA_FIELDS(has_succeeded, text, pause_s, is_unconfirmed)
};

// To node 0.
struct RequestNotice {
  std::uint64_t id = 0;
  Member sender;
  std::uint64_t epoch = 0;  // the last one that the sender knows
  int move_count = 0;       // of the job when the request was made
  MoveRequest request;

  LIBRA_FIELDS(id, sender, epoch, move_count, request)
};

struct ResultNotice {
  std::uint64_t request_id = 0;
  MoveResult result;

  LIBRA_FIELDS(request_id, result)
};

// From node 0 to each standby, whose silence is not noticed otherwise.
struct StandbyProbe {
  Member sender;

  LIBRA_FIELDS(sender)
};

struct ProbeReply {
  std::uint64_t incarnation = 0;
  bool is_leaving = false;

  LIBRA_FIELDS(incarnation, is_leaving)
};

// From the old host to the new one, which then accepts the link of a transfer.
struct TransferInvitation {
  Member sender;
  std::uint64_t job_id = 0;
  std::uint64_t epoch = 0;
  std::uint64_t move_id = 0;
  std::uint64_t channel_id = 0;  // random
  std::uint64_t number = 0;      // ascends with the sender's transfers
  bool is_final = false;
  double frozen_s = 0;  // for which the sender's ranks have been frozen, if it is final

  LIBRA_FIELDS(sender, job_id, epoch, move_id, channel_id, number, is_final, frozen_s)
};

// From node 0: the images of this move are of no further use.
struct MoveEnd {
  std::uint64_t move_id = 0;

  LIBRA_FIELDS(move_id)
};

// From node 0 to a drained host.
struct Dismissal {
  std::uint64_t epoch = 0;

  LIBRA_FIELDS(epoch)
};

using MoveNotice =
    std::variant<RequestNotice, ResultNotice, StandbyProbe, ProbeReply, TransferInvitation, MoveEnd, Dismissal>;

}  // namespace libra
