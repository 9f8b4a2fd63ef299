// The wrapper's side of image/wrapper_request.h.
#include <sys/socket.h>
#include <sys/un.h>

#include "image/capture/process_saver.h"
#include "image/renewal.h"

namespace libra::image {
namespace {

ImageSocket connect_to_child(const WrapperRequest& request) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  mark_library_socket(socket.get());
  sockaddr_un address{.sun_family = AF_UNIX};
  std::memcpy(address.sun_path, &request.socket_name, sizeof request.socket_name);
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), kWrapperAddressSize) < 0) socket.reset();
  return ImageSocket(std::move(socket));
}

}  // namespace

// A WrapperFunction. The round fails unless the sender of the request is this process's only child.
extern "C" [[gnu::visibility("default")]] void libra_serve_wrapper_request(WrapperRequest& request,
                                                                           void (*prepare_thaw)()) {
  ImageSocket socket = connect_to_child(request);
  Inheritance inheritance{};
  if (socket.read_peer_pid() != request.child_pid ||
      TEMP_FAILURE_RETRY(::recv(socket.get_descriptor(), &inheritance, sizeof inheritance, 0)) != sizeof inheritance) {
    return;
  }
  if (!refuse_unsupported_process(socket))
    ProcessSaver(inheritance, prepare_thaw, &request.child_pid).run_round(socket, 0);
}

}  // namespace libra::image
