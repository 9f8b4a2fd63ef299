#include "image/restorer.h"

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "image/capture/refusal.h"
#include "image/restore/address_space_switch.h"
#include "image/restore/descriptor_restoration.h"
#include "image/soft_limit.h"

namespace libra::image {
namespace {

ImageMessage create_answer(const ImageFile& image, std::uint64_t round) {
  ImageMessage answer{.kind = ImageMessageKind::kRestored, .round = round};
  const std::string wrapper_name = image.get_text(image.get_header().wrapper_name);
  if (wrapper_name.empty()) return answer;
  format_text("its wrapper ({}) is not restored, so the commands that follow the program there do not run",
              wrapper_name)
      .copy(answer.text.data(), answer.text.size() - 1);
  return answer;
}

[[noreturn]] void restore_image(ImageSocket::Delivery request, std::vector<InheritedFile>& inherited_files) {
  if (const auto obstacle = find_image_obstacle()) throw Error(ErrorClass::kOther, *obstacle);
  ImageFile image(std::move(request.file), {request.message.file_offset, request.message.byte_count});
  const ImageHeader& header = image.get_header();
  if (const auto mismatch = find_host_mismatch(header.host, read_host_fingerprint())) {
    throw Error(ErrorClass::kOther, *mismatch);
  }
  const char* directory = image.get_text(header.working_directory);
  check_system_call(::chdir(directory), format_text("enter the working directory {}", directory));
  exchange_soft_limit(RLIMIT_NOFILE, RLIM_INFINITY);
  const StagedMemory memory = stage_memory(image, inherited_files);
  const auto watches = image.read_table<EpollWatchRecord>(header.epoll_watches);
  std::vector<InheritedIdentity> identities;
  std::ranges::transform(inherited_files, std::back_inserter(identities), create_identity);
  restore_descriptors(image, inherited_files);
  // A lower hard limit than the image had is no reason to refuse it: the process may never reach it.
  for (std::size_t index = 0; index < kSavedResources.size(); ++index) {
    exchange_soft_limit(kSavedResources[index], header.soft_limits[index]);
  }
  switch_address_space(
      header, memory,
      {.answer = create_answer(image, request.message.round), .inherited_files = identities, .epoll_watches = watches},
      find_inherited_file(inherited_files, kImageSocketName).descriptor);
}

// The descriptor of the socket changes during a restore, so the result is a duplicate.
ImageSocket open_socket(const std::vector<InheritedFile>& files) {
  return ImageSocket(FileDescriptor(::dup(find_inherited_file(files, kImageSocketName).descriptor)));
}

}  // namespace
}  // namespace libra::image

int libra::run_restorer() {
  std::vector<InheritedFile> files = take_inherited_files();
  std::optional<ImageSocket::Delivery> request = image::open_socket(files).wait_for_message();
  if (!request || request->message.kind != ImageMessageKind::kRestore) return EXIT_FAILURE;
  const std::uint64_t round = request->message.round;
  try {
    image::restore_image(std::move(*request), files);
  } catch (const std::exception& error) {
    image::Refusal refusal;
    refusal.record("%s", error.what());
    image::open_socket(files).send_message(refusal.create_message(round));
    return EXIT_FAILURE;
  }
}
