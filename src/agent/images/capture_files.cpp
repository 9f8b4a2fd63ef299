#include "agent/images/capture_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "agent/resources/memory_headroom.h"
#include "base/memory_mapping.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

// The program may need more memory while the image is stored.
constexpr double kMaxShareOfAvailableMemory = 0.5;
constexpr Duration kHeadroomCheckInterval = std::chrono::milliseconds(500);

std::uint64_t count_missing_bytes(const FileDescriptor& file, std::uint64_t byte_count) {
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) return byte_count;
  return byte_count - std::min<std::uint64_t>(byte_count, status.st_blocks * S_BLKSIZE);
}

// A rank keeps its file mapped, so closing it would free nothing.
void free_pages(const FileDescriptor& file) { std::ignore = ::ftruncate(file.get(), 0); }

// Network file systems lack O_TMPFILE.
FileDescriptor create_unnamed_file(const std::string& directory) {
  std::string path = directory + "/image-XXXXXX";
  FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file || ::unlink(path.c_str()) < 0) storage::throw_file_error("create", path);
  return file;
}

}  // namespace

std::vector<FileDescriptor> CaptureFiles::open_files(const std::vector<std::uint64_t>& byte_counts,
                                                     const std::string& directory) {
  headroom_timer_.reset();
  auto budget = static_cast<std::uint64_t>(kMaxShareOfAvailableMemory * memory_share_ *
                                           static_cast<double>(measure_available_memory()));
  std::vector<FileDescriptor> files;
  for (int local_index = 0; local_index < std::ssize(byte_counts); ++local_index) {
    FileDescriptor& file = memory_files_[local_index];
    if (!file) file = create_memory_file("libra-image", 0);
    if (const std::uint64_t missing_count = count_missing_bytes(file, byte_counts[local_index]);
        missing_count <= budget) {
      budget -= missing_count;
      files.emplace_back(check_system_call(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "duplicate the file for an image"));
    } else {
      free_pages(file);
      files.push_back(create_unnamed_file(directory));
    }
  }
  return files;
}

void CaptureFiles::handle_image_stored() {
  free_memory_if_scarce();
  headroom_timer_.emplace(loop_, kHeadroomCheckInterval, [this](Duration) { free_memory_if_scarce(); });
}

void CaptureFiles::free_memory_if_scarce() const {
  if (has_memory_headroom()) return;
  for (const auto& [local_index, file] : memory_files_) free_pages(file);
}

}  // namespace libra
