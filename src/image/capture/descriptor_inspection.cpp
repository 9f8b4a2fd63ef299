#include "image/capture/descriptor_inspection.h"

#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "image/capture/file_digest.h"
#include "image/capture/proc_files.h"
#include "image/capture/shared_descriptors.h"
#include "image/capture/system_services.h"
#include "image/renewal.h"
#include "image/shared_resize_scope.h"

namespace libra::image {
namespace {

// The major number of /dev/null, /dev/zero and /dev/urandom, which have no state.
constexpr unsigned kMemoryDeviceMajor = 1;
constexpr off_t kMaxScriptSize = kMiB;

long get_flags(int descriptor) { return invoke_system_call(SYS_fcntl, descriptor, F_GETFL); }

// The line is "lock: 1: POSIX ADVISORY WRITE 1234 fe:00:567 0 EOF".
std::optional<FileLockRecord> parse_lock(int descriptor, std::string_view line) {
  std::array<std::string_view, 9> words;
  for (std::string_view& word : words) word = take_word(line);
  const std::uint64_t start = parse_leading_number(words[7]);
  FileLockRecord lock{descriptor, LockKind::kWholeFile, words[4] == "WRITE", {start, 0}};
  if (words[8] != "EOF") lock.range.byte_count = parse_leading_number(words[8]) + 1 - start;
  if (words[2] == "POSIX") lock.kind = LockKind::kProcessRange;
  if (words[2] == "OFDLCK") lock.kind = LockKind::kDescriptionRange;
  if (lock.kind == LockKind::kWholeFile && words[2] != "FLOCK") return std::nullopt;
  return lock;
}

class DescriptorInspector {
 public:
  DescriptorInspector(int descriptor, ImageTables& tables, Refusal& refusal)
      : tables_(tables), refusal_(refusal), record_{.descriptor = descriptor} {
    invoke_system_call(SYS_fstat, descriptor, &status_);
    const long length = invoke_system_call(SYS_readlink, format_short_path("/proc/self/fd/%d", descriptor).data(),
                                           path_buffer_.data(), path_buffer_.size() - 1);
    path_ = {path_buffer_.data(), static_cast<std::size_t>(std::max(length, 0L))};
    path_buffer_[path_.size()] = '\0';
    record_.flags = static_cast<int>(get_flags(descriptor));
    if ((invoke_system_call(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) != 0) record_.flags |= O_CLOEXEC;
  }

  void add_record(const Inheritance& inheritance) {
    const bool is_memory_device = S_ISCHR(status_.st_mode) && major(status_.st_rdev) == kMemoryDeviceMajor;
    const InheritedIdentity* const inherited = is_memory_device ? nullptr : find_inherited_file(inheritance.files);
    if (inherited != nullptr) {
      record_.kind = DescriptorKind::kInherited;
      record_.path = tables_.add_text(inherited->name.data());
    } else if (S_ISSOCK(status_.st_mode)) {
      inspect_socket();
    } else if (is_anonymous()) {
      inspect_anonymous_file();
    } else if (is_scratch_file(path_)) {
      record_.kind = DescriptorKind::kInherited;
      record_.path = tables_.add_text(format_scratch_name(status_.st_ino).data());
      record_.value = status_.st_size;
    } else if (S_ISREG(status_.st_mode)) {
      inspect_regular_file(inheritance);
    } else if (S_ISDIR(status_.st_mode) || is_memory_device) {
      inspect_file();
    } else if (S_ISFIFO(status_.st_mode)) {
      inspect_pipe(inheritance.tree);
    } else {
      refuse_descriptor("a device");
    }
    tables_.descriptors.append(record_);
    tables_.descriptor_files.append(get_identity());
  }

 private:
  // All such files have the same inode.
  bool is_anonymous() const { return path_.starts_with("anon_inode:"); }
  ImageTables::FileIdentity get_identity() const { return {status_.st_dev, status_.st_ino}; }

  // Two standard streams can be one pipe now, and two after a restore.
  const InheritedIdentity* find_inherited_file(const InheritedIdentities& files) const {
    const InheritedIdentity* match = nullptr;
    for (const InheritedIdentity& file : files) {
      if (file.device != status_.st_dev || file.inode != status_.st_ino) continue;
      if (file.descriptor == record_.descriptor) return &file;
      if (match == nullptr && !is_anonymous()) match = &file;
    }
    return match;
  }

  // Returns -1 if no earlier descriptor of the same file satisfies `is_match`.
  template <typename Predicate>
  int find_earlier_descriptor(Predicate is_match) const {
    for (std::size_t index = 0; index < tables_.descriptors.size(); ++index) {
      const DescriptorRecord& other = tables_.descriptors[index];
      if (tables_.descriptor_files[index] == get_identity() && is_match(other)) return other.descriptor;
    }
    return -1;
  }

  bool record_duplicate(int test_flag) {
    const int original = find_earlier_descriptor([&](const DescriptorRecord& other) {
      return other.kind != DescriptorKind::kDuplicate &&
             is_same_description(record_.descriptor, 0, other.descriptor, test_flag);
    });
    if (original < 0) return false;
    record_.kind = DescriptorKind::kDuplicate;
    record_.value = original;
    return true;
  }

  // Processes that share a description have one position in the file.
  void inspect_regular_file(const Inheritance& inheritance) {
    if (const auto holder = find_earlier_holder(inheritance, record_.descriptor, status_.st_ino, true)) {
      record_.kind = DescriptorKind::kInherited;
      record_.path = tables_.add_text(
          format_short_path("%s%zu-%d", kMemberFilePrefix.data(), holder->member_index, holder->descriptor).data());
      return read_information();
    }
    inspect_file();
    if (record_.kind != DescriptorKind::kDeletedFile || record_.value >= 0) return;
    if (find_earlier_holder(inheritance, record_.descriptor, status_.st_ino, false))
      refuse_descriptor("a deleted file that another process has opened separately");
  }

  void inspect_pipe(const ProcessTree& tree) {
    const bool is_read_end = (record_.flags & O_ACCMODE) == O_RDONLY;
    if (!path_.starts_with("pipe:")) return refuse_descriptor("a pipe with a name");
    if ((record_.flags & O_ACCMODE) == O_RDWR || (record_.flags & (O_DIRECT | O_ASYNC)) != 0)
      return refuse_descriptor("a pipe with O_RDWR, O_DIRECT or O_ASYNC");
    if (!is_internal_pipe(tree, record_.descriptor, status_.st_ino, is_read_end))
      return refuse_descriptor("a pipe to a process that is not saved with the rank");
    record_.kind = DescriptorKind::kPipe;
    record_.value = static_cast<std::int64_t>(status_.st_ino);
    record_.position = invoke_system_call(SYS_fcntl, record_.descriptor, F_GETPIPE_SZ);
    if (is_read_end) record_.contents = copy_pipe_contents(record_.descriptor, tables_, refusal_);
  }

  void inspect_socket() {
    if (!is_library_socket(record_.descriptor)) {
      if (!is_service_connection(record_.descriptor)) return refuse_descriptor("a socket");
      if (has_pending_request(record_.descriptor)) return refuse_descriptor("a socket with a pending request to sssd");
    }
    int type = 0;
    socklen_t size = sizeof type;
    invoke_system_call(SYS_getsockopt, record_.descriptor, SOL_SOCKET, SO_TYPE, &type, &size);
    record_.kind = DescriptorKind::kLibrarySocket;
    record_.value = type;
  }

  void inspect_anonymous_file() {
    const bool is_epoll = path_.ends_with("[eventpoll]");
    if (!is_epoll && !path_.ends_with("[eventfd]")) return refuse_descriptor("a kernel object");
    if (record_duplicate(O_APPEND)) return;
    record_.kind = is_epoll ? DescriptorKind::kEpoll : DescriptorKind::kEventCounter;
    read_information();
  }

  void inspect_file() {
    if (record_duplicate(O_NONBLOCK)) return;
    record_.kind = DescriptorKind::kPath;
    record_.position = std::max(invoke_system_call(SYS_lseek, record_.descriptor, 0, SEEK_CUR), 0L);
    if (path_.starts_with("/proc/")) return inspect_process_file();
    record_.path = tables_.add_text(path_);
    read_information();
    // NFS renames a file that is deleted while it is open.
    struct stat path_status {};
    const bool has_path = is_path_of_inode(path_.data(), status_.st_ino, path_status) &&
                          !path_.substr(path_.rfind('/') + 1).starts_with(".nfs");
    if (!S_ISREG(status_.st_mode)) return has_path ? void() : refuse_descriptor("a deleted directory");
    if (has_path) {
      const bool is_input = (record_.flags & O_ACCMODE) == O_RDONLY;
      record_.value = is_input ? std::min(status_.st_size, record_.position) : status_.st_size;
      if (SharedResizeScope::is_active()) record_.value = 0;
      // A shell reads on in its script, from the saved position.
      if (is_input && tables_.is_wrapper && status_.st_size <= kMaxScriptSize) {
        record_.digest = compute_file_digest(record_.descriptor, status_).value_or(0);
      }
      return;
    }
    record_.kind = DescriptorKind::kDeletedFile;
    record_.value = find_earlier_descriptor([](const DescriptorRecord&) { return true; });
    if (record_.value < 0) tables_.max_data_byte_count += record_.contents.byte_count = status_.st_size;
  }

  void inspect_process_file() {
    const std::array prefix = format_short_path("/proc/%d/", ::getpid());
    std::string_view name = path_;
    if (!name.starts_with(prefix.data())) {
      record_.path = tables_.add_text(path_);
      if (parse_leading_number(name.substr(sizeof "/proc")) != 0) refuse_descriptor("a file of another process");
      return;
    }
    name.remove_prefix(std::strlen(prefix.data()));
    if (name.starts_with("task/")) return refuse_descriptor("a file of one thread");
    record_.path = tables_.add_text(format_short_path("/proc/self/%s", name.data()).data());
  }

  void read_information() {
    const int descriptor = record_.descriptor;
    const std::array path = format_short_path("/proc/self/fdinfo/%d", descriptor);
    LineReader reader(path.data());
    while (const auto line = reader.read_line()) {
      if (const auto count = find_labeled_number(*line, "eventfd-count:", 16)) record_.value = *count;
      if (find_labeled_number(*line, "eventfd-semaphore:") == 1) record_.position = EFD_SEMAPHORE;
      if (const auto target = find_labeled_number(*line, "tfd:")) {
        tables_.epoll_watches.append({descriptor, static_cast<int>(*target),
                                      find_labeled_number(*line, "events:", 16).value_or(0),
                                      find_labeled_number(*line, "data:", 16).value_or(0)});
      }
      if (!line->starts_with("lock:")) continue;
      const std::optional<FileLockRecord> lock = parse_lock(descriptor, *line);
      lock ? tables_.file_locks.append(*lock) : refuse_descriptor("a file with a lease");
    }
    if (reader.get_error() != 0) refusal_.record_error("read", path.data(), reader.get_error());
  }

  void refuse_descriptor(const char* kind) {
    refusal_.record("descriptor %d is %s (%s)", record_.descriptor, kind, path_.data());
  }

  ImageTables& tables_;
  Refusal& refusal_;
  DescriptorRecord record_;
  struct stat status_ {};
  PathBuffer path_buffer_;
  std::string_view path_;
};

}  // namespace

void inspect_descriptors(const Inheritance& inheritance, ImageTables& tables, Refusal& refusal) {
  constexpr const char* kPath = "/proc/self/fd";
  const RawFile directory(kPath);
  if (directory.get_descriptor() < 0) return refusal.record_error("read", kPath, -directory.get_descriptor());
  visit_numbered_entries(directory.get_descriptor(), [&](int descriptor) {
    if (descriptor == directory.get_descriptor() || refusal) return;
    DescriptorInspector(descriptor, tables, refusal).add_record(inheritance);
  });
  // A watch outlives its descriptor while a duplicate is open.
  for (const EpollWatchRecord& watch : tables.epoll_watches) {
    if (std::ranges::binary_search(tables.descriptors, watch.descriptor, {}, &DescriptorRecord::descriptor)) continue;
    refusal.record("descriptor %d watches the closed descriptor %d", watch.epoll_descriptor, watch.descriptor);
  }
}

}  // namespace libra::image
