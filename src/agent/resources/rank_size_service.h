// Tells a node's overlay neighbors the size of its largest rank, so that the survivors of its loss know what they would
// have to take. A node sends only a size that is clearly above all that it has sent or heard in the attempt.
#pragma once

#include "agent/resources/rank_size_meter.h"
#include "membership/job.h"
#include "network/event_loop.h"

namespace libra {

struct RankSizeNotice {
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(byte_count)
};

class RankSizeService {
 public:
  using Sender = std::function<void(const Member& recipient, const RankSizeNotice&)>;

  RankSizeService(EventLoop& loop, RankSizeMeter& meter, Sender send_notice);

  void start_attempt(const Roster& roster, int node_index);
  void handle_notice(const RankSizeNotice& notice);

 private:
  void report_growth();

  RankSizeMeter& meter_;
  Sender send_notice_;
  std::vector<Member> neighbors_;
  std::uint64_t shared_size_ = 0;  // that another node of the attempt knows too
  Timer timer_;
};

}  // namespace libra
