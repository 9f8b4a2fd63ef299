#pragma once

#include "p2p/engine.h"

namespace libra {

// Answers the agent's queries about what this rank waits for. Without an agent it detects the rank's deadlock itself.
class WaitReporter final : public WaitObserver {
 public:
  explicit WaitReporter(Engine& engine) : engine_(engine) { engine.set_wait_observer(*this); }

  void handle_idle_wait(const Wait& wait) override;

 private:
  Engine& engine_;
};

}  // namespace libra
