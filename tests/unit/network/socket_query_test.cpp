// Counts the calls of getsockopt, which the linker redirects to this file.
#include <sys/socket.h>

#include "network/mesh.h"
#include "network_fixture.h"

namespace libra {

thread_local int socket_query_count = 0;

int query_socket(int socket, int level, int name, void* value, socklen_t* size) asm("__real_getsockopt");
int count_socket_query(int socket, int level, int name, void* value, socklen_t* size) asm("__wrap_getsockopt");

int count_socket_query(int socket, int level, int name, void* value, socklen_t* size) {
  ++socket_query_count;
  return query_socket(socket, level, name, value, size);
}

namespace {

using SocketQueryTest = NetworkTest;

TEST_F(SocketQueryTest, MeshQueriesOncePerMessage) {
  bool has_received = false;
  const Mesh receiver(loop_, listeners_[1], addresses_[1], {[&](const Address&, ByteView) { has_received = true; }});
  Mesh sender(loop_, listeners_[0], addresses_[0], {});
  sender.send(addresses_[1], {});
  ASSERT_TRUE(run_until([&] { return has_received; }));
  socket_query_count = 0;
  for (int index = 0; index < 10; ++index) sender.send(addresses_[1], {});
  EXPECT_EQ(socket_query_count, 10);
}

TEST_F(SocketQueryTest, LinkSendsWithoutAQuery) {
  create_link_sets();
  send_messages(0, 1);
  expect_delivery();
  socket_query_count = 0;
  for (int index = 0; index < 10; ++index) send_messages(0, 1);
  EXPECT_EQ(socket_query_count, 0);
}

}  // namespace
}  // namespace libra
