// What the clients of sssd and of the system log keep, with this process in the role of the service.
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/memory_mapping.h"
#include "image/inherited_files.h"
#include "image/renewal.h"
#include "unit/image/subject/scenario.h"

namespace {

struct Connection {
  int client;
  int server;
};

// The server's sockets stand for those of another process, and their mark lets the image pass over them.
Connection connect_to_service(const std::filesystem::path& path, int type) {
  std::filesystem::create_directories(path.parent_path());
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  const auto* const generic_address = reinterpret_cast<const sockaddr*>(&address);
  Connection connection{::socket(AF_UNIX, type, 0), ::socket(AF_UNIX, type, 0)};
  REQUIRE(::bind(connection.server, generic_address, sizeof address) == 0);
  libra::mark_library_socket(connection.server);
  ::listen(connection.server, 1);
  REQUIRE(::connect(connection.client, generic_address, sizeof address) == 0);
  if (type == SOCK_STREAM)
    libra::mark_library_socket(connection.server = ::accept(connection.server, nullptr, nullptr));
  return connection;
}

}  // namespace

SCENARIO(service_connections) {
  const Connection name_service = connect_to_service("var/lib/sss/pipes/nss", SOCK_STREAM);
  const Connection log = connect_to_service("run/systemd/journal/dev-log", SOCK_DGRAM);
  wait_for_test();
  for (const int client : {name_service.client, log.client}) REQUIRE(::send(client, "x", 1, MSG_NOSIGNAL) < 0);
}

SCENARIO(service_cache) {
  std::filesystem::create_directories("var/lib/sss/mc");
  std::ofstream("var/lib/sss/mc/passwd") << "entry";
  const int file = ::open("var/lib/sss/mc/passwd", O_RDONLY);
  const auto* const cache = static_cast<const char*>(::mmap(nullptr, 5, PROT_READ, MAP_SHARED, file, 0));
  wait_for_test();
  REQUIRE(std::string_view(cache, 5) == "entry");
}

SCENARIO(pending_request) {
  const Connection connection = connect_to_service("var/lib/sss/pipes/nss", SOCK_STREAM);
  std::atomic<pid_t> thread_id = 0;
  std::thread client([&] {
    thread_id = ::gettid();
    pollfd entry{connection.client, POLLIN};
    char reply = 0;
    REQUIRE(::poll(&entry, 1, -1) == 1 && ::read(connection.client, &reply, 1) == 1);
  });
  for (int call_number = -1; call_number != SYS_poll; std::this_thread::yield())
    std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/syscall") >> call_number;
  wait_for_test();
  REQUIRE(::write(connection.server, "x", 1) == 1);
  client.join();
  wait_for_test();
}

SCENARIO(scratch_memory) {
  constexpr std::size_t kSize = 64 << 20;
  const libra::FileDescriptor file = libra::create_memory_file(libra::kScratchFileName, kSize);
  auto* const bytes = static_cast<char*>(::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  std::fill_n(bytes, kSize, 1);
  wait_for_test();
  char last_byte = 0;
  bytes[kSize - 1] = 2;
  REQUIRE(::pread(file.get(), &last_byte, 1, kSize - 1) == 1 && last_byte == 2);
}
