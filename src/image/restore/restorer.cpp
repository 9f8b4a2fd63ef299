#include "image/restorer.h"

#include <sys/prctl.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "image/capture/refusal.h"
#include "image/kernel_signals.h"
#include "image/restore/address_space_switch.h"
#include "image/restore/descriptor_restoration.h"
#include "image/soft_limit.h"
#include "image/wrapper_request.h"

namespace libra::image {
namespace {

// The descriptor of the socket changes during a restore, so the result is a duplicate.
ImageSocket open_socket(const std::vector<InheritedFile>& files) {
  return ImageSocket(FileDescriptor(::dup(find_inherited_file(files, kImageSocketName).descriptor)));
}

// At each exec, the kernel puts the area for new mappings as far below the stack as RLIMIT_STACK then requires. The
// image may come from below a wrapper that had raised the limit. Returns if it is at its maximum, or the exec fails.
void make_room_for_stack() {
  const rlim_t previous_limit = exchange_soft_limit(RLIMIT_STACK, RLIM_INFINITY);
  if (exchange_soft_limit(RLIMIT_STACK, RLIM_INFINITY) == previous_limit) return;
  ::execl("/proc/self/exe", kRestorerProcessName, nullptr);
}

// Returns the id of the child in the parent. Returns 0 in the child, once the parent has become the wrapper.
pid_t fork_below_wrapper() {
  const pid_t parent_pid = ::getpid();
  const pid_t child_pid = check_system_call(::fork(), "start the child of a wrapper");
  if (child_pid > 0) return child_pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) std::_Exit(EXIT_FAILURE);
  sigset_t signals{};
  ::sigaddset(&signals, kWrapperRestoredSignal);
  for (siginfo_t information{}; ::sigwaitinfo(&signals, &information) < 0 || information.si_pid != parent_pid;) {
  }
  ::prctl(PR_SET_PDEATHSIG, 0);
  return 0;
}

class Restorer {
 public:
  Restorer(FileDescriptor file, const ImageMessage& request, std::vector<InheritedFile>& inherited_files)
      : file_(std::move(file)),
        round_(request.round),
        copy_directory_(request.get_text()),
        inherited_files_(inherited_files) {
    std::ranges::transform(inherited_files, std::back_inserter(identities_), create_identity);
  }

  // Returns only for a wrapper, in its child.
  void restore_image(Extent extent, bool is_wrapper) {
    ImageFile image(file_, extent);
    const ImageHeader& header = image.get_header();
    if (const auto mismatch = find_host_mismatch(header.host, read_host_fingerprint())) {
      throw Error(ErrorClass::kOther, *mismatch);
    }
    if (header.wrapper_image.byte_count > 0) restore_image(image.locate_wrapper_image(), true);
    const char* directory = image.get_text(header.working_directory);
    check_system_call(::chdir(directory), format_text("enter the working directory {}", directory));
    const StagedMemory memory = stage_memory(image, inherited_files_, copy_directory_);
    const auto watches = image.read_table<EpollWatchRecord>(header.epoll_watches);
    restore_descriptors(image, inherited_files_);
    const pid_t child_pid = is_wrapper ? fork_below_wrapper() : 0;
    if (is_wrapper && child_pid == 0) return adopt_wrapper_descriptors(image);
    file_.reset();
    // A lower hard limit than the image had is no reason to refuse it: the process may never reach it.
    for (std::size_t index = 0; index < kSavedResources.size(); ++index) {
      exchange_soft_limit(kSavedResources[index], header.soft_limits[index]);
    }
    switch_address_space(header, memory,
                         {.round = round_,
                          .image_socket = find_inherited_file(inherited_files_, kImageSocketName).descriptor,
                          .agent_pid = agent_pid_,
                          .child_pid = child_pid,
                          .inherited_files = identities_,
                          .epoll_watches = watches});
  }

 private:
  void adopt_wrapper_descriptors(const ImageFile& image) {
    std::erase_if(inherited_files_,
                  [](const InheritedFile& file) { return file.name.starts_with(kWrapperFilePrefix); });
    for (const DescriptorRecord& record : image.read_table<DescriptorRecord>(image.get_header().descriptors)) {
      if (record.kind == DescriptorKind::kInherited) continue;
      inherited_files_.push_back({format_text("{}{}", kWrapperFilePrefix, record.descriptor), record.descriptor});
    }
  }

  FileDescriptor file_;
  std::uint64_t round_;
  std::string copy_directory_;
  std::vector<InheritedFile>& inherited_files_;
  std::vector<InheritedIdentity> identities_;
  const pid_t agent_pid_ = ::getppid();
};

}  // namespace
}  // namespace libra::image

// A signal for the rank stays pending until the restored process can handle it.
int libra::run_restorer() {
  image::set_signal_mask(image::kAllSignals);
  image::make_room_for_stack();
  image::exchange_soft_limit(RLIMIT_NOFILE, RLIM_INFINITY);
  std::vector<InheritedFile> files = take_inherited_files();
  std::optional<ImageSocket::Delivery> request = image::open_socket(files).wait_for_message();
  if (!request || request->message.kind != ImageMessageKind::kRestore) return EXIT_FAILURE;
  const ImageMessage& message = request->message;
  try {
    if (const auto obstacle = find_image_obstacle()) throw Error(ErrorClass::kOther, *obstacle);
    image::Restorer(std::move(request->file), message, files)
        .restore_image({message.file_offset, message.byte_count}, false);
  } catch (const std::exception& error) {
    image::Refusal refusal;
    refusal.record("%s", error.what());
    image::open_socket(files).send_message(refusal.create_message(message.round));
  }
  return EXIT_FAILURE;
}
