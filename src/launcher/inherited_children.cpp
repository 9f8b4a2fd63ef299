#include "launcher/inherited_children.h"

#include <unistd.h>

#include <set>

#include "process/process_tree.h"

namespace libra {
namespace {

std::set<pid_t> inherited_group_ids;

}  // namespace

void record_inherited_children() {
  for (const pid_t pid : list_children()) inherited_group_ids.insert({pid, ::getpgid(pid)});
}

// A child may have left its group since, as `timeout` and `setsid` do, and then leads one with its own pid.
bool is_inherited_process(pid_t pid) { return inherited_group_ids.contains(::getpgid(pid)); }

}  // namespace libra
