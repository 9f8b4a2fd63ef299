#pragma once

#include <variant>

#include "membership/job.h"
#include "progress/host_speed.h"

namespace libra {

// From node 0 to a node or a spare.
struct SpeedRequest {
  Member sender;
  int rank_count = 0;  // of the largest node
  bool is_for_spare = false;

  LIBRA_FIELDS(sender, rank_count, is_for_spare)
};

struct SpeedReply {
  std::uint64_t incarnation = 0;
  HostSpeed speed;

  LIBRA_FIELDS(incarnation, speed)
};

using SpeedNotice = std::variant<SpeedRequest, SpeedReply>;

}  // namespace libra
