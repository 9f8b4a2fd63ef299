// From a freeze to the thaw, the service thread must not allocate, throw or take any lock: a parked thread may hold it.
#include "image/image_service.h"

#include <dlfcn.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/error.h"
#include "image/capture/clock_redirection.h"
#include "image/capture/deadline_translation.h"
#include "image/capture/descriptor_inspection.h"
#include "image/capture/image_writer.h"
#include "image/capture/mapping_inspection.h"
#include "image/capture/proc_files.h"
#include "image/capture/process_state.h"
#include "image/capture/thread_freezer.h"
#include "image/inherited_files.h"
#include "image/renewal.h"
#include "image/soft_limit.h"

namespace libra::image {
namespace {

// A save opens two files at a time, and a restore needs one more.
constexpr std::size_t kReservedDescriptorCount = 4;

class ImageService {
 public:
  ImageService(ImageSocket socket, const std::vector<InheritedFile>& files, void (*prepare_thaw)())
      : socket_(std::move(socket)), prepare_thaw_(prepare_thaw) {
    for (const InheritedFile& file : files) inherited_files_.append(create_identity(file));
    reserve_descriptors();
  }

  [[noreturn]] void run() {
    ::pthread_setname_np(::pthread_self(), "libra-image");
    locate_vdso();
    socket_.send_message({.kind = ImageMessageKind::kReady});
    while (const std::optional<ImageSocket::Delivery> request = socket_.wait_for_message()) {
      if (request->message.kind == ImageMessageKind::kFreeze) run_round(request->message.round);
    }
    for (;;) ::pause();
  }

  // The main thread of a restored process starts here, on the restorer's stack.
  [[noreturn]] void resume_process(const Handover& handover) {
    handover_ = &handover;
    round_ = handover.answer.round;
    restore_clocks(handover.vdso_address, refusal_);
    for (ThreadState* thread : list_frozen_threads()) {
      if (thread == &get_main_thread() || refusal_) continue;
      if (!resume_as_new_thread(*thread)) refusal_.record_error("start", "a thread", errno);
    }
    if (refusal_) abandon_restore();
    resume_as_calling_thread(get_main_thread());
  }

 private:
  void run_round(std::uint64_t round) {
    round_ = round;
    refusal_ = {};
    ThreadState own_state{};
    freeze_threads(task_directory_.get(), own_state, refusal_);
    if (!refusal_) {
      const SignalSet mask = set_signal_mask(kAllSignals);
      const rlim_t descriptor_limit = exchange_soft_limit(RLIMIT_NOFILE, RLIM_INFINITY);
      for (const int descriptor : reserved_descriptors_) invoke_system_call(SYS_close, descriptor);
      const auto serve = [](void* service) { static_cast<ImageService*>(service)->serve_frozen_process(); };
      if (run_as_resumable(own_state, serve, this)) finish_restore();
      prepare_thaw_();
      reserve_descriptors();
      exchange_soft_limit(RLIMIT_NOFILE, descriptor_limit);
      thaw_threads();
      set_signal_mask(mask);
      output_.prepare_next_save();
    }
    if (refusal_) socket_.send_message(refusal_.create_message(round_));
  }

  // A shared mapping never merges with its neighbors, so the image can leave it out as a whole.
  void serve_frozen_process() {
    void* const memory =
        ::mmap(nullptr, sizeof(ImageTables), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) return refusal_.record_error("allocate", "the tables of the image", errno);
    ImageTables& tables = *static_cast<ImageTables*>(memory);
    inspect_process(tables);
    if (!refusal_) send_answer(ImageMessageKind::kFrozen, compute_max_image_size(tables));
    while (!refusal_) {
      const std::optional<ImageSocket::Delivery> request = socket_.wait_for_message();
      if (!request || request->message.kind == ImageMessageKind::kThaw) break;
      if (request->message.kind != ImageMessageKind::kCapture || request->message.round != round_) continue;
      tables.page_runs.clear();
      output_.open_file(request->file.get());
      const std::uint64_t byte_count = write_image(tables, output_, request->message.file_offset, refusal_);
      output_.close_file();
      if (!refusal_) send_answer(ImageMessageKind::kCaptured, byte_count);
    }
    ::munmap(memory, sizeof(ImageTables));
  }

  void inspect_process(ImageTables& tables);

