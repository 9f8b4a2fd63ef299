#include "image/restorer.h"

#include <algorithm>
#include <cstdlib>

#include "base/error.h"
#include "image/capture/tree_resumption.h"
#include "image/kernel_signals.h"
#include "image/restore/address_space_switch.h"
#include "image/restore/descriptor_restoration.h"
#include "image/restore/shared_files.h"
#include "image/restore/tree_creation.h"
#include "image/soft_limit.h"

namespace libra::image {
namespace {

// The descriptor of the socket changes during a restore, so the result is a duplicate.
ImageSocket open_socket(const std::vector<InheritedFile>& files, std::string_view name) {
  return ImageSocket(FileDescriptor(::dup(find_inherited_file(files, name).descriptor)));
}

// At each exec, the kernel puts the area for new mappings as far below the stack as RLIMIT_STACK then requires. The
// image may come from below a wrapper that had raised the limit. Returns if it is at its maximum, or the exec fails.
void make_room_for_stack() {
  const rlim_t previous_limit = exchange_soft_limit(RLIMIT_STACK, RLIM_INFINITY);
  if (exchange_soft_limit(RLIMIT_STACK, RLIM_INFINITY) == previous_limit) return;
  ::execl("/proc/self/exe", kRestorerProcessName, nullptr);
}

class Restorer {
 public:
  Restorer(FileDescriptor file, const ImageMessage& request, std::vector<InheritedFile>& inherited_files)
      : file_(std::move(file)), request_(request), inherited_files_(inherited_files) {
    std::ranges::transform(inherited_files, std::back_inserter(identities_), create_identity);
  }

  // Returns only after a refusal.
  void restore_tree() {
    try {
      if (const auto obstacle = find_image_obstacle()) throw Error(ErrorClass::kOther, *obstacle);
      const ImageFile image(file_, {request_.file_offset, request_.byte_count});
      if (const auto mismatch = find_host_mismatch(image.get_header().host, read_host_fingerprint()))
        throw Error(ErrorClass::kOther, *mismatch);
      tree_ = image.read_tree();
      if (tree_.member_count > 1) create_members();
      restore_member();
    } catch (const std::exception& error) {
      Refusal refusal;
      refusal.record("%s", error.what());
      if (get_socket_name() == kTreeSocketName)
        report_member_refusal(open_socket(inherited_files_, kTreeSocketName), refusal);
      open_socket(inherited_files_, kImageSocketName).send_message(refusal.create_message(request_.round));
    }
  }

 private:
  void open_shared_files() {
    if (request_.should_wait) {
      const std::optional<ImageSocket::Delivery> delivery =
          open_socket(inherited_files_, kImageSocketName).wait_for_message();
      if (!delivery || delivery->message.kind != ImageMessageKind::kProceed)
        throw Error(ErrorClass::kOther, "the attempt has ended");
    }
    create_shared_files(file_, tree_, inherited_files_);
  }

  // Only the rank may keep its end open, so that the others notice its exit.
  void create_members() {
    open_shared_files();
    const auto [rank_end, member_end] = ImageSocket::create_pair();
    member_index_ = fork_tree(tree_, member_end);
    const ImageSocket& own_end = member_index_ == tree_.rank_index ? rank_end : member_end;
    const int descriptor = check_system_call(::dup(own_end.get_descriptor()), "duplicate a descriptor");
    inherited_files_.push_back({std::string(kTreeSocketName), descriptor});
    has_tree_socket_ = true;
  }

  void restore_member() {
    ImageFile image(file_, tree_.members[member_index_].image);
    const ImageHeader& header = image.get_header();
    const StagedMemory memory = stage_memory(image, inherited_files_, std::string(request_.get_text()), [&] {
      if (tree_.member_count == 1) open_shared_files();
      const char* directory = image.get_text(header.working_directory);
      check_system_call(::chdir(directory), format_text("enter the working directory {}", directory));
    });
    const auto watches = image.read_table<EpollWatchRecord>(header.epoll_watches);
    restore_descriptors(image, member_index_, inherited_files_);
    file_.reset();
    // A lower hard limit than the image had is no reason to refuse it: the process may never reach it.
    for (std::size_t index = 0; index < kSavedResources.size(); ++index) {
      exchange_soft_limit(kSavedResources[index], header.soft_limits[index]);
    }
    switch_address_space(
        header, memory,
        {.round = request_.round,
         .image_socket = find_inherited_file(inherited_files_, get_socket_name()).descriptor,
         .tree_socket = has_tree_socket_ ? find_inherited_file(inherited_files_, kTreeSocketName).descriptor : -1,
         .agent_pid = agent_pid_,
         .inherited_files = identities_,
         .epoll_watches = watches});
  }

  // The socket for this process's answer.
  std::string_view get_socket_name() const {
    return has_tree_socket_ && member_index_ != tree_.rank_index ? kTreeSocketName : kImageSocketName;
  }

  FileDescriptor file_;
  ImageMessage request_;
  std::vector<InheritedFile>& inherited_files_;
  std::vector<InheritedIdentity> identities_;
  const pid_t agent_pid_ = ::getppid();
  ProcessTree tree_{};
  std::size_t member_index_ = 0;
  bool has_tree_socket_ = false;
};

}  // namespace
}  // namespace libra::image

// A signal for the rank stays pending until the restored process can handle it.
int libra::run_restorer() {
  image::set_signal_mask(image::kAllSignals);
  image::make_room_for_stack();
  image::exchange_soft_limit(RLIMIT_NOFILE, RLIM_INFINITY);
  std::vector<InheritedFile> files = take_inherited_files();
  std::optional<ImageSocket::Delivery> request = image::open_socket(files, kImageSocketName).wait_for_message();
  if (!request || request->message.kind != ImageMessageKind::kRestore) return EXIT_FAILURE;
  image::Restorer(std::move(request->file), request->message, files).restore_tree();
  return EXIT_FAILURE;
}
