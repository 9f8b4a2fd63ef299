// A message is one datagram: a DatagramHeader, the body, and up to two descriptors. A body that would not fit travels
// in a memory file, which is then the last descriptor.
#include "transport/control_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <vector>

#include "base/memory_mapping.h"

namespace libra {
namespace {

constexpr std::size_t kMaxInlineBodySize = 4 * kKiB;
constexpr std::size_t kMaxDescriptorCount = 2;

struct DatagramHeader {
  ControlService service;
  bool has_body_file;
};

struct Datagram {
  Datagram(const DatagramHeader& initial_header, ByteView body)
      : header(initial_header), parts{{{&header, sizeof header}, {const_cast<std::byte*>(body.data()), body.size()}}} {
    message.msg_iov = parts.data();
    message.msg_iovlen = parts.size();
    message.msg_control = ancillary_data;
  }

  void set_descriptors(const std::vector<int>& descriptors) {
    if (descriptors.empty()) return;
    const std::size_t byte_count = descriptors.size() * sizeof(int);
    message.msg_controllen = CMSG_SPACE(byte_count);
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(byte_count);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), descriptors.data(), byte_count);
  }

  std::vector<FileDescriptor> take_descriptors() {
    std::vector<FileDescriptor> descriptors;
    const cmsghdr* rights = CMSG_FIRSTHDR(&message);
    for (std::size_t offset = 0; rights != nullptr && CMSG_LEN(offset) < rights->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(rights) + offset, sizeof descriptor);
      descriptors.emplace_back(descriptor);
    }
    return descriptors;
  }

  DatagramHeader header;
  std::array<iovec, 2> parts;
  alignas(cmsghdr) char ancillary_data[CMSG_SPACE(kMaxDescriptorCount * sizeof(int))]{};
  msghdr message{};
};

FileDescriptor write_body_file(ByteView body) {
  FileDescriptor file = create_memory_file("libra-message", body.size());
  std::memcpy(MemoryMapping(file.get(), 0, body.size()).get_bytes().data(), body.data(), body.size());
  return file;
}

Bytes read_body_file(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), "read a control message");
  const MemoryMapping mapping(file.get(), 0, status.st_size, PROT_READ);
  return {mapping.get_bytes().begin(), mapping.get_bytes().end()};
}

}  // namespace

std::pair<ControlSocket, ControlSocket> ControlSocket::create_pair() {
  int descriptors[2];
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors), "create a control socket");
  return {ControlSocket(FileDescriptor(descriptors[0])), ControlSocket(FileDescriptor(descriptors[1]))};
}

bool ControlSocket::send_message(ControlService service, ByteView body, int attachment, bool should_block) const {
  const FileDescriptor body_file = body.size() > kMaxInlineBodySize ? write_body_file(body) : FileDescriptor();
  Datagram datagram({service, static_cast<bool>(body_file)}, body_file ? ByteView() : body);
  std::vector<int> descriptors{attachment, body_file.get()};
  std::erase(descriptors, -1);
  datagram.set_descriptors(descriptors);
  const int flags = MSG_NOSIGNAL | (should_block ? 0 : MSG_DONTWAIT);
  if (TEMP_FAILURE_RETRY(::sendmsg(socket_.get(), &datagram.message, flags)) >= 0) return true;
  if (errno != EAGAIN && errno != EPIPE && errno != ECONNRESET) throw_system_error("send a control message");
  return false;
}

std::optional<ControlMessage> ControlSocket::receive_message() {
  std::array<std::byte, kMaxInlineBodySize> body;
  Datagram datagram({}, body);
  datagram.message.msg_controllen = sizeof datagram.ancillary_data;
  ssize_t size = 0;
  // ECONNRESET only means that the other end closed with unread messages; those that it sent are still queued.
  do {
    size = ::recvmsg(socket_.get(), &datagram.message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  } while (size < 0 && (errno == EINTR || errno == ECONNRESET));
  if (size < static_cast<ssize_t>(sizeof(DatagramHeader))) {
    is_closed_ = size >= 0 || errno != EAGAIN;
    return std::nullopt;
  }
  std::vector<FileDescriptor> descriptors = datagram.take_descriptors();
  ControlMessage message{datagram.header.service, Bytes(body.data(), body.data() + size - sizeof(DatagramHeader)), {}};
  if (datagram.header.has_body_file && !descriptors.empty()) {
    message.body = read_body_file(descriptors.back());
    descriptors.pop_back();
  }
  if (!descriptors.empty()) message.attachment = std::move(descriptors.front());
  return message;
}

}  // namespace libra
