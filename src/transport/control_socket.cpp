// A datagram is a DatagramHeader, a body or a fragment of one, and up to two descriptors. A sender that blocks splits a
// long body into fragments. Any other must succeed or fail as a whole, so a body that would not fit into one datagram
// travels in a memory file, which is then the last descriptor.
#include "transport/control_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <vector>

#include "base/memory_mapping.h"
#include "image/freeze_hold.h"

namespace libra {
namespace {

constexpr std::size_t kMaxFragmentSize = 4 * kKiB;
// It holds a deadlock query that lists 32,000 ranks, and fits into a socket buffer of the default size.
constexpr std::size_t kMaxInlineBodySize = 128 * kKiB;
constexpr std::size_t kMaxDescriptorCount = 2;

using DescriptorPair = std::array<int, kMaxDescriptorCount>;

struct DatagramHeader {
  ControlService service;
  bool has_body_file;
  bool has_next_fragment;
};

struct Datagram {
  Datagram(const DatagramHeader& initial_header, ByteView body)
      : header(initial_header), parts{{{&header, sizeof header}, {const_cast<std::byte*>(body.data()), body.size()}}} {
    message.msg_iov = parts.data();
    message.msg_iovlen = parts.size();
    message.msg_control = ancillary_data;
  }

  // -1 stands for none.
  void set_descriptors(DescriptorPair descriptors) {
    const std::size_t byte_count =
        (std::remove(descriptors.begin(), descriptors.end(), -1) - descriptors.begin()) * sizeof(int);
    if (byte_count == 0) return;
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

// Returns false and leaves errno set on a failure.
bool send_datagram(int socket, const DatagramHeader& header, ByteView body, DescriptorPair descriptors, int flags) {
  Datagram datagram(header, body);
  datagram.set_descriptors(descriptors);
  return TEMP_FAILURE_RETRY(::sendmsg(socket, &datagram.message, MSG_NOSIGNAL | flags)) >= 0;
}

bool send_fragments(int socket, ControlService service, ByteView body, int attachment) {
  for (; body.size() > kMaxFragmentSize; body = body.subspan(kMaxFragmentSize)) {
    if (!send_datagram(socket, {service, false, true}, body.first(kMaxFragmentSize), {-1, -1}, 0)) return false;
  }
  return send_datagram(socket, {service}, body, {attachment, -1}, 0);
}

bool send_without_blocking(int socket, ControlService service, ByteView body, int attachment) {
  if (body.size() <= kMaxInlineBodySize) {
    if (send_datagram(socket, {service}, body, {attachment, -1}, MSG_DONTWAIT)) return true;
    if (errno != EMSGSIZE && errno != ENOBUFS) return false;
  }
  return send_datagram(socket, {service, true}, {}, {attachment, write_body_file(body).get()}, MSG_DONTWAIT);
}

// ECONNRESET only means that the other end closed with unread messages; those that it sent are still queued.
ssize_t receive_datagram(int socket, msghdr& message, int flags) {
  ssize_t size = 0;
  do {
    size = ::recvmsg(socket, &message, MSG_DONTWAIT | flags);
  } while (size < 0 && (errno == EINTR || errno == ECONNRESET));
  return size;
}

}  // namespace

std::pair<ControlSocket, ControlSocket> ControlSocket::create_pair() {
  int descriptors[2];
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors), "create a control socket");
  return {ControlSocket(FileDescriptor(descriptors[0])), ControlSocket(FileDescriptor(descriptors[1]))};
}

bool ControlSocket::send_message(ControlService service, ByteView body, int attachment, bool should_block) const {
  const FreezeHold hold;  // A restore replaces the socket.
  const bool is_sent = should_block ? send_fragments(socket_.get(), service, body, attachment)
                                    : send_without_blocking(socket_.get(), service, body, attachment);
  if (is_sent) return true;
  if (errno != EAGAIN && errno != EPIPE && errno != ECONNRESET) throw_system_error("send a control message");
  return false;
}

bool ControlSocket::send_descriptor(ControlService service, int attachment) const {
  return send_fragments(socket_.get(), service, {}, attachment);
}

std::optional<ControlMessage> ControlSocket::receive_message() {
  const FreezeHold hold;
  for (;;) {
    msghdr empty_message{};
    const ssize_t size = receive_datagram(socket_.get(), empty_message, MSG_PEEK | MSG_TRUNC);
    if (size < static_cast<ssize_t>(sizeof(DatagramHeader))) {
      is_closed_ = size >= 0 || errno != EAGAIN;
      return std::nullopt;
    }
    Bytes fragment(size - sizeof(DatagramHeader));
    Datagram datagram({}, fragment);
    datagram.message.msg_controllen = sizeof datagram.ancillary_data;
    if (receive_datagram(socket_.get(), datagram.message, MSG_CMSG_CLOEXEC) != size) return std::nullopt;
    std::vector<FileDescriptor> descriptors = datagram.take_descriptors();
    Bytes& body = partial_bodies_[datagram.header.service];
    body.insert(body.end(), fragment.begin(), fragment.end());
    if (datagram.header.has_next_fragment) continue;
    ControlMessage message{datagram.header.service, std::exchange(body, {}), {}};
    if (datagram.header.has_body_file && !descriptors.empty()) {
      message.body = read_body_file(descriptors.back());
      descriptors.pop_back();
    }
    if (!descriptors.empty()) message.attachment = std::move(descriptors.front());
    return message;
  }
}

}  // namespace libra
