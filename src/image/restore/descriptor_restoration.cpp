#include "image/restore/descriptor_restoration.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "base/error.h"
#include "image/capture/file_digest.h"
#include "image/capture/proc_files.h"
#include "image/renewal.h"
#include "image/restore/shared_files.h"
#include "image/restore/staged_memory.h"

namespace libra::image {
namespace {

constexpr int kCreationFlags = O_CREAT | O_EXCL | O_TRUNC | (O_TMPFILE & ~O_DIRECTORY);

FileDescriptor duplicate_descriptor(int descriptor) {
  return FileDescriptor(check_system_call(::dup(descriptor), "duplicate a descriptor"));
}

// A program can write to a file that it has created without write permission. Another rank may be opening it too.
int open_with_owner_rights(const char* path, int flags) {
  constexpr int kMaxAttemptCount = 100;
  int descriptor = ::open(path, flags);
  struct stat status {};
  for (int count = 0; descriptor < 0 && errno == EACCES && count < kMaxAttemptCount; ++count) {
    if (::stat(path, &status) < 0 || status.st_uid != ::geteuid()) return ::open(path, flags);
    const bool lacks_rights = (status.st_mode & (S_IRUSR | S_IWUSR)) != (S_IRUSR | S_IWUSR);
    if (lacks_rights) ::chmod(path, status.st_mode | S_IRUSR | S_IWUSR);
    descriptor = ::open(path, flags);
    const int error_number = errno;
    if (lacks_rights) ::chmod(path, status.st_mode);
    errno = error_number;
  }
  return descriptor;
}

FileDescriptor open_file(const std::string& path, int flags, std::int64_t position) {
  FileDescriptor file(
      check_system_call(open_with_owner_rights(path.c_str(), flags & ~kCreationFlags), format_text("open {}", path)));
  if (position != 0) ::lseek(file.get(), position, SEEK_SET);
  return file;
}

FileDescriptor reopen_descriptor(int descriptor, const DescriptorRecord& record) {
  const int flags = record.flags & ~(O_DIRECTORY | O_NOFOLLOW);
  return open_file(format_text("/proc/self/fd/{}", descriptor), flags, record.position);
}

FileDescriptor create_socket(int type) {
  std::array<int, 2> ends{-1, -1};
  check_system_call(
      type == SOCK_DGRAM ? ends[0] = ::socket(AF_UNIX, type, 0) : ::socketpair(AF_UNIX, type, 0, ends.data()),
      "create a socket");
  if (ends[1] >= 0) ::close(ends[1]);
  mark_library_socket(ends[0]);
  return FileDescriptor(ends[0]);
}

void acquire_lock(const FileLockRecord& lock) {
  struct flock range {
    .l_type = static_cast<short>(lock.is_exclusive != 0 ? F_WRLCK : F_RDLCK), .l_whence = SEEK_SET,
    .l_start = static_cast<off_t>(lock.range.offset), .l_len = static_cast<off_t>(lock.range.byte_count)
  };
  const int result =
      lock.kind == LockKind::kWholeFile
          ? ::flock(lock.descriptor, LOCK_NB | (lock.is_exclusive != 0 ? LOCK_EX : LOCK_SH))
          : ::fcntl(lock.descriptor, lock.kind == LockKind::kProcessRange ? F_SETLK : F_OFD_SETLK, &range);
  if (result == 0) return;
  const int error_number = errno;
  const std::string path = std::filesystem::read_symlink(format_text("/proc/self/fd/{}", lock.descriptor));
  errno = error_number;
  throw_system_error(format_text("lock {}", path));
}

FileDescriptor open_existing_file(const ImageFile& image, const DescriptorRecord& record) {
  const char* path = image.get_text(record.path);
  FileDescriptor file = open_file(path, record.flags, record.position);
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), format_text("inspect {}", path));
  if (record.digest != 0 && compute_file_digest(file.get(), status) != record.digest) {
    throw_error(ErrorClass::kOther, "{}, which a wrapper is reading, has changed since the image was taken", path);
  }
  if (status.st_size >= record.value) return file;
  throw_error(ErrorClass::kOther, "{} has {} bytes, but had at least {} when the image was taken", path, status.st_size,
              record.value);
}

FileDescriptor create_deleted_file(const ImageFile& image, const DescriptorRecord& record) {
  const std::filesystem::path path = image.get_text(record.path);
  const bool is_memory_file = path.native().starts_with("/memfd:");
  FileDescriptor file(is_memory_file ? -1 : ::open(path.parent_path().c_str(), O_TMPFILE | O_RDWR, S_IRUSR | S_IWUSR));
  if (!file) file.reset(check_system_call(::memfd_create("libra-deleted-file", 0), "memfd_create"));
  Bytes buffer(std::min<std::size_t>(kMiB, record.contents.byte_count));
  for (std::uint64_t offset = 0; offset < record.contents.byte_count;) {
    const auto chunk = std::span(buffer).first(std::min(buffer.size(), record.contents.byte_count - offset));
    image.read_bytes(record.contents.offset + offset, chunk);
    offset +=
        check_system_call(::write(file.get(), chunk.data(), chunk.size()), format_text("restore {}", path.native()));
  }
  return file;
}

