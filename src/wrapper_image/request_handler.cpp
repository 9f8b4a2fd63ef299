// Lets any process of a rank's tree be saved with it (image/process_tree.h).
#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>

#include "image/kernel_signals.h"
#include "image/tree_request.h"
#include "journal_preload/interposition.h"
#include "journal_preload/path_buffer.h"
#include "wrapper_image/process_id_hooks.h"

namespace libra::file_journal {
namespace {

constexpr greg_t kSyscallInstructionSize = 2;
constexpr long kBlockingCalls[] = {SYS_read,   SYS_readv, SYS_write,  SYS_writev, SYS_wait4,
                                   SYS_waitid, SYS_futex, SYS_splice, SYS_flock,  SYS_sendfile};

// The instruction leaves its return address in RCX, and the kernel steps back to restart a call.
bool is_restarting(const greg_t* registers) {
  return registers[REG_RCX] == registers[REG_RIP] + kSyscallInstructionSize;
}

// Such a thread is inside neither the allocator nor the loader, so the handler may use both.
bool is_blocked_in_call(const ucontext_t& context) {
  const greg_t* const registers = context.uc_mcontext.gregs;
  image::SignalSet mask = 0;
  std::memcpy(&mask, &context.uc_sigmask, sizeof mask);
  // A save itself waits with every signal blocked, and lets this one in only for the interrupted call.
  const bool is_held = mask != image::kAllSignals - image::get_signal_bit(SIGKILL) - image::get_signal_bit(SIGSTOP) &&
                       (mask & image::get_signal_bit(kFreezeSignal)) != 0;
  if (is_held) return false;
  if (is_restarting(registers)) return std::ranges::count(kBlockingCalls, registers[REG_RAX]) != 0;
  return registers[REG_RCX] == registers[REG_RIP] && registers[REG_RAX] == -EINTR;
}

long connect_to_rank(const siginfo_t& request) {
  const long socket = invoke_system_call(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
  sockaddr_un address{.sun_family = AF_UNIX};
  std::memcpy(address.sun_path, &request.si_value, sizeof request.si_value);
  ucred peer{};
  socklen_t size = sizeof peer;
  if (invoke_system_call(SYS_connect, socket, &address, image::kTreeAddressSize) == 0)
    invoke_system_call(SYS_getsockopt, socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.pid != request.si_pid) invoke_system_call(SYS_shutdown, socket, SHUT_RDWR);
  return socket;
}

// A preloaded libstdc++ would displace the program's own, so the image code is a library that the first save loads.
image::TreeFunction load_tree_function() {
  static PathBuffer path;
  static image::TreeFunction function = nullptr;
  Dl_info information{};
  if (function != nullptr || ::dladdr(&function, &information) == 0) return function;
  const std::string_view own_path = information.dli_fname;
  path.assign({own_path.data(), own_path.rfind('/') + 1}).append("libra_wrapper_image.so");
  if (void* library = ::dlopen(path.get_text(), RTLD_NOW))
    function = reinterpret_cast<image::TreeFunction>(::dlsym(library, "libra_serve_tree_request"));
  return function;
}

// The C library's own wait, as in system, has the child's previous id in a register, and expects that as its result.
void finish_renumbered_wait(ucontext_t& context) {
  greg_t* const registers = context.uc_mcontext.gregs;
  const auto pid = static_cast<pid_t>(registers[REG_RDI]);
  if (!is_restarting(registers) || registers[REG_RAX] != SYS_wait4 || !is_renumbered_child(pid)) return;
  invoke_system_call(SYS_rt_sigprocmask, SIG_SETMASK, &context.uc_sigmask, 0, sizeof(image::SignalSet));
  const pid_t result =
      wait_for_known_child(pid, reinterpret_cast<int*>(registers[REG_RSI]), static_cast<int>(registers[REG_RDX]),
                           reinterpret_cast<rusage*>(registers[REG_R10]));
  registers[REG_RAX] = result < 0 ? -errno : result;
  registers[REG_RIP] += kSyscallInstructionSize;
}

void handle_request(int /*signal_number*/, siginfo_t* request, void* untyped_context) {
  if (request->si_code != image::kTreeRequestCode) return;
  const int previous_error = errno;
  ucontext_t& context = *static_cast<ucontext_t*>(untyped_context);
  const long socket = connect_to_rank(*request);
  if (const image::TreeFunction serve = socket >= 0 && is_blocked_in_call(context) ? load_tree_function() : nullptr) {
    serve(static_cast<int>(socket), context, libra_file_journal_1.handle_thaw);
    finish_renumbered_wait(context);
  } else {
    invoke_system_call(SYS_close, socket);
  }
  errno = previous_error;
}

[[gnu::constructor]] void install_handler() {
  const image::KernelSignalAction action = image::create_signal_action(handle_request, SA_RESTART);
  if (is_journal_attached()) image::exchange_signal_action(image::kTreeRequestSignal, &action, nullptr);
}

}  // namespace
}  // namespace libra::file_journal
