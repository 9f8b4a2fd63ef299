#include "image/capture/shared_descriptors.h"

#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "image/capture/proc_files.h"

namespace libra::image {
namespace {

long read_flags(pid_t pid, int descriptor) {
  if (pid == 0) return invoke_system_call(SYS_fcntl, descriptor, F_GETFL);
  LineReader reader(format_short_path("/proc/%d/fdinfo/%d", pid, descriptor).data());
  while (const auto line = reader.read_line()) {
    if (const auto flags = find_labeled_number(*line, "flags:", 8)) return static_cast<long>(*flags & ~O_CLOEXEC);
  }
  return -1;
}

// Returns the lowest descriptor of the process for `inode` that satisfies `is_match`, or -1.
template <typename Predicate>
int find_descriptor(pid_t pid, ino_t inode, Predicate is_match) {
  const RawFile directory(format_short_path("/proc/%d/fd", pid).data());
  int result = -1;
  visit_numbered_entries(directory.get_descriptor(), [&](int descriptor) {
    struct stat status {};
    if (result < 0 && is_path_of_inode(format_short_path("/proc/%d/fd/%d", pid, descriptor).data(), inode, status) &&
        is_match(descriptor, status)) {
      result = descriptor;
    }
  });
  return result;
}

}  // namespace

// Containers forbid kcmp, but duplicates share their status flags.
bool is_same_description(int descriptor, pid_t other_pid, int other_descriptor, int flag) {
  const long flags = read_flags(0, descriptor);
  if (flags != read_flags(other_pid, other_descriptor)) return false;
  invoke_system_call(SYS_fcntl, descriptor, F_SETFL, flags ^ flag);
  const bool has_changed = read_flags(other_pid, other_descriptor) != flags;
  invoke_system_call(SYS_fcntl, descriptor, F_SETFL, flags);
  return has_changed;
}

std::optional<MemberDescriptor> find_earlier_holder(const Inheritance& inheritance, int descriptor, ino_t inode,
                                                    bool must_share_position) {
  for (std::size_t index = 0; index < inheritance.member_index; ++index) {
    const pid_t pid = inheritance.tree.members[index].pid;
    const int other_descriptor = find_descriptor(pid, inode, [&](int candidate, const struct stat& status) {
      return S_ISREG(status.st_mode) &&
             (!must_share_position || is_same_description(descriptor, pid, candidate, O_NONBLOCK));
    });
    if (other_descriptor >= 0) return MemberDescriptor{index, other_descriptor};
  }
  return std::nullopt;
}

bool is_internal_pipe(const ProcessTree& tree, int descriptor, ino_t inode, bool is_read_end) {
  pollfd entry{descriptor};
  if (invoke_system_call(SYS_poll, &entry, 1, 0) > 0) return true;
  return std::ranges::any_of(tree.get_members(), [&](const TreeMember& member) {
    return find_descriptor(member.pid, inode, [&](int candidate, const struct stat& status) {
             return S_ISFIFO(status.st_mode) &&
                    (read_flags(member.pid, candidate) & O_ACCMODE) == (is_read_end ? O_WRONLY : O_RDONLY);
           }) >= 0;
  });
}

bool is_scratch_file(std::string_view path) {
  return path == format_short_path("/memfd:%s (deleted)", kScratchFileName).data();
}

std::array<char, 64> format_scratch_name(ino_t inode) {
  return format_short_path("%s%lu", kScratchFilePrefix.data(), inode);
}

Extent copy_pipe_contents(int read_end, ImageTables& tables, Refusal& refusal) {
  int byte_count = 0;
  invoke_system_call(SYS_ioctl, read_end, FIONREAD, &byte_count);
  if (byte_count == 0) return {};
  const Extent extent{tables.text.size(), static_cast<std::uint64_t>(byte_count)};
  std::array<int, 2> ends{-1, -1};
  invoke_system_call(SYS_pipe2, ends.data(), O_CLOEXEC | O_NONBLOCK);
  invoke_system_call(SYS_fcntl, ends[1], F_SETPIPE_SZ, invoke_system_call(SYS_fcntl, read_end, F_GETPIPE_SZ));
  const long result = invoke_system_call(SYS_tee, read_end, ends[1], byte_count, SPLICE_F_NONBLOCK);
  if (result != byte_count) refusal.record_error("copy", "the contents of a pipe", result < 0 ? -result : ENOMEM);
  std::array<char, kPageSize> chunk;
  for (long size = 0; (size = invoke_system_call(SYS_read, ends[0], chunk.data(), chunk.size())) > 0;) {
    for (const char character : std::span(chunk).first(size)) tables.text.append(character);
  }
  for (const int end : ends) invoke_system_call(SYS_close, end);
  return extent;
}

}  // namespace libra::image
