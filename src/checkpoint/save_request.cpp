#include "checkpoint/save_request.h"

#include <algorithm>

#include "collective/call_digest.h"

namespace libra {

bool SaveRequest::advance() {
  if (!barrier_->is_complete()) return false;
  if (const std::optional<Error>& error = barrier_->get_completion().error) {
    engine_.throw_if_failed();  // A failure of the job keeps its own text.
    call_->cancel();
    is_abandoned_ = true;
    complete_with_verdict({storage::Failure{error->get_class(), error->what()}});
  } else if (call_->is_complete()) {
    complete_with_verdict(call_->get_reply<storage::SaveVerdict>());
  }
  return is_complete();
}

void SaveRequest::collect_pending_operations(std::vector<PendingOperation>& operations) const {
  if (!barrier_->is_complete()) barrier_->collect_pending_operations(operations);
}

void SaveRequest::handle_stall(TimePoint now) {
  if (!barrier_->is_complete()) barrier_->handle_stall(now);
}

void SaveRequest::throw_unreported_error() {
  const std::optional<Error>& error = get_completion().error;
  if (!error || std::exchange(is_error_reported_, true)) return;
  throw_error(error->get_class(), "no Wait or Test call has reported that {}", error->what());
}

void SaveRequest::throw_if_abandoned() {
  const std::optional<Error>& error = get_completion().error;
  if (!is_abandoned_ || !error) return;
  is_error_reported_ = true;
  throw_error(error->get_class(), "no save is possible since {}", error->what());
}

void SaveRequest::complete_with_verdict(const storage::SaveVerdict& verdict) {
  mark_complete();
  if (!verdict.failure) return;
  is_repeated_failure_ = verdict.is_repeated_failure;
  std::string reason = verdict.failure->text;
  if (CallDigest sum{}; verdict.call_digest.size() == sum.size()) {
    std::copy(verdict.call_digest.begin(), verdict.call_digest.end(), sum.begin());
    reason = describe_disagreement(engine_, sum);
  }
  const char* result = verdict.may_be_committed ? "is not confirmed, but a restart may use it" : "failed";
  get_mutable_completion().error.emplace(verdict.failure->error_class,
                                         format_text("the save of step {} {}: {}", step_, result, reason));
}

}  // namespace libra
