#include "launcher/network_selector.h"

#include <gtest/gtest.h>

#include "support/error_matcher.h"

namespace libra {
namespace {

using namespace std::chrono_literals;

NetworkInterface create_interface(const std::string& name, int network, int host, int speed_mbit_s) {
  const std::string address = format_text("10.{}.0.{}", network, host);
  return {name, resolve_host(address, 0), *parse_subnet(address + "/16"), speed_mbit_s};
}

class NetworkSelectorTest : public testing::Test {
 protected:
  void add_host(int slot, NetworkInterfaces interfaces, int management_speed_mbit_s = 1000) {
    interfaces.push_back(create_interface("eth0", 0, slot + 1, management_speed_mbit_s));
    selector_.add_host(slot, {interfaces.back().address, interfaces});
    selector_.advance({});
  }

  void deliver_probes() {
    for (const auto& probe : selector_.list_probes())
      selector_.record_probe(probe.target_slot, *selector_.get_subnet());
    selector_.advance({});
  }

  NetworkSelector selector_{{}, {"a", "b", "spare"}, 2};
};

TEST_F(NetworkSelectorTest, DoesNotWaitForOtherHostsWithoutAFasterInterface) {
  add_host(0, {create_interface("eth1", 1, 1, 1000)});
  EXPECT_TRUE(selector_.is_complete());
  EXPECT_EQ(selector_.describe_result(), "eth0 (10.0.0.0/16, 1 Gbit/s)");
}

TEST_F(NetworkSelectorTest, KeepsANetworkOfUnknownSpeed) {
  add_host(0, {create_interface("eth1", 1, 1, 10000)}, 0);
  EXPECT_TRUE(selector_.is_complete());
  EXPECT_EQ(selector_.get_subnet(), std::nullopt);
}

TEST_F(NetworkSelectorTest, IgnoresABridgeWithTheSameAddressOnEveryHost) {
  for (const int slot : {0, 1, 2}) add_host(slot, {create_interface("docker0", 17, 1, 10000)});
  EXPECT_TRUE(selector_.is_complete());
  EXPECT_EQ(selector_.get_subnet(), std::nullopt);
  EXPECT_TRUE(selector_.get_warnings().empty());
}

TEST_F(NetworkSelectorTest, TakesTheNextNetworkIfTheFastestIsUnreachable) {
  for (const int slot : {2, 1, 0})
    add_host(slot, {create_interface("eth1", 1, slot + 1, 25000), create_interface("ib0", 2, slot + 1, 100000)});
  EXPECT_EQ(selector_.get_subnet(), parse_subnet("10.2.0.0/16"));
  selector_.advance(TimePoint(5s));
  selector_.record_probe(0, *parse_subnet("10.2.0.0/16"));
  EXPECT_EQ(selector_.list_probes().size(), 3);
  deliver_probes();
  EXPECT_TRUE(selector_.is_complete());
  EXPECT_EQ(selector_.describe_result(), "eth1 (10.1.0.0/16, 25 Gbit/s)");
  EXPECT_EQ(selector_.get_warnings().size(), 1);
}

TEST_F(NetworkSelectorTest, WaitsOnlyBrieflyForASpare) {
  for (const int slot : {0, 1}) add_host(slot, {create_interface("ib0", 2, slot + 1, 100000)});
  EXPECT_TRUE(selector_.list_probes().empty());
  selector_.advance(TimePoint(2s));
  deliver_probes();
  EXPECT_TRUE(selector_.is_complete());
  EXPECT_EQ(selector_.get_first_address(), resolve_host("10.2.0.1", 0));
}

TEST(NetworkOptions, SubnetsOfBothFamiliesContainTheirAddresses) {
  EXPECT_TRUE(parse_subnet("10.1.2.3/23")->contains(resolve_host("10.1.3.255", 80)));
  EXPECT_FALSE(parse_subnet("10.1.2.3/23")->contains(resolve_host("10.1.4.0", 0)));
  EXPECT_TRUE(parse_subnet("fd00::/64")->contains(resolve_host("fd00::5", 0)));
  EXPECT_FALSE(parse_subnet("0.0.0.0/0")->contains(resolve_host("fd00::5", 0)));
}

TEST(NetworkOptions, MalformedValuesAreNamed) {
  for (const char* text : {"10.1.0.0/33", "10.1/16", "ib0/8", "10.1.0.0/", ","})
    EXPECT_THAT([&] { parse_interface_selectors("--interface", text); }, throws_error(ErrorClass::kArgument, text));
  for (const char* text : {"7000", "0-5", "9-8", "1-65536", "a-b", "1-2-3"})
    EXPECT_THAT([&] { parse_port_range(text); }, throws_error(ErrorClass::kArgument, text));
}

}  // namespace
}  // namespace libra
