#include "agent/images/capture_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "agent/resources/memory_headroom.h"
#include "base/memory_mapping.h"
#include "process/process_files.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

// The program may need more memory while the image is stored, and even more until the next one.
constexpr std::uint64_t kSpareMemoryPerCopiedByte = 2;
constexpr std::uint64_t kSpareMemoryPerKeptByte = 3;

std::uint64_t subtract_or_zero(std::uint64_t value, std::uint64_t other) { return value - std::min(value, other); }

std::uint64_t count_allocated_bytes(const FileDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) < 0 ? 0 : status.st_blocks * S_BLKSIZE;
}

}  // namespace

// Network file systems lack O_TMPFILE.
FileDescriptor create_unnamed_file(const std::string& directory) {
  std::string path = directory + "/image-XXXXXX";
  FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (!file || ::unlink(path.c_str()) < 0) storage::throw_file_error("create", path);
  return file;
}

void CaptureFiles::set_directory(std::string directory) {
  const std::lock_guard lock(mutex_);
  directory_ = std::move(directory);
}

std::vector<FileDescriptor> CaptureFiles::open_files(const std::vector<CaptureSource>& sources) {
  std::unique_lock lock(mutex_);
  is_in_use_ = true;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    MemoryFile& memory = memory_files_[index];
    if (!memory.file) memory.file = create_memory_file("libra-image", 0);
    if (sources[index].pid == 0) continue;
    const std::uint64_t released_count =
        subtract_or_zero(read_released_resident_size(sources[index].pid), memory.freed_byte_count);
    memory.reserved_byte_count = std::max(memory.reserved_byte_count, released_count);
  }
  remaining_budget_ = measure_spare_memory() / kSpareMemoryPerCopiedByte;
  std::vector<FileDescriptor> files(sources.size());
  for (auto& [index, memory] : memory_files_) {
    const std::uint64_t missing_count =
        subtract_or_zero(sources.at(index).max_byte_count, count_allocated_bytes(memory.file));
    if (missing_count > remaining_budget_) {
      free_pages(memory);
      continue;
    }
    remaining_budget_ -= missing_count;
    files[index] = FileDescriptor(
        check_system_call(::fcntl(memory.file.get(), F_DUPFD_CLOEXEC, 0), "duplicate the file for an image"));
  }
  const std::string directory = directory_;
  lock.unlock();  // The disk may hang.
  for (FileDescriptor& file : files) {
    if (!file) file = create_unnamed_file(directory);
  }
  return files;
}

std::uint64_t CaptureFiles::get_remaining_budget() const {
  const std::lock_guard lock(mutex_);
  return remaining_budget_;
}

void CaptureFiles::handle_image_stored() {
  const std::lock_guard lock(mutex_);
  is_in_use_ = false;
}

void CaptureFiles::free_memory_if_scarce() {
  const std::lock_guard lock(mutex_);
  std::uint64_t byte_count = 0;
  for (const auto& [index, memory] : memory_files_) byte_count += count_allocated_bytes(memory.file);
  if (is_in_use_ || byte_count == 0) return;
  if (has_memory_headroom() && measure_spare_memory() >= kSpareMemoryPerKeptByte * byte_count) return;
  for (auto& [index, memory] : memory_files_) free_pages(memory);
}

// It leaves the ranks the memory to return to their peaks.
std::uint64_t CaptureFiles::measure_spare_memory() const {
  auto byte_count = static_cast<std::uint64_t>(memory_share_ * static_cast<double>(measure_available_memory()));
  for (const auto& [index, memory] : memory_files_)
    byte_count = subtract_or_zero(byte_count, memory.reserved_byte_count);
  return byte_count;
}

// A rank keeps its file mapped, so closing it would free nothing.
void CaptureFiles::free_pages(MemoryFile& memory) {
  memory.freed_byte_count = std::max(memory.freed_byte_count, count_allocated_bytes(memory.file));
  std::ignore = ::ftruncate(memory.file.get(), 0);
}

}  // namespace libra
