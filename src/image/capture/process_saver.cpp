// From a freeze to the thaw, the saving thread must not allocate, throw or take any lock: a parked thread may hold it.
#include "image/capture/process_saver.h"

#include <dlfcn.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/core_set.h"
#include "image/capture/cached_thread_ids.h"
#include "image/capture/clock_redirection.h"
#include "image/capture/cpu_usage.h"
#include "image/capture/deadline_translation.h"
#include "image/capture/descriptor_inspection.h"
#include "image/capture/image_writer.h"
#include "image/capture/mapping_inspection.h"
#include "image/capture/proc_files.h"
#include "image/capture/process_state.h"
#include "image/capture/thread_freezer.h"
#include "image/capture/tree_resumption.h"
#include "image/renewal.h"
#include "image/soft_limit.h"

namespace libra::image {
namespace {

ProcessSaver* current_saver = nullptr;

// The scheduler tends to wake the saving threads of several ranks on the agent's core, where they take turns. The core
// that the main thread has just left is idle, and near its memory.
void move_to_main_core() { move_to_core(static_cast<int>(get_main_thread().cpu)); }

}  // namespace

ProcessSaver::ProcessSaver(const Inheritance& inheritance, void (*prepare_thaw)(), bool is_rank)
    : inheritance_(inheritance),
      prepare_thaw_(prepare_thaw),
      is_rank_(is_rank),
      hooks_(static_cast<const ProcessHooks*>(::dlsym(RTLD_DEFAULT, kProcessHooksName))),
      task_directory_(static_cast<int>(invoke_system_call(SYS_openat, AT_FDCWD, "/proc/self/task", O_CLOEXEC))),
      output_(/*may_map=*/is_rank) {
  ::dlerror();
  if (std::exchange(current_saver, this) == nullptr) {
    locate_vdso();
    locate_lock_code();
    FunctionReplacements replacements;
    add_deadline_functions(replacements);
    add_thread_functions(replacements);
    add_usage_functions(replacements);
    replacements.apply_all();
  }
  reserve_descriptors();
}

ProcessSaver::~ProcessSaver() { release_descriptors(); }

void ProcessSaver::run_round(ImageSocket& socket, std::uint64_t round, bool is_hold) {
  socket_ = &socket;
  round_ = round;
  refusal_ = {};
  ThreadState own_state{};
  freeze_threads(task_directory_.get(), own_state, refusal_);
  if (!refusal_) {
    const SignalSet mask = set_signal_mask(kAllSignals);
    const rlim_t descriptor_limit = exchange_soft_limit(RLIMIT_NOFILE, RLIM_INFINITY);
    release_descriptors();
    if (is_rank_) tree_client_.emplace(inheritance_, refusal_);
    const auto serve = [](void* saver) { static_cast<ProcessSaver*>(saver)->serve_frozen_process(); };
    if (is_hold) hold_frozen_process();
    if (!is_hold && run_as_resumable(own_state, serve, this)) finish_restore();
    tree_client_.reset();
    prepare_thaw_();
    reserve_descriptors();
    exchange_soft_limit(RLIMIT_NOFILE, descriptor_limit);
    thaw_threads();
    set_signal_mask(mask);
    output_.prepare_next_save();
  }
  if (refusal_) socket.send_message(refusal_.create_message(round_));
}

// A shared mapping never merges with its neighbors, so the image can leave it out as a whole.
void ProcessSaver::serve_frozen_process() {
  void* const memory =
      ::mmap(nullptr, sizeof(ImageTables), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return refusal_.record_error("allocate", "the tables of the image", errno);
  ImageTables& tables = *static_cast<ImageTables*>(memory);
  move_to_main_core();
  is_rank_ ? tree_client_->freeze_members() : receive_inheritance();
  if (!refusal_) inspect_process(tables);
  const std::uint64_t member_size = is_rank_ ? tree_client_->inspect_members() : 0;
  if (!refusal_) send_answer(ImageMessageKind::kFrozen, member_size + compute_max_image_size(tables));
  while (!refusal_) {
    const std::optional<ImageSocket::Delivery> request = socket_->wait_for_message();
    if (!request || request->message.kind == ImageMessageKind::kThaw) break;
    if (request->message.kind == ImageMessageKind::kCapture && request->message.round == round_) {
      capture_process(tables, *request);
    }
  }
  ::munmap(memory, sizeof(ImageTables));
}

// The agent may have reported these processes as ended, so they must not continue without it.
void ProcessSaver::hold_frozen_process() {
  tree_client_->freeze_members();
  if (refusal_) return;
  send_answer(ImageMessageKind::kFrozen, 0);
  while (const std::optional<ImageSocket::Delivery> request = socket_->wait_for_message()) {
    if (request->message.kind == ImageMessageKind::kThaw) return;
    if (request->message.kind == ImageMessageKind::kAdopt) handle_adoption();
  }
  for (const TreeMember& member : inheritance_.tree.get_members()) {
    if (!member.has_exited && member.pid != ::getpid()) ::kill(member.pid, SIGKILL);
  }
  ::kill(::getpid(), SIGKILL);
}

// As after a restore, the process has neither a message nor a capture file of the previous attempt.
void ProcessSaver::handle_adoption() {
  output_.remove_mapping();
  for (const InheritedIdentity& file : inheritance_.files) {
    struct stat status {};
    if (file.name.data() != kControlSocketName || ::fstat(file.descriptor, &status) < 0 || status.st_ino != file.inode)
      continue;
    while (invoke_system_call(SYS_recvfrom, file.descriptor, nullptr, 0, MSG_DONTWAIT | MSG_TRUNC, 0, 0) > 0) {
    }
  }
  run_renewals(RenewalTrigger::kAdoption);
}

void ProcessSaver::receive_inheritance() {
  send_answer(ImageMessageKind::kReady, 0);
  const long size = invoke_system_call(SYS_recvfrom, socket_->get_descriptor(), &inheritance_, sizeof inheritance_);
  if (size != sizeof inheritance_) refusal_.record("the rank has ended the round");
}

void ProcessSaver::inspect_process(ImageTables& tables) {
  tables.header = {.host = host_, .entry_address = reinterpret_cast<std::uintptr_t>(enter_restored_process)};
  tables.is_wrapper = !is_rank_;
  tables.output_address = output_.get_mapping_address();
  save_clocks();
  save_cpu_usage();
  if (hooks_ != nullptr && hooks_->has_library_child() && has_children())
    refusal_.record("it has a child process from popen, or from system in another thread than the first");
  save_process_state(tables, refusal_);
  inspect_descriptors(inheritance_, tables, refusal_);
  if (!refusal_) inspect_mappings(inheritance_.files, tables, refusal_);
  if (tables.has_overflowed()) refusal_.record("it has more than 65,536 mappings or descriptors");
}

void ProcessSaver::capture_process(ImageTables& tables, const ImageSocket::Delivery& request) {
  move_to_main_core();
  const std::uint64_t file_offset = request.message.file_offset;
  if (is_rank_)
    tables.header.wrapper_image = {kPageSize, tree_client_->capture_members(request.file.get(), file_offset)};
  tables.page_runs.clear();
  output_.open_file(request.file.get());
  const std::uint64_t byte_count = write_image(tables, output_, file_offset, refusal_);
  output_.close_file();
  if (!refusal_) send_answer(ImageMessageKind::kCaptured, byte_count);
}

void ProcessSaver::enter_restored_process(const Handover& handover) {
  ProcessSaver& saver = *current_saver;
  saver.handover_ = &handover;
  saver.round_ = handover.round;
  saver.restore_socket_ = handover.image_socket;
  restore_clocks(handover.vdso_address, saver.refusal_);
  for (ThreadState* thread : list_frozen_threads()) {
    if (thread == &get_main_thread() || saver.refusal_) continue;
    if (!resume_as_new_thread(*thread)) saver.refusal_.record_error("start", "a thread", errno);
  }
  if (saver.refusal_) saver.abandon_restore();
  resume_as_calling_thread(get_main_thread());
}

void ProcessSaver::finish_restore() {
  wait_for_resumed_threads();
  output_.forget_mapping();
  restore_cpu_usage();
  update_inheritance();
  update_cached_thread_ids(handover_->lock_owner_ids);
  restore_process_state(refusal_);
  if (const char* resource = run_renewals(RenewalTrigger::kRestore)) refusal_.record_error("renew", resource, errno);
  for (const EpollWatchRecord& watch : handover_->epoll_watches) {
    epoll_event event{static_cast<std::uint32_t>(watch.events), {.u64 = watch.data}};
    const long result =
        invoke_system_call(SYS_epoll_ctl, watch.epoll_descriptor, EPOLL_CTL_ADD, watch.descriptor, &event);
    if (result < 0) refusal_.record_error("restore", "an epoll instance", -result);
  }
  if (refusal_) abandon_restore();
  const int tree_socket = handover_->tree_socket;
  invoke_system_call(SYS_munmap, handover_->work_address, handover_->work_byte_count);
  resume_tree(tree_socket);
}

void ProcessSaver::resume_tree(int tree_socket) {
  ImageSocket socket{FileDescriptor(tree_socket)};
  const ProcessTree tree = is_rank_ ? wait_for_members(socket, inheritance_.tree, refusal_)
                                    : wait_for_rank(socket, inheritance_.member_index);
  if (refusal_) abandon_restore();
  if (hooks_ != nullptr) renumber_processes(*hooks_, inheritance_.tree, tree, inheritance_.member_index);
  inheritance_.tree = tree;
  if (!is_rank_) return;
  wait_for_thaw();
  thaw_members(socket, tree);
}

void ProcessSaver::wait_for_thaw() {
  send_answer(ImageMessageKind::kRestored, 0);
  while (const std::optional<ImageSocket::Delivery> request = socket_->wait_for_message()) {
    if (request->message.kind == ImageMessageKind::kThaw) return;
  }
  invoke_system_call(SYS_exit_group, EXIT_FAILURE);
}

// The descriptors keep the numbers that they had in the image.
void ProcessSaver::update_inheritance() {
  for (InheritedIdentity& file : inheritance_.files) {
    const auto renewed = std::ranges::find(handover_->inherited_files, file.name, &InheritedIdentity::name);
    const bool is_renewed = renewed != handover_->inherited_files.end();
    file.device = is_renewed ? renewed->device : 0;
    file.inode = is_renewed ? renewed->inode : 0;
  }
  inheritance_.agent_pid = handover_->agent_pid;
}

void ProcessSaver::abandon_restore() const {
  ImageSocket socket{FileDescriptor(restore_socket_)};
  if (!is_rank_) report_member_refusal(std::move(socket), refusal_);
  socket.send_message(refusal_.create_message(round_));
  for (;;) invoke_system_call(SYS_exit_group, EXIT_FAILURE);
}

void ProcessSaver::send_answer(ImageMessageKind kind, std::uint64_t byte_count) const {
  socket_->send_message({.kind = kind, .round = round_, .byte_count = byte_count});
}

void ProcessSaver::reserve_descriptors() {
  for (int& descriptor : reserved_descriptors_) {
    descriptor = static_cast<int>(invoke_system_call(SYS_fcntl, task_directory_.get(), F_DUPFD_CLOEXEC, 3));
  }
}

void ProcessSaver::release_descriptors() const {
  for (const int descriptor : reserved_descriptors_) invoke_system_call(SYS_close, descriptor);
}

bool refuse_unsupported_process(const ImageSocket& socket) {
  Refusal refusal;
  if (const std::optional<std::string> obstacle = find_image_obstacle()) refusal.record("%s", obstacle->c_str());
  for (const char* symbol : {"__asan_init", "__tsan_init", "__msan_init"}) {
    if (::dlsym(RTLD_DEFAULT, symbol) != nullptr) refusal.record("the program was built with a sanitizer");
  }
  ::dlerror();
  if (!refusal) return false;
  refusal.mark_permanent();
  socket.send_message(refusal.create_message(0));
  return true;
}

}  // namespace libra::image
