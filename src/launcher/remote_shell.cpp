#include "launcher/remote_shell.h"

#include <sys/wait.h>

#include <climits>
#include <iostream>
#include <iterator>

#include "base/error.h"
#include "process/descriptors.h"
#include "process/environment.h"
#include "process/process_tree.h"
#include "process/signal_reader.h"
#include "process/spawn.h"
#include "process/stream_writer.h"

namespace libra {
namespace {

constexpr std::string_view kGreeting = "libra-relay: waiting for the job description\n";

class RemoteShell {
 public:
  RemoteShell(const std::vector<std::string>& command, Pipe input, Pipe output)
      : bootstrap_(std::istreambuf_iterator<char>(std::cin), {}),
        output_(std::move(output.read_end)),
        writer_(loop_, std::move(input.write_end)),
        signal_reader_(loop_, {SIGCHLD}, [this](const SignalEvent&) { check_for_exit(); }),
        pid_(spawn_process({.executable_path = find_executable(command.front()),
                            .arguments = command,
                            .environment = list_environment_entries(copy_environment()),
                            .standard_descriptors = {input.read_end.get(), output.write_end.get(), STDERR_FILENO},
                            .is_foreground = true})) {
    make_nonblocking(output_.get());
    watch_.emplace(loop_, output_.get(), EPOLLIN, [this](std::uint32_t) { read_output(); });
  }

  // It does not wait for the end of the output, which a shared ssh master may hold open.
  int wait_for_exit() {
    while (!wait_status_) loop_.run_once();
    while (read_output()) continue;
    write_blocking(STDOUT_FILENO, partial_line_);
    return *wait_status_;
  }

 private:
  void check_for_exit() {
    if (int wait_status = 0; ::waitpid(pid_, &wait_status, WNOHANG) == pid_) wait_status_ = wait_status;
  }

  // Returns whether there was any.
  bool read_output() {
    std::string bytes(PIPE_BUF, '\0');
    const ssize_t byte_count = ::read(output_.get(), bytes.data(), bytes.size());
    if (byte_count == 0) watch_.reset();
    if (byte_count <= 0) return false;
    partial_line_.append(bytes, 0, byte_count);
    if (const std::size_t index = partial_line_.find(kGreeting); index != std::string::npos) {
      partial_line_.erase(index, kGreeting.size());
      writer_.write_bytes(std::exchange(bootstrap_, {}));
      writer_.close_destination();
    }
    const std::size_t line_end = partial_line_.rfind('\n') + 1;
    write_blocking(STDOUT_FILENO, std::string_view(partial_line_).substr(0, line_end));
    partial_line_.erase(0, line_end);
    return true;
  }

  EventLoop loop_;
  std::string bootstrap_;
  std::string partial_line_;
  FileDescriptor output_;
  StreamWriter writer_;
  SignalReader signal_reader_;
  pid_t pid_;
  std::optional<Watch> watch_;
  std::optional<int> wait_status_;
};

}  // namespace

int run_remote_shell(const std::vector<std::string>& command) {
  RemoteShell shell(command, create_pipe(), create_pipe());
  return convert_to_exit_status(shell.wait_for_exit());
}

void request_bootstrap() {
  if (::isatty(STDIN_FILENO) == 1) {
    throw_error(ErrorClass::kOther, "the remote shell on {} has a terminal; disable that with --ssh-command 'ssh -T'",
                get_host_name());
  }
  write_blocking(STDOUT_FILENO, kGreeting);
}

}  // namespace libra
