#include "image/capture/tree_client.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/clock.h"
#include "image/capture/proc_files.h"
#include "image/capture/process_state.h"
#include "image/kernel_signals.h"
#include "image/renewal.h"

namespace libra::image {
namespace {

// A filter blocks once it has emptied its pipe.
constexpr Duration kBlockingTimeout = std::chrono::seconds(1);
constexpr timespec kPollInterval{.tv_nsec = 500'000};
constexpr int kConnectionTimeoutMs = 3000;

// The numbers of proc(5).
enum StatusField { kParentField = 4, kGroupField, kSessionField, kThreadCountField = 20, kWaitStatusField = 52 };

bool has_signal(pid_t pid, std::string_view label) {
  LineReader reader(format_short_path("/proc/%d/status", pid).data());
  while (const auto line = reader.read_line()) {
    if (line->starts_with(label))
      return (find_labeled_number(*line, ":", 16).value_or(0) & get_signal_bit(kTreeRequestSignal)) != 0;
  }
  return false;
}

// The preloaded library maps a file of the agent. A static program may have a handler of its own.
bool has_request_handler(pid_t pid, const InheritedIdentities& files) {
  if (!has_signal(pid, "SigCgt:")) return false;
  LineReader reader(format_short_path("/proc/%d/maps", pid).data());
  while (const auto line = reader.read_line()) {
    const MapsEntry entry = parse_maps_entry(*line);
    const auto is_mapped = [&](const InheritedIdentity& file) {
      return entry.inode != 0 && file.inode == entry.inode && file.device == entry.device;
    };
    if (std::ranges::any_of(files, is_mapped)) return true;
  }
  return false;
}

FileDescriptor accept_member(pid_t pid) {
  const FileDescriptor listener(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  if (::bind(listener.get(), generic_address, sizeof address.sun_family) < 0 || ::listen(listener.get(), 1) < 0 ||
      ::getsockname(listener.get(), generic_address, &size) < 0) {
    return {};
  }
  siginfo_t information{.si_signo = kTreeRequestSignal, .si_code = kTreeRequestCode};
  information.si_pid = ::getpid();
  std::memcpy(&information.si_value, address.sun_path, sizeof information.si_value);
  if (invoke_system_call(SYS_rt_tgsigqueueinfo, pid, pid, kTreeRequestSignal, &information) < 0) return {};
  // The process may have exited, or executed another program, before the signal reached it.
  pollfd entry{listener.get(), POLLIN};
  for (int time_ms = 0; time_ms < kConnectionTimeoutMs && ::poll(&entry, 1, 1) == 0; ++time_ms) {
    const char state = read_process_fields(pid).state;
    if (state == 'Z' || (state == 'S' && !has_signal(pid, "SigPnd:") && !has_signal(pid, "SigBlk:"))) break;
  }
  FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  mark_library_socket(socket.get());
  return socket;
}

// As in `./model > >(tee log)`, where the shell has started it. The program does not know of such a child.
bool is_output_filter(pid_t pid) {
  struct stat input {};
  if (invoke_system_call(SYS_stat, format_short_path("/proc/%d/fd/0", pid).data(), &input) < 0) return false;
  return S_ISFIFO(input.st_mode) && std::ranges::any_of(std::array{STDOUT_FILENO, STDERR_FILENO}, [&](int descriptor) {
           struct stat output {};
           invoke_system_call(SYS_fstat, descriptor, &output);
           return output.st_dev == input.st_dev && output.st_ino == input.st_ino;
         });
}

void refuse_child(pid_t pid, Refusal& refusal) {
  LineReader name(format_short_path("/proc/%d/comm", pid).data());
  refusal.record("it has the child process %d (%s)", pid, name.read_line().value_or("").data());
}

}  // namespace

// Zombies count too, since the program may still wait for them.
void TreeClient::freeze_members() {
  if (has_children()) {
    bool has_filter = false;
    visit_children(::getpid(),
                   [&](pid_t pid) { is_output_filter(pid) ? void(has_filter = true) : refuse_child(pid, refusal_); });
    if (!has_filter) refusal_.record("it has a child process that /proc does not list");
  }
  const pid_t top_pid = find_top_process();
  if (refusal_) return;
  tree_.member_count = 0;
  tree_.rank_index = kMaxTreeSize;
  add_member(top_pid);
  if (tree_.rank_index == kMaxTreeSize) refusal_.record("/proc does not list it as a child of its parent");
  inheritance_.member_index = tree_.rank_index;
  if (refusal_) tree_ = previous_tree_;
}

pid_t TreeClient::find_top_process() {
  pid_t pid = ::getpid();
  for (pid_t parent_pid = ::getppid(); parent_pid != inheritance_.agent_pid || parent_pid == 0;
       parent_pid = static_cast<pid_t>(read_process_fields(pid).numbers[kParentField])) {
    if (parent_pid == 0) {
      refusal_.record("it does not descend from its agent, or runs in a container with process ids of its own");
      break;
    }
    pid = parent_pid;
  }
  return pid;
}

// A frozen process neither creates nor reaps a child.
void TreeClient::add_member(pid_t pid) {
  if (refusal_) return;
  if (tree_.member_count == kMaxTreeSize)
    return refusal_.record("its wrappers have more than %zu processes", kMaxTreeSize);
  const std::size_t index = tree_.member_count++;
  const std::span previous_members = previous_tree_.get_members();
  const auto previous = std::ranges::find(previous_members, pid, &TreeMember::pid);
  TreeMember& member = tree_.members[index];
  member = {.pid = pid, .first_pid = previous != previous_members.end() ? previous->first_pid : pid};
  pid == ::getpid() ? void(tree_.rank_index = index) : freeze_member(index);
  if (pid == ::getpid() && index == 0 && !has_children()) return;
  const ProcessFields fields = read_process_fields(pid);
  member.parent_pid = static_cast<pid_t>(fields.numbers[kParentField]);
  member.group_id = static_cast<pid_t>(fields.numbers[kGroupField]);
  member.session_id = static_cast<pid_t>(fields.numbers[kSessionField]);
  member.wait_status = static_cast<int>(fields.numbers[kWaitStatusField]);
  visit_children(pid, [this](pid_t child_pid) { add_member(child_pid); });
}

void TreeClient::freeze_member(std::size_t index) {
  TreeMember& member = tree_.members[index];
  for (const TimePoint deadline = Clock::now() + kBlockingTimeout; Clock::now() < deadline;
       invoke_system_call(SYS_nanosleep, &kPollInterval)) {
    const ProcessFields fields = read_process_fields(member.pid);
    member.has_exited = fields.state == 'Z' && fields.numbers[kThreadCountField] <= 1;
    if (member.has_exited) return;
    if (fields.state == '\0') return refuse_member(member.pid, "it has exited");
    if (fields.state != 'S') continue;
    if (!has_request_handler(member.pid, inheritance_.files)) {
      return refuse_member(member.pid, "it lacks Libra's preloaded library, as a statically linked program does");
    }
    const std::optional<ImageSocket::Delivery> answer = request_freeze(index);
    if (answer) return answer->message.kind == ImageMessageKind::kReady ? void() : handle_refusal(index, answer);
  }
  refuse_member(member.pid, "it has not blocked in a system call within 1 s");
}

std::optional<ImageSocket::Delivery> TreeClient::request_freeze(std::size_t index) {
  const pid_t pid = tree_.members[index].pid;
  if (has_signal(pid, "SigBlk:")) return std::nullopt;
  ImageSocket socket(accept_member(pid));
  if (socket.read_peer_pid() != pid) return std::nullopt;
  std::optional<ImageSocket::Delivery> answer = socket.wait_for_message();
  if (answer) sockets_[index] = std::move(socket);
  return answer;
}

std::uint64_t TreeClient::inspect_members() {
  if (refusal_ || tree_.member_count == 1) return 0;
  std::uint64_t byte_count = kPageSize;
  Inheritance inheritance = inheritance_;
  for (std::size_t& index = inheritance.member_index = 0; index < tree_.member_count && !refusal_; ++index) {
    if (!sockets_[index]) continue;
    ::send(sockets_[index]->get_descriptor(), &inheritance, sizeof inheritance, MSG_NOSIGNAL);
    byte_count += round_up(receive_byte_count(index), kPageSize);
  }
  return byte_count;
}

std::uint64_t TreeClient::capture_members(int file, std::uint64_t image_offset) {
  if (refusal_ || tree_.member_count == 1) return 0;
  std::uint64_t end = 2 * kPageSize;
  for (std::size_t index = 0; index < tree_.member_count && !refusal_; ++index) {
    if (!sockets_[index]) continue;
    sockets_[index]->send_message({.kind = ImageMessageKind::kCapture, .file_offset = image_offset + end}, file);
    tree_.members[index].image = {end, receive_byte_count(index)};
    end += round_up(tree_.members[index].image.byte_count, kPageSize);
  }
  const long size = invoke_system_call(SYS_pwrite64, file, &tree_, sizeof tree_, image_offset + kPageSize);
  if (size != sizeof tree_) refusal_.record_error("write", "the image", size < 0 ? -size : ENOSPC);
  return end - kPageSize;
}

std::uint64_t TreeClient::receive_byte_count(std::size_t index) {
  const std::optional<ImageSocket::Delivery> answer = sockets_[index]->wait_for_message();
  if (answer && answer->message.kind != ImageMessageKind::kRefused) return answer->message.byte_count;
  handle_refusal(index, answer);
  return 0;
}

// Only a wrapper lasts as long as the rank.
void TreeClient::handle_refusal(std::size_t index, const std::optional<ImageSocket::Delivery>& answer) {
  const pid_t pid = tree_.members[index].pid;
  if (answer && answer->message.is_permanent && pid == ::getppid()) refusal_.mark_permanent();
  refuse_member(pid, answer ? answer->message.text.data() : "it has exited");
}

void TreeClient::refuse_member(pid_t pid, const char* cause) {
  LineReader name_reader(format_short_path("/proc/%d/comm", pid).data());
  refusal_.record("%s process %d (%s): %s", pid == ::getppid() ? "its parent" : "the accompanying", pid,
                  name_reader.read_line().value_or("").data(), cause);
}

}  // namespace libra::image
