#include "agent/membership_options.h"

#include <gtest/gtest.h>

namespace libra {
namespace {

TEST(MachineId, IsStableWithoutAnIdFile) {
  const std::optional<std::uint64_t> machine_id = compute_machine_id("/nonexistent/machine-id");
  ASSERT_TRUE(machine_id);
  EXPECT_EQ(machine_id, compute_machine_id("/nonexistent/machine-id"));
}

TEST(MachineId, CoversTheIdFile) {
  const char* const random_id_path = "/proc/sys/kernel/random/uuid";
  EXPECT_NE(compute_machine_id(random_id_path), compute_machine_id(random_id_path));
}

}  // namespace
}  // namespace libra