// The process may have used every descriptor up to the hard limit, so nothing is kept open longer than necessary.
class DescriptorRestorer {
 public:
  DescriptorRestorer(ImageFile& image, std::size_t member_index, std::span<InheritedFile> inherited_files)
      : image_(image),
        inherited_files_(inherited_files),
        records_(image.read_table<DescriptorRecord>(image.get_header().descriptors)) {
    for (DescriptorRecord& record : records_) {
      const std::string name = get_shared_name(image, member_index, record);
      if (std::ranges::count(inherited_files, name, &InheritedFile::name) != 0 ||
          (record.kind == DescriptorKind::kInherited && !name.starts_with(kOptionalFilePrefix))) {
        sources_[record.descriptor] =
            &inherited_files[&find_inherited_file(inherited_files, name) - inherited_files.data()];
      } else if (record.kind == DescriptorKind::kInherited) {
        record.kind = DescriptorKind::kUnusable;
      }
    }
  }

  void restore_all() {
    const auto locks = image_.read_table<FileLockRecord>(image_.get_header().file_locks);
    close_unused_descriptors();
    for (const DescriptorRecord& record : records_) restore_descriptor(record);
    std::ranges::for_each(locks, acquire_lock);  // Closing a file would release them.
  }

 private:
  void close_unused_descriptors() {
    std::set<int> used_descriptors{image_.get_file().get()};
    for (const auto& [descriptor, source] : sources_) used_descriptors.insert(source->descriptor);
    for (InheritedFile& file : inherited_files_) {
      if (file.name == kTreeSocketName) used_descriptors.insert(file.descriptor);
      if (!used_descriptors.contains(file.descriptor)) file.descriptor = -1;
    }
    const RawFile directory("/proc/self/fd");
    used_descriptors.insert(directory.get_descriptor());
    visit_numbered_entries(directory.get_descriptor(), [&](int descriptor) {
      if (!used_descriptors.contains(descriptor)) ::close(descriptor);
    });
  }

  void restore_descriptor(const DescriptorRecord& record) {
    const int number = record.descriptor;
    vacate_descriptor(number);
    FileDescriptor file = create_file(record);
    if (file.get() == number) {
      file.release();
    } else {
      check_system_call(::dup2(file.get(), number), format_text("open descriptor {}", number));
    }
    ::fcntl(number, F_SETFD, (record.flags & O_CLOEXEC) != 0 ? FD_CLOEXEC : 0);
    if (record.kind != DescriptorKind::kInherited) ::fcntl(number, F_SETFL, record.flags);
    if (!sources_.contains(number)) return;
    InheritedFile& source = *sources_.at(number);
    if (placed_names_.insert(source.name).second) ::close(std::exchange(source.descriptor, number));
  }

  void vacate_descriptor(int number) {
    if (image_.get_file().get() == number) image_.get_file() = duplicate_descriptor(number);
    for (InheritedFile& file : inherited_files_) {
      if (file.descriptor == number) ::close(std::exchange(file.descriptor, duplicate_descriptor(number).release()));
    }
  }

  FileDescriptor create_file(const DescriptorRecord& record) const {
    if (sources_.contains(record.descriptor)) return duplicate_descriptor(sources_.at(record.descriptor)->descriptor);
    switch (record.kind) {
      case DescriptorKind::kDuplicate:
        return duplicate_descriptor(static_cast<int>(record.value));
      case DescriptorKind::kPath:
      case DescriptorKind::kDeletedFile:
        return open_recorded_file(image_, record, static_cast<int>(record.value));
      case DescriptorKind::kEventCounter: {
        FileDescriptor counter(check_system_call(::eventfd(0, static_cast<int>(record.position)), "eventfd"));
        ::eventfd_write(counter.get(), record.value);
        return counter;
      }
      case DescriptorKind::kUnusable:
        return open_file("/dev/null", O_PATH, 0);
      case DescriptorKind::kEpoll:
        return FileDescriptor(check_system_call(::epoll_create1(0), "epoll_create1"));
      case DescriptorKind::kLibrarySocket:
        return create_socket(static_cast<int>(record.value));
      case DescriptorKind::kInherited:
      case DescriptorKind::kPipe:
        break;
    }
    throw_malformed_image("descriptor kind");
  }

  ImageFile& image_;
  std::span<InheritedFile> inherited_files_;
  std::vector<DescriptorRecord> records_;
  std::map<int, InheritedFile*> sources_;  // by descriptor
  std::set<std::string> placed_names_;     // of the inherited files that have one of the image's numbers
};

}  // namespace

FileDescriptor open_recorded_file(const ImageFile& image, const DescriptorRecord& record, int original) {
  if (record.kind == DescriptorKind::kPath) return open_existing_file(image, record);
  if (record.kind != DescriptorKind::kDeletedFile) throw_malformed_image("shared descriptor");
  return reopen_descriptor(original >= 0 ? original : create_deleted_file(image, record).get(), record);
}

void restore_descriptors(ImageFile& image, std::size_t member_index, std::span<InheritedFile> inherited_files) {
  DescriptorRestorer(image, member_index, inherited_files).restore_all();
}

}  // namespace libra::image
