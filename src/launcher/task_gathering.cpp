#include "launcher/task_gathering.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "process/descriptors.h"
#include "transport/control_socket.h"

namespace libra {
namespace {

constexpr std::size_t kNameOffset = offsetof(sockaddr_un, sun_path) + 1;

FileDescriptor create_socket() {
  return FileDescriptor(check_system_call(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "create a Unix socket"));
}

bool is_same_user(const FileDescriptor& connection) {
  return get_peer_credentials(connection.get()).uid == ::geteuid();
}

void wait_for_task(int descriptor, TimePoint deadline) {
  if (wait_until_readable(descriptor, deadline)) return;
  throw_error(ErrorClass::kOther, "--join-timeout expired before all tasks of this node had attached");
}

}  // namespace

// Binding without a name makes the kernel select an unused one.
TaskCollector::TaskCollector() : socket_(create_socket()) {
  sockaddr_un address{AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  check_system_call(::bind(socket_.get(), generic_address, sizeof address.sun_family), "bind a Unix socket");
  check_system_call(::listen(socket_.get(), SOMAXCONN), "listen on a Unix socket");
  check_system_call(::getsockname(socket_.get(), generic_address, &size), "get the name of a Unix socket");
  name_.assign(address.sun_path + 1, size - kNameOffset);
}

void TaskCollector::collect_tasks(std::vector<FileDescriptor>& task_sockets, TimePoint deadline) const {
  while (!std::ranges::all_of(task_sockets, &FileDescriptor::operator bool)) {
    wait_for_task(socket_.get(), deadline);
    FileDescriptor connection(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection || !is_same_user(connection)) continue;
    wait_for_task(connection.get(), deadline);
    auto message = ControlSocket(std::move(connection)).receive_message();
    if (message) task_sockets.at(decode<int>(message->body)) = std::move(message->attachment);
  }
}

void submit_task(const std::string& collector_name, int local_index, int task_socket) {
  sockaddr_un address{AF_UNIX};
  const std::size_t size = kNameOffset + collector_name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  FileDescriptor connection = create_socket();
  check_system_call(::connect(connection.get(), reinterpret_cast<sockaddr*>(&address), size),
                    "cannot reach the first task of this node");
  if (!is_same_user(connection)) throw_error(ErrorClass::kOther, "the first task of this node belongs to another user");
  ControlSocket(std::move(connection)).send_message(ControlService::kAttachment, encode(local_index), task_socket);
}

}  // namespace libra
