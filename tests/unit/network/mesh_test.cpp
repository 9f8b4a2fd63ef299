#include "network/mesh.h"

#include "network/socket_address.h"
#include "network_fixture.h"

namespace libra {
namespace {

class MeshTest : public NetworkTest {
 protected:
  Mesh create_receiver(Listener& listener) {
    return {loop_, listener, listener.get_address(), {[this](const Address& source, ByteView message) {
              EXPECT_EQ(source, addresses_[0]);
              streams_[0].record_message(message);
            }}};
  }

  void expect_connect_error(const Address& destination, ConnectError expected) {
    sender_.send(destination, streams_[0].create_next_message());
    ASSERT_TRUE(run_until([&] { return !errors_.empty(); }));
    EXPECT_EQ(errors_.front(), std::pair(destination, expected));
    EXPECT_TRUE(sender_.is_flushed());
  }

  std::vector<std::pair<Address, ConnectError>> errors_;
  int own_message_count_ = 0;
  Mesh sender_{loop_,
               listeners_[0],
               addresses_[0],
               {[this](const Address&, ByteView) { ++own_message_count_; },
                [this](const Address& address, ConnectError error) { errors_.emplace_back(address, error); }}};
};

TEST_F(MeshTest, DeliversInOrderOnOneConnectionAndToItself) {
  const Mesh receiver = create_receiver(listeners_[1]);
  for (int index = 0; index < 500; ++index) sender_.send(addresses_[1], streams_[0].create_next_message());
  sender_.send(addresses_[0], {});
  EXPECT_FALSE(sender_.is_flushed());
  ASSERT_TRUE(run_until([&] { return streams_[0].is_complete() && own_message_count_ == 1; }));
  EXPECT_EQ(streams_[0].mismatch_count, 0);
  EXPECT_TRUE(sender_.is_flushed());
}

TEST_F(MeshTest, QueueIsBounded) {
  int message_count = 0;
  const Mesh receiver(loop_, listeners_[1], addresses_[1], {[&](const Address&, ByteView) { ++message_count; }});
  for (int index = 0; index < 20; ++index) sender_.send(addresses_[1], Bytes(kMaxMessageSize));
  ASSERT_TRUE(run_until([&] { return sender_.is_flushed() && message_count >= 7; }));
  run_for(100ms);
  EXPECT_EQ(message_count, 7);
}

TEST_F(MeshTest, ReportsAnotherKey) {
  Listener listener(loop_, generate_job_key(), open_loopback_socket());
  const Mesh receiver = create_receiver(listener);
  expect_connect_error(listener.get_address(), ConnectError::kKeyMismatch);
  EXPECT_EQ(streams_[0].received_count, 0);
}

TEST_F(MeshTest, ReportsAnotherService) {
  const FileDescriptor listening_socket = open_loopback_socket();
  std::vector<FileDescriptor> sockets;
  const Watch watch(loop_, listening_socket.get(), EPOLLIN, [&](auto) {
    const Bytes banner(200, std::byte{'S'});
    const ByteView view = banner;
    write_socket(sockets.emplace_back(accept_connection(listening_socket)), {&view, 1});
  });
  expect_connect_error(get_socket_address(listening_socket), ConnectError::kProtocol);
}

TEST_F(MeshTest, ReportsARefusalAndDeliversOnceThePeerListens) {
  // A socket that is bound but not listening keeps the port from other processes.
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const SocketAddress local = convert_to_socket_address(create_loopback_address());
  ASSERT_EQ(::bind(socket.get(), &local.storage.generic, local.size), 0);
  expect_connect_error(get_socket_address(socket), ConnectError::kRefused);

  ASSERT_EQ(::listen(socket.get(), SOMAXCONN), 0);
  Listener listener(loop_, key_, std::move(socket));
  const Mesh receiver = create_receiver(listener);
  EXPECT_TRUE(run_until([&] { return streams_[0].is_complete(); }));
}

}  // namespace
}  // namespace libra
