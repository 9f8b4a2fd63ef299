#include "launcher/lost_hosts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace libra {
namespace {

// A step with a dead host runs no task at all.
TEST(LostHosts, FewStepsFindTheDeadHostsOfALargeAllocation) {
  const std::set<std::string> dead_names{"n0", "n300", "n301"};
  std::vector<std::string> names;
  std::vector<Host> expected_hosts;
  for (int index = 0; index < 512; ++index) {
    if (!dead_names.contains(names.emplace_back(format_text("n{}", index)))) expected_hosts.push_back({names.back()});
  }
  std::size_t step_count = 0;
  const auto probe = [&](const HostGroups& groups) {
    EXPECT_LE(groups.size(), 4);
    step_count += groups.size();
    std::vector<std::string> answers;
    for (const std::vector<std::string>& group : groups) {
      if (std::ranges::none_of(group, [&](const std::string& name) { return dead_names.contains(name); }))
        answers.insert(answers.end(), group.begin(), group.end());
    }
    return answers;
  };
  EXPECT_EQ(list_responsive_hosts(names, probe), expected_hosts);
  EXPECT_LE(step_count, 40);
}

}  // namespace
}  // namespace libra
