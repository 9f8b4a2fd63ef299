#include "image/capture/wrapper_client.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "image/capture/proc_files.h"
#include "image/freeze_hold.h"
#include "image/kernel_signals.h"

namespace libra::image {
namespace {

// It covers the loading of a library from a network file system.
constexpr int kConnectionTimeoutMs = 3000;

// The default action of the signal would end the process.
bool has_request_handler(pid_t pid) {
  LineReader reader(format_short_path("/proc/%d/status", pid).data());
  while (const auto line = reader.read_line()) {
    if (line->starts_with("SigCgt:")) {
      return (find_labeled_number(*line, ":", 16).value_or(0) & get_signal_bit(kFreezeSignal)) != 0;
    }
  }
  return false;
}

}  // namespace

std::uint64_t WrapperClient::freeze_wrapper() {
  if (refusal_ || !inheritance_.has_wrapper()) return 0;
  socket_.emplace(has_request_handler(wrapper_pid_) ? accept_wrapper() : FileDescriptor());
  if (socket_->read_peer_pid() != wrapper_pid_ ||
      ::send(socket_->get_descriptor(), &inheritance_, sizeof inheritance_, MSG_NOSIGNAL) < 0) {
    refuse_wrapper("it is not blocked in a wait for the program; start the program with exec, or without the wrapper");
    return 0;
  }
  return receive_byte_count();
}

std::uint64_t WrapperClient::capture_wrapper(int file, std::uint64_t file_offset) {
  if (refusal_ || !socket_) return 0;
  socket_->send_message({.kind = ImageMessageKind::kCapture, .file_offset = file_offset}, file);
  return receive_byte_count();
}

FileDescriptor WrapperClient::accept_wrapper() const {
  const FileDescriptor listener(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  if (::bind(listener.get(), generic_address, sizeof address.sun_family) < 0 || ::listen(listener.get(), 1) < 0 ||
      ::getsockname(listener.get(), generic_address, &size) < 0) {
    return {};
  }
  siginfo_t information{.si_signo = kFreezeSignal, .si_code = kWrapperRequestCode};
  information.si_pid = ::getpid();
  std::memcpy(&information.si_value, address.sun_path, sizeof information.si_value);
  if (invoke_system_call(SYS_rt_tgsigqueueinfo, wrapper_pid_, wrapper_pid_, kFreezeSignal, &information) < 0) return {};
  pollfd entry{listener.get(), POLLIN};
  ::poll(&entry, 1, kConnectionTimeoutMs);
  return FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
}

std::uint64_t WrapperClient::receive_byte_count() {
  const std::optional<ImageSocket::Delivery> answer = socket_->wait_for_message();
  if (answer && answer->message.kind != ImageMessageKind::kRefused) return answer->message.byte_count;
  if (answer && answer->message.is_permanent) refusal_.mark_permanent();
  refuse_wrapper(answer ? answer->message.text.data() : "it has exited");
  return 0;
}

void WrapperClient::refuse_wrapper(const char* cause) {
  LineReader name_reader(format_short_path("/proc/%d/comm", wrapper_pid_).data());
  refusal_.record("its parent process %d (%s): %s", wrapper_pid_, name_reader.read_line().value_or("").data(), cause);
}

}  // namespace libra::image
