#include "image/suspension.h"

#include <vector>

namespace libra {
namespace {

struct Suspension {
  std::function<void()> suspend;
  std::function<void()> resume;
};

std::mutex list_mutex;

// Never destroyed, since a freeze can come during the exit.
std::vector<Suspension>& get_suspensions() {
  static auto* const suspensions = new std::vector<Suspension>;
  return *suspensions;
}

}  // namespace

void add_suspension(std::function<void()> suspend, std::function<void()> resume) {
  const std::lock_guard lock(list_mutex);
  get_suspensions().push_back({std::move(suspend), std::move(resume)});
}

SuspensionScope::SuspensionScope() : lock_(list_mutex) {
  for (const Suspension& suspension : get_suspensions()) suspension.suspend();
}

SuspensionScope::~SuspensionScope() {
  for (const Suspension& suspension : get_suspensions()) suspension.resume();
}

}  // namespace libra
