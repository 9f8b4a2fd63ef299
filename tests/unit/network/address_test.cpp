#include "network/socket.h"
#include "support/error_matcher.h"

namespace libra {
namespace {

TEST(AddressTest, NumericAddressesRoundTrip) {
  for (const std::string text : {"127.0.0.1:7000", "[::1]:65535"}) {
    EXPECT_EQ(format_address(resolve_address(text)), text);
    EXPECT_TRUE(is_loopback(resolve_address(text)));
  }
  EXPECT_FALSE(is_loopback(create_wildcard_address()));
}

TEST(AddressTest, MalformedAddressIsNamed) {
  for (const std::string text : {"127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:0", "127.0.0.1:65536", "127.0.0.1:8x"}) {
    EXPECT_THAT([&] { resolve_address(text); }, throws_error(ErrorClass::kArgument, "'" + text + "'"));
  }
}

TEST(AddressTest, ListeningSocketIsLocalAndOwnsItsPort) {
  const FileDescriptor socket = open_listening_socket(create_loopback_address());
  const Address address = get_socket_address(socket);
  EXPECT_TRUE(is_local_address(address));
  EXPECT_EQ(find_local_address(address), create_loopback_address());
  EXPECT_THAT([&] { open_listening_socket(address); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(format_address(address))));
}

}  // namespace
}  // namespace libra
