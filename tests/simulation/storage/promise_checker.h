#pragma once

#include <optional>
#include <set>
#include <stdexcept>

#include "base/format.h"

namespace libra::storage {

struct PromiseViolation : std::logic_error {
  using std::logic_error::logic_error;
};

template <typename... Arguments>
void check_promise(bool condition, fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  if (!condition) throw PromiseViolation(format_arguments(pattern, fmt::make_format_args(arguments...)));
}

// The reference model of P6, from what the nodes report alone. Each save has a step of its own; 0 is no checkpoint.
class PromiseChecker {
 public:
  // Every rank has called the save with a valid vote.
  void record_submission(std::int64_t step) { allowed_steps_.insert(step); }
  void record_discard() { allowed_steps_ = {confirmed_step_ = 0}; }

  void record_failed_save(std::int64_t step) {
    check_promise(step != confirmed_step_, "the save of step {} is both confirmed and failed", step);
    allowed_steps_.erase(step);
  }

  // A node has confirmed the save of `step`, or lets its ranks resume from it. Any other save is then out of date.
  void record_checkpoint(std::int64_t step) {
    check_promise(allowed_steps_.contains(step), "a node uses step {}, but step {} was confirmed", step,
                  confirmed_step_);
    if (step == confirmed_step_ && !is_recovering_) return;
    allowed_steps_ = {confirmed_step_ = step};
    is_recovering_ = false;
  }

  void record_new_attempt() { is_recovering_ = true; }
  bool has_checkpoint() const { return confirmed_step_ != 0; }

 private:
  std::int64_t confirmed_step_ = 0;
  std::set<std::int64_t> allowed_steps_{0};
  bool is_recovering_ = false;
};

}  // namespace libra::storage
