#include "runtime/probe_loop.h"

#include <algorithm>

namespace libra {
namespace {

// A loop can change without an operation.
constexpr Duration kMaxAge = std::chrono::seconds(6);
// This delays the answer of a slow loop by one probe at most.
constexpr Duration kMaxObservationTime = std::chrono::milliseconds(100);
constexpr int kMaxRepeatedProbeCount = 64;

}  // namespace

bool ProbeLoop::observe_wait(const Wait& wait, std::uint64_t operation_count, TimePoint now) {
  if (wait.kind != WaitKind::kTest || wait.probe == nullptr) {
    envelopes_.clear();
    return true;
  }
  if (envelopes_.empty() || operation_count != operation_count_ || now - start_time_ > kMaxAge) {
    const bool was_observing = !envelopes_.empty() && repeated_probe_count_ < kMaxRepeatedProbeCount;
    envelopes_ = {*wait.probe};
    operation_count_ = operation_count;
    start_time_ = now;
    repeated_probe_count_ = was_observing ? kMaxRepeatedProbeCount : 0;
    return was_observing;
  }
  const bool is_new = std::ranges::count(envelopes_, wait.probe->peer, &Envelope::peer) == 0;
  if (is_new) envelopes_.push_back(*wait.probe);
  if (repeated_probe_count_ < kMaxRepeatedProbeCount) repeated_probe_count_ = is_new ? 0 : repeated_probe_count_ + 1;
  if (!is_new && now - start_time_ > kMaxObservationTime) repeated_probe_count_ = kMaxRepeatedProbeCount;
  return repeated_probe_count_ >= kMaxRepeatedProbeCount;
}

std::vector<Envelope> ProbeLoop::list_envelopes(int own_rank) const {
  std::vector<Envelope> envelopes = envelopes_.size() > 1 ? envelopes_ : std::vector<Envelope>();
  std::erase_if(envelopes, [&](const Envelope& envelope) { return envelope.peer == own_rank; });
  return envelopes;
}

}  // namespace libra
