#pragma once

#include "checkpoint/agent_call.h"

namespace libra {

// A save that has been submitted. The agents decide it without the ranks, so it advances while the program computes.
// The barrier carries no decision: it shows the deadlock detector which ranks have not called the save.
class SaveRequest final : public Task {
 public:
  SaveRequest(Engine& engine, std::int64_t step, Ref<AgentCall> call, Ref<Request> barrier)
      : engine_(engine), step_(step), call_(std::move(call)), barrier_(std::move(barrier)) {}

  Activity get_activity() const override { return Activity::kCheckpoint; }
  bool advance() override;
  void collect_pending_operations(std::vector<PendingOperation>& operations) const override;
  void handle_stall(TimePoint now) override;
  void mark_error_reported() override { is_error_reported_ = true; }

  // Throws the error of the completed save, unless the program has seen it.
  void throw_unreported_error();
  // Whether it failed only because a rank raised the error of the save before it.
  bool is_repeated_failure() const { return is_repeated_failure_; }
  // After a failed barrier the agent may still hold the submission, so no later save can be submitted.
  void throw_if_abandoned();

 private:
  void complete_with_verdict(const storage::SaveVerdict& verdict);

  Engine& engine_;
  std::int64_t step_;
  Ref<AgentCall> call_;
  Ref<Request> barrier_;
  bool is_error_reported_ = false;
  bool is_repeated_failure_ = false;
  bool is_abandoned_ = false;
};

}  // namespace libra
