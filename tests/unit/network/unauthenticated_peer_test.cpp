// A process without the job key cannot join, inject or stall. All peers are sockets of this test.
#include <sys/resource.h>

#include "fault_proxy.h"
#include "network/authenticator.h"
#include "network_fixture.h"

namespace libra {
namespace {

class UnauthenticatedPeerTest : public NetworkTest {
 protected:
  FileDescriptor connect_and_send(ByteView bytes) {
    FileDescriptor socket = start_connect(listeners_[1].get_address());
    EXPECT_TRUE(run_until([&] { return bytes.empty() || write_socket(socket, {&bytes, 1}) != 0; }));
    return socket;
  }

  // Discards a challenge that precedes the end of the connection.
  static bool is_closed(const FileDescriptor& socket) {
    std::array<std::byte, kKiB> buffer;
    return !read_socket(socket, buffer) || !read_socket(socket, buffer);
  }

  // Opens `count` connections that send `bytes` and then stay idle, while a link starts among them.
  void expect_link_despite_idle_connections(std::size_t count, ByteView bytes) {
    std::vector<FileDescriptor> sockets;
    for (std::size_t index = 0; index < count; ++index) {
      sockets.push_back(connect_and_send(bytes));
      loop_.run_once(0s);
      if (index == count / 2) send_messages(0, 50);
    }
    // The timeout is below that of a handshake, so the link must succeed before they expire.
    expect_delivery(8s);
    const std::size_t open_count = count - std::ranges::count_if(sockets, is_closed);
    EXPECT_LE(open_count, 2 * get_max_pending_connection_count());
  }

  const Bytes hello_ = InitiatorHandshake(generate_job_key(), {.destination_node = 1, .generation = 9}).get_hello();
};

// Lowers the soft limit on descriptors while it exists.
class DescriptorLimit {
 public:
  explicit DescriptorLimit(rlim_t count) {
    ::getrlimit(RLIMIT_NOFILE, &original_);
    const rlimit limit{std::min(count, original_.rlim_cur), original_.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~DescriptorLimit() { ::setrlimit(RLIMIT_NOFILE, &original_); }

 private:
  rlimit original_{};
};

// The limit is set first, so that each listener admits 128 pending connections.
class IdleConnectionTest : public DescriptorLimit, public UnauthenticatedPeerTest {
 protected:
  IdleConnectionTest() : DescriptorLimit(1024) { create_link_sets(); }
};

TEST_F(UnauthenticatedPeerTest, LinkWithAnotherKeyNeverConnects) {
  create_link_set(1);
  Listener listener(loop_, generate_job_key(), open_loopback_socket());
  LinkSet foreign_links(loop_, {&listener, {}, 0, addresses_}, nullptr);
  foreign_links.send(1, Bytes(8));
  foreign_links.flush();
  run_for(300ms);
  EXPECT_EQ(foreign_links.get_counters().connection_count + links_[1]->get_counters().connection_count, 0);
  EXPECT_TRUE(links_[1]->list_linked_nodes().empty());
}

TEST_F(UnauthenticatedPeerTest, ReplayedForgedAndForeignStreamsAreClosedWithoutEffect) {
  const FaultProxy proxy(loop_, addresses_[1]);
  addresses_[1] = proxy.get_address();
  create_link_sets();
  send_messages(0, 10);
  expect_delivery();
  const std::uint64_t connection_count = links_[1]->get_counters().connection_count;

  Bytes forged_stream = hello_;
  forged_stream.resize(kKiB);
  for (const Bytes& stream : {proxy.get_recording(), forged_stream, Bytes(kKiB, std::byte{'G'})}) {
    const FileDescriptor socket = connect_and_send(stream);
    EXPECT_TRUE(run_until([&] { return is_closed(socket); }, 8s));
  }
  EXPECT_EQ(links_[1]->get_counters().connection_count, connection_count);
  send_messages(0, 10);
  expect_delivery();
}

TEST_F(IdleConnectionTest, SilentConnectionsDoNotExcludeALink) { expect_link_despite_idle_connections(600, {}); }

TEST_F(IdleConnectionTest, PartialHellosDoNotExcludeALink) {
  expect_link_despite_idle_connections(600, std::span(hello_).first(50));
}

TEST_F(IdleConnectionTest, UnansweredChallengesDoNotExcludeALink) { expect_link_despite_idle_connections(600, hello_); }

TEST_F(IdleConnectionTest, ListenerRecoversFromDescriptorExhaustion) {
  const FileDescriptor pending_socket = connect_and_send(hello_);
  {
    const DescriptorLimit exhausted_limit(3);
    send_messages(0, 50);
    run_for(200ms);
    EXPECT_EQ(streams_[0].received_count, 0);
  }
  expect_delivery();
}

}  // namespace
}  // namespace libra
