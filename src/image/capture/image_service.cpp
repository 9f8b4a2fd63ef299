#include "image/image_service.h"

#include <fcntl.h>
#include <pthread.h>

#include <algorithm>

#include "image/capture/process_saver.h"
#include "image/inherited_files.h"
#include "image/suspension.h"

namespace libra::image {
namespace {

class ImageService {
 public:
  ImageService(ImageSocket socket, const Inheritance& inheritance, void (*prepare_thaw)())
      : socket_(std::move(socket)), saver_(inheritance, prepare_thaw) {}

  [[noreturn]] void run() {
    ::pthread_setname_np(::pthread_self(), "libra-image");
    socket_.send_message({.kind = ImageMessageKind::kReady});
    while (const std::optional<ImageSocket::Delivery> request = socket_.wait_for_message()) {
      const ImageMessageKind kind = request->message.kind;
      if (kind == ImageMessageKind::kHold) saver_.run_round(socket_, request->message.round, /*is_hold=*/true);
      if (kind != ImageMessageKind::kFreeze) continue;
      const SuspensionScope suspension;
      saver_.run_round(socket_, request->message.round, /*is_hold=*/false);
    }
    for (;;) ::pause();
  }

 private:
  ImageSocket socket_;
  ProcessSaver saver_;
};

}  // namespace
}  // namespace libra::image

std::function<void()> libra::create_image_service(void (*prepare_thaw)()) {
  const std::vector<InheritedFile> files = take_inherited_files();
  const auto socket_file = std::ranges::find(files, kImageSocketName, &InheritedFile::name);
  if (socket_file == files.end() || !is_still_open(*socket_file)) return {};
  ::fcntl(socket_file->descriptor, F_SETFD, FD_CLOEXEC);
  ImageSocket socket{FileDescriptor(socket_file->descriptor)};
  if (image::refuse_unsupported_process(socket)) return {};
  image::Inheritance inheritance{.agent_pid = socket.read_peer_pid()};
  for (const InheritedFile& file : files) inheritance.files.append(image::create_identity(file));
  static auto* const service = new image::ImageService(std::move(socket), inheritance, prepare_thaw);
  return [] { service->run(); };
}
