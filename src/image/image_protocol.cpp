#include "image/image_protocol.h"

#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace libra {
namespace {

struct Datagram {
  explicit Datagram(const ImageMessage& message) : part{const_cast<ImageMessage*>(&message), sizeof message} {}

  iovec part;
  alignas(cmsghdr) char ancillary_data[CMSG_SPACE(sizeof(int))]{};
  msghdr header{.msg_iov = &part, .msg_iovlen = 1, .msg_control = ancillary_data};
};

}  // namespace

std::pair<ImageSocket, ImageSocket> ImageSocket::create_pair() {
  int descriptors[2];
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors), "create an image socket");
  return {ImageSocket(FileDescriptor(descriptors[0])), ImageSocket(FileDescriptor(descriptors[1]))};
}

pid_t ImageSocket::read_peer_pid() const {
  ucred credentials{.pid = -1};
  socklen_t size = sizeof credentials;
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials.pid;
}

bool ImageSocket::send_message(const ImageMessage& message, int file) const {
  Datagram datagram(message);
  if (file >= 0) {
    datagram.header.msg_controllen = sizeof datagram.ancillary_data;
    cmsghdr* rights = CMSG_FIRSTHDR(&datagram.header);
    *rights = {.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &file, sizeof file);
  }
  return ::sendmsg(socket_.get(), &datagram.header, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0;
}

std::optional<ImageSocket::Delivery> ImageSocket::receive_message() {
  Delivery delivery;
  Datagram datagram(delivery.message);
  ssize_t size = 0;
  do {  // ECONNRESET only means that the other end closed with unread messages.
    datagram.header.msg_controllen = sizeof datagram.ancillary_data;
    size = ::recvmsg(socket_.get(), &datagram.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  } while (size < 0 && errno == ECONNRESET);
  if (size != sizeof delivery.message) {
    is_closed_ = size >= 0 || errno != EAGAIN;
    return std::nullopt;
  }
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&datagram.header)) {
    int file = -1;
    std::memcpy(&file, CMSG_DATA(rights), sizeof file);
    delivery.file.reset(file);
  }
  delivery.message.text.back() = '\0';
  return delivery;
}

std::optional<ImageSocket::Delivery> ImageSocket::wait_for_message() {
  for (pollfd entry{socket_.get(), POLLIN};; ::poll(&entry, 1, -1)) {
    std::optional<Delivery> delivery = receive_message();
    if (delivery || is_closed_) return delivery;
  }
}

}  // namespace libra
