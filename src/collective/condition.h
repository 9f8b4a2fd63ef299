#pragma once

#include <optional>
#include <vector>

namespace libra {

// Something other than a transfer that a routine waits for. Whoever makes it true wakes this rank.
class Condition {
 public:
  virtual bool is_met() const = 0;
  // Whether the last is_met found it closer to being met. That keeps the rank from sleeping, as a packet does.
  virtual bool has_progressed() const { return false; }
  // Appends to an empty list the ranks that must all act first, as of now.
  virtual void collect_missing_ranks(std::vector<int>& world_ranks) const = 0;
  // The tag by which the deadlock detector finds the awaited call of a missing rank, if not that of the waiting call.
  virtual std::optional<int> get_tag() const { return std::nullopt; }

 protected:
  ~Condition() = default;
};

}  // namespace libra