  void finish_restore() {
    wait_for_resumed_threads();
    output_.forget_mapping();
    update_inherited_files();
    restore_process_state(handover_->lock_owner_ids, refusal_);
    if (const char* resource = run_renewals()) refusal_.record_error("renew", resource, errno);
    for (const EpollWatchRecord& watch : handover_->epoll_watches) {
      epoll_event event{static_cast<std::uint32_t>(watch.events), {.u64 = watch.data}};
      const long result =
          invoke_system_call(SYS_epoll_ctl, watch.epoll_descriptor, EPOLL_CTL_ADD, watch.descriptor, &event);
      if (result < 0) refusal_.record_error("restore", "an epoll instance", -result);
    }
    if (refusal_) abandon_restore();
    socket_.send_message(handover_->answer);
    invoke_system_call(SYS_munmap, handover_->work_address, handover_->work_byte_count);
    for (;;) {
      const std::optional<ImageSocket::Delivery> request = socket_.wait_for_message();
      if (!request) abandon_restore();
      if (request->message.kind == ImageMessageKind::kThaw) return;
    }
  }

  // The descriptors keep the numbers that they had in the image.
  void update_inherited_files() {
    for (InheritedIdentity& file : inherited_files_) {
      const auto renewed = std::ranges::find(handover_->inherited_files, file.name, &InheritedIdentity::name);
      const bool is_renewed = renewed != handover_->inherited_files.end();
      file.device = is_renewed ? renewed->device : 0;
      file.inode = is_renewed ? renewed->inode : 0;
    }
    agent_pid_ = ::getppid();
  }

  [[noreturn]] void abandon_restore() {
    socket_.send_message(refusal_.create_message(round_));
    for (;;) invoke_system_call(SYS_exit_group, EXIT_FAILURE);
  }

  void send_answer(ImageMessageKind kind, std::uint64_t byte_count) const {
    socket_.send_message({.kind = kind, .round = round_, .byte_count = byte_count});
  }

  void reserve_descriptors() {
    for (int& descriptor : reserved_descriptors_) {
      descriptor = static_cast<int>(invoke_system_call(SYS_fcntl, task_directory_.get(), F_DUPFD_CLOEXEC, 3));
    }
  }

  static pid_t read_peer_pid(int socket) {
    ucred credentials{};
    socklen_t size = sizeof credentials;
    ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
    return credentials.pid;
  }

  ImageSocket socket_;
  void (*prepare_thaw_)();
  pid_t agent_pid_ = read_peer_pid(socket_.get_descriptor());
  const HostFingerprint host_ = read_host_fingerprint();
  InheritedIdentities inherited_files_{};
  FileDescriptor task_directory_{::open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  std::array<int, kReservedDescriptorCount> reserved_descriptors_{};
  std::uint64_t round_ = 0;
  Refusal refusal_;
  ImageOutput output_;
  const Handover* handover_ = nullptr;
};

ImageService* service = nullptr;

[[noreturn]] void enter_restored_process(const Handover& handover) { service->resume_process(handover); }

void ImageService::inspect_process(ImageTables& tables) {
  tables.header = {.host = host_, .entry_address = reinterpret_cast<std::uintptr_t>(enter_restored_process)};
  tables.header.wrapper_name = tables.add_text("");
  if (const pid_t parent_pid = ::getppid(); parent_pid != agent_pid_) {
    LineReader reader(format_short_path("/proc/%d/comm", parent_pid).data());
    tables.header.wrapper_name = tables.add_text(reader.read_line().value_or("unknown"));
  }
  tables.output_address = output_.get_mapping_address();
  save_clocks();
  save_process_state(tables, refusal_);
  inspect_descriptors(inherited_files_, tables, refusal_);
  if (!refusal_) inspect_mappings(inherited_files_, tables, refusal_);
  if (tables.has_overflowed()) refusal_.record("it has more than 65,536 mappings or descriptors");
}

std::optional<std::string> find_obstacle() {
  for (const char* symbol : {"__asan_init", "__tsan_init", "__msan_init"}) {
    if (::dlsym(RTLD_DEFAULT, symbol) != nullptr) return "the program was built with a sanitizer";
  }
  ::dlerror();
  return find_image_obstacle();
}

}  // namespace
}  // namespace libra::image

std::function<void()> libra::create_image_service(void (*prepare_thaw)()) {
  const std::vector<InheritedFile> files = take_inherited_files();
  const auto socket_file = std::ranges::find(files, kImageSocketName, &InheritedFile::name);
  if (socket_file == files.end() || !is_still_open(*socket_file)) return {};
  ::fcntl(socket_file->descriptor, F_SETFD, FD_CLOEXEC);
  ImageSocket socket{FileDescriptor(socket_file->descriptor)};
  if (const std::optional<std::string> obstacle = image::find_obstacle()) {
    image::Refusal refusal;
    refusal.record("%s", obstacle->c_str());
    refusal.mark_permanent();
    socket.send_message(refusal.create_message(0));
    return {};
  }
  image::install_deadline_translation();
  image::service = new image::ImageService(std::move(socket), files, prepare_thaw);
  return [] { image::service->run(); };
}
