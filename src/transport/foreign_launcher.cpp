#include "transport/foreign_launcher.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "base/signal_blocker.h"
#include "file_journal/late_attachment.h"
#include "transport/control_socket.h"
#include "transport/rank_inheritance.h"

namespace libra {
namespace {

constexpr std::array kSizeVariables{"OMPI_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS"};
constexpr std::array kRankVariables{"PMIX_RANK", "PMI_RANK", "PMI_PORT", "PALS_RANKID", "ALPS_APP_PE"};
constexpr std::array kLocalRankVariables{"SLURM_LOCALID", "MPI_LOCALRANKID"};

int attached_descriptor = -1;
pid_t attached_pid = 0;
std::atomic<bool> is_waiting = false;
int own_exit_status = 0;  // the argument of exit

int read_number(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr ? std::atoi(value) : 0;
}

void reject_unsupported_launcher() {
  const auto reject = [](const char* variable) {
    throw_error(ErrorClass::kOther,
                "{}={} comes from a launcher that Libra does not support; use Libra's mpiexec or srun --mpi=pmi2",
                variable, std::getenv(variable));
  };
  for (const char* variable : kSizeVariables) {
    if (read_number(variable) == 1) return;
    if (read_number(variable) > 1) reject(variable);
  }
  for (const char* variable : kRankVariables) {
    if (std::getenv(variable) != nullptr) reject(variable);
  }
}

std::filesystem::path locate_library_directory() {
  Dl_info library{};
  ::dladdr(&attached_descriptor, &library);
  std::error_code error;
  return std::filesystem::canonical(library.dli_fname, error).parent_path();
}

// The recorder is a sibling, so the program never sees it as a child. Returns 0 if it is not needed or cannot start,
// and below a wrapper, whose wait() would take the recorder's exit for that of the program.
pid_t start_signal_recorder(std::string& path, FileDescriptor& write_end) {
  std::array<int, 2> ends{};
  if (!needs_signal_recorder() || read_number("SLURM_TASK_PID") != ::getpid() || ::pipe(ends.data()) < 0) return 0;
  const FileDescriptor read_end(ends[0]);
  write_end.reset(ends[1]);
  std::string descriptor_text = std::to_string(read_end.get());
  const std::array<char*, 4> arguments{path.data(), const_cast<char*>(kRecordSignalsOption), descriptor_text.data()};
  const SignalBlocker blocker;
  const long pid = ::syscall(SYS_clone, CLONE_PARENT | CLONE_VFORK | SIGCHLD, 0, 0, 0, 0);
  if (pid != 0) return pid > 0 ? static_cast<pid_t>(pid) : 0;
  ::execv(path.c_str(), arguments.data());
  std::_Exit(EXIT_FAILURE);
}

// After an earlier exit of the task, the recorder's zombie would keep its group alive, and Slurm would drain the node.
void wait_for_recorder_to_leave_group(pid_t recorder_pid) {
  constexpr int kMaxPollCount = 5000;
  for (int index = 0; index < kMaxPollCount && recorder_pid > 0 && ::getpgid(recorder_pid) == ::getpgrp(); ++index)
    ::usleep(1000);
}

// The helper forks and exits at once, so the program never sees a child that it did not start.
void start_helper(int descriptor) {
  std::string path = locate_library_directory() / LIBRA_RELATIVE_BINARY_DIR / "mpiexec";
  std::string descriptor_text = std::to_string(descriptor);
  FileDescriptor recorder_pipe;
  const pid_t recorder_pid = start_signal_recorder(path, recorder_pipe);
  std::string pid_text = std::to_string(recorder_pid);
  std::string pipe_text = std::to_string(recorder_pipe ? recorder_pipe.get() : 0);
  const std::array<char*, 6> arguments{path.data(), const_cast<char*>(kAttachTaskOption), descriptor_text.data(),
                                       pid_text.data(), pipe_text.data()};
  ::fcntl(descriptor, F_SETFD, 0);
  pid_t pid = 0;
  errno = ::posix_spawn(&pid, path.c_str(), nullptr, nullptr, arguments.data(), environ);
  if (errno != 0) throw_system_error("cannot execute " + path);
  TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  wait_for_recorder_to_leave_group(recorder_pid);
}

std::optional<ControlMessage> wait_for_message(ControlSocket& socket) {
  while (!socket.is_closed()) {
    pollfd request{socket.get_descriptor(), POLLIN, 0};
    ::poll(&request, 1, -1);
    if (auto message = socket.receive_message()) return message;
  }
  return std::nullopt;
}

std::optional<int> find_exit_status(const ControlMessage& message) {
  if (message.attachment) return std::nullopt;
  const auto setup = decode<TaskSetup>(message.body);
  return std::holds_alternative<int>(setup) ? std::optional(std::get<int>(setup)) : std::nullopt;
}

ControlMessage receive_setup_message(ControlSocket& socket) {
  std::optional<ControlMessage> message = wait_for_message(socket);
  if (!message || find_exit_status(*message))
    throw_error(ErrorClass::kOther, "the job ended before this rank could start");
  return std::move(*message);
}

void set_variables(const ControlMessage& message) {
  const auto setup = decode<TaskSetup>(message.body);
  if (const auto* error = std::get_if<std::string>(&setup)) throw_error(ErrorClass::kOther, "{}", *error);
  for (const auto& [name, value] : std::get<TaskVariables>(setup))
    ::setenv(name.c_str(), std::to_string(value).c_str(), 1);
}

void receive_descriptor(ControlSocket& socket, const char* variable) {
  ControlMessage message = receive_setup_message(socket);
  if (!message.attachment)
    throw_error(ErrorClass::kOther, "{}", std::get<std::string>(decode<TaskSetup>(message.body)));
  ::setenv(variable, std::to_string(message.attachment.release()).c_str(), 1);
}

void receive_journal(ControlSocket& socket, const std::vector<file_journal::EarlyFile>& early_files) {
  ControlMessage message = receive_setup_message(socket);
  if (!message.attachment) return set_variables(message);
  file_journal::attach_to_journal(message.attachment.release(), read_number("PMI_RANK"), early_files);
}

ControlSocket connect_to_helper() {
  auto [rank_end, helper_end] = ControlSocket::create_pair();
  start_helper(helper_end.get_descriptor());
  ::close(read_number("PMI_FD"));
  return std::move(rank_end);
}

void replace_success_status(int exit_status, void* /*argument*/) {
  if (exit_status != 0) return;
  std::fflush(nullptr);
  std::_Exit(EXIT_FAILURE);
}

// After a rank's MPI_Init the segment's variable is empty, and any launcher variable is new.
bool is_started_by_agent() {
  const char* segment_descriptor = std::getenv(kSegmentDescriptorVariable);
  return segment_descriptor != nullptr ? *segment_descriptor != '\0' : std::getenv("LIBRA_RANK") != nullptr;
}

[[gnu::constructor]] void preload_journal_at_load(int /*argument_count*/, char** arguments) {
  const char* options = std::getenv("LIBRA_OPTIONS");
  if (std::getenv("PMI_FD") == nullptr || options == nullptr || is_started_by_agent()) return;
  if (std::strstr(options, "--checkpoint-dir") != nullptr)
    file_journal::execute_with_journal(locate_library_directory(), arguments);
}

// It runs after the program's exit handlers and static destructors, which may call MPI_Finalize.
[[gnu::destructor]] void handle_process_exit() { wait_for_foreign_job_end(); }

}  // namespace

bool needs_signal_recorder() {
  return std::ranges::any_of(kLocalRankVariables, [](const char* variable) {
    return std::getenv(variable) != nullptr && read_number(variable) == 0;
  });
}

void attach_to_foreign_launcher() {
  if (is_started_by_agent()) return;
  const bool needs_agent = read_number("PMI_SIZE") > 1 || std::getenv("LIBRA_OPTIONS") != nullptr;
  if (std::getenv("PMI_FD") == nullptr || !needs_agent) return reject_unsupported_launcher();
  check_inherited_descriptor("PMI_FD", read_number("PMI_FD"));
  const std::vector<file_journal::EarlyFile> early_files = file_journal::list_early_files();
  ControlSocket socket = connect_to_helper();
  set_variables(receive_setup_message(socket));
  for (const char* variable : {kSegmentDescriptorVariable, kDoorbellDescriptorVariable, kControlDescriptorVariable}) {
    receive_descriptor(socket, variable);
  }
  receive_journal(socket, early_files);
  attached_descriptor = check_system_call(::fcntl(socket.get_descriptor(), F_DUPFD_CLOEXEC, 0), "duplicate a socket");
  attached_pid = ::getpid();
  ::on_exit([](int exit_status, void* /*argument*/) { own_exit_status = exit_status & UINT8_MAX; }, nullptr);
}

void remove_launcher_variables() {
  for (const char* variable : kSizeVariables) ::unsetenv(variable);
  for (const char* variable : kRankVariables) ::unsetenv(variable);
  ::unsetenv("PMI_FD");
}

void wait_for_foreign_job_end() {
  if (attached_pid != ::getpid() || is_waiting.exchange(true)) return;
  std::fflush(nullptr);
  ControlSocket socket{FileDescriptor(attached_descriptor)};
  if (own_exit_status != 0) socket.send_message(ControlService::kAttachment, encode(own_exit_status));
  ::shutdown(attached_descriptor, SHUT_WR);
  // Unlike atexit, on_exit defers the handler until the destructors of the other libraries have flushed their files.
  if (wait_for_message(socket)) ::on_exit(replace_success_status, nullptr);
}

void end_abandoned_rank() {
  if (is_waiting) return;
  if (attached_pid == ::getpid()) {
    ControlSocket socket{FileDescriptor(::dup(attached_descriptor))};
    const std::optional<ControlMessage> message = socket.get_descriptor() < 0 ? std::nullopt : wait_for_message(socket);
    if (const std::optional<int> exit_status = message ? find_exit_status(*message) : std::nullopt)
      std::_Exit(*exit_status);
    if (is_waiting) return;
  }
  ::kill(::getpid(), SIGKILL);
}

}  // namespace libra
