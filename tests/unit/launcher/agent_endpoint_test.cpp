#include "launcher/agent_endpoint.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "network/socket.h"

namespace libra {
namespace {

TEST(AgentEndpoint, ALoginThroughATunnelDoesNotAdvertiseLoopback) {
  if (is_loopback(find_external_address())) GTEST_SKIP() << "this host has only loopback addresses";
  ::unsetenv("SLURM_LAUNCH_NODE_IPADDR");
  ::setenv("SSH_CONNECTION", "127.0.0.1 50000 127.0.0.1 22", 1);
  const Address address = find_task_address();
  ::unsetenv("SSH_CONNECTION");
  EXPECT_FALSE(is_loopback(address));
}

}  // namespace
}  // namespace libra
