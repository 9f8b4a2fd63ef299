// Lets a process that waits for a child be saved with it (image/wrapper_request.h). The child of a restored wrapper has
// a new process id, so the functions here translate between that and the one that the wrapper knows.
#include <dlfcn.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "image/kernel_signals.h"
#include "image/wrapper_request.h"
#include "journal_preload/interposition.h"
#include "journal_preload/path_buffer.h"

namespace libra::file_journal {
namespace {

using image::KernelSignalAction;
using image::WrapperRequest;

[[gnu::tls_model("initial-exec")]] thread_local WrapperRequest pending_request;

// Both are 0 unless a restore has changed the id of a child that still exists.
pid_t known_child_pid = 0;
pid_t actual_child_pid = 0;

pid_t translate_pid(pid_t pid) { return pid > 0 && pid == known_child_pid ? actual_child_pid : pid; }

void record_request(int /*signal_number*/, siginfo_t* information, void* /*context*/) {
  if (information->si_code != image::kWrapperRequestCode) return;
  pending_request = {information->si_pid, reinterpret_cast<std::uint64_t>(information->si_value.sival_ptr)};
}

// The signal interrupts the wait while the object exists. A rank and a program that cancels threads keep their handler.
class RequestHandler {
 public:
  RequestHandler() {
    KernelSignalAction action;
    image::exchange_signal_action(kFreezeSignal, nullptr, &action);
    const auto handler = reinterpret_cast<std::uintptr_t>(action.handler);
    is_installed_ = handler == 0 || handler == kIgnoringHandler;
    if (is_installed_) install_handler();
  }
  // A request may be on its way.
  ~RequestHandler() {
    const KernelSignalAction action{reinterpret_cast<decltype(action.handler)>(kIgnoringHandler)};
    KernelSignalAction current_action;
    image::exchange_signal_action(kFreezeSignal, nullptr, &current_action);
    if (is_installed_ && current_action.handler == record_request)
      image::exchange_signal_action(kFreezeSignal, &action, nullptr);
  }

  // A round replaces the handler.
  static void install_handler() {
    const KernelSignalAction action = image::create_signal_action(record_request, 0);
    image::exchange_signal_action(kFreezeSignal, &action, nullptr);
  }

 private:
  static constexpr std::uintptr_t kIgnoringHandler = 1;

  bool is_installed_ = false;
};

image::WrapperFunction load_wrapper_function() {
  static PathBuffer path;
  Dl_info information{};
  if (::dladdr(reinterpret_cast<void*>(record_request), &information) == 0) return nullptr;
  const std::string_view own_path = information.dli_fname;
  path.assign({own_path.data(), own_path.rfind('/') + 1}).append("libra_wrapper_image.so");
  void* library = ::dlopen(path.get_text(), RTLD_NOW);
  return library == nullptr ? nullptr
                            : reinterpret_cast<image::WrapperFunction>(::dlsym(library, "libra_serve_wrapper_request"));
}

void serve_request(WrapperRequest request) {
  static image::WrapperFunction serve = nullptr;
  if (serve == nullptr) serve = load_wrapper_function();
  if (serve == nullptr) return;
  const pid_t previous_pid = request.child_pid;
  serve(request, libra_file_journal_1.handle_thaw);
  RequestHandler::install_handler();
  if (request.child_pid == previous_pid) return;
  if (known_child_pid == 0) known_child_pid = previous_pid;
  actual_child_pid = request.child_pid;
}

}  // namespace

LIBRA_INTERPOSE(pid_t, wait4, (pid_t pid, int* status, int options, rusage* usage)) {
  const int previous_error = errno;
  int own_status = 0;
  const auto wait = [&] { return get_next_wait4()(translate_pid(pid), &own_status, options, usage); };
  pid_t result = 0;
  if ((options & WNOHANG) != 0 || !is_journal_attached()) {
    result = wait();
  } else {
    const RequestHandler handler;
    while ((result = wait()) < 0 && errno == EINTR && pending_request.child_pid != 0) {
      serve_request(std::exchange(pending_request, {}));
      errno = previous_error;
    }
  }
  if (result > 0 && status != nullptr) *status = own_status;
  if (result <= 0 || result != actual_child_pid) return result;
  if (WIFSTOPPED(own_status) || WIFCONTINUED(own_status)) return known_child_pid;
  actual_child_pid = 0;
  return std::exchange(known_child_pid, 0);
}

LIBRA_INTERPOSE(pid_t, wait3, (int* status, int options, rusage* usage)) {
  return interpose_wait4(-1, status, options, usage);
}

LIBRA_INTERPOSE(pid_t, waitpid, (pid_t pid, int* status, int options)) {
  return interpose_wait4(pid, status, options, nullptr);
}

LIBRA_INTERPOSE(pid_t, wait, (int* status)) { return interpose_wait4(-1, status, 0, nullptr); }

LIBRA_INTERPOSE(int, kill, (pid_t pid, int signal_number)) {
  return get_next_kill()(translate_pid(pid), signal_number);
}

}  // namespace libra::file_journal
