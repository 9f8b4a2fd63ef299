// Which checkpoint the spares of a one-node attempt know of. No other disk has a record of that node's saves, so a
// spare that has not heard of one would restart the job from an earlier step once that disk is lost.
#pragma once

#include <algorithm>
#include <functional>

#include "membership/agent_runtime.h"

namespace libra::membership {

class SpareAcknowledgements {
 public:
  SpareAcknowledgements(AgentRuntime& runtime, const View& view) : runtime_(runtime), view_(view) {}

  void record_version(int member_index, std::uint64_t version) {
    if (view_.get_node_count() == 1) versions_[member_index] = std::max(versions_[member_index], version);
  }

  // Tells the host of `version` once each spare has acknowledged it or has left the job.
  void report_if_complete(std::uint64_t version, const std::function<bool(int member_index)>& has_left) {
    if (view_.get_node_count() != 1 || version <= reported_version_) return;
    for (int index = 1; index < view_.get_member_count(); ++index) {
      if (versions_[index] < version && !has_left(index)) return;
    }
    reported_version_ = version;
    runtime_.host.handle_checkpoint_acknowledged(version);
  }

 private:
  AgentRuntime& runtime_;
  const View& view_;
  std::map<int, std::uint64_t> versions_;  // by member index
  std::uint64_t reported_version_ = 0;
};

}  // namespace libra::membership
