#include "agent/images/capture_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <memory>

#include "agent/resources/memory_headroom.h"
#include "base/memory_mapping.h"
#include "process/process_files.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

// The program may need more memory while the image is stored, and even more until the next one.
constexpr std::uint64_t kSpareMemoryPerCopiedByte = 2;
constexpr std::uint64_t kSpareMemoryPerKeptByte = 3;
// A smaller rank allocates its own file about as fast as the ranks are frozen.
constexpr std::uint64_t kMinPreallocatedSize = 8 * kMiB;
constexpr std::uint64_t kImageMargin = kMiB;  // for the tables
constexpr std::uint64_t kHugePageSize = 2 * kMiB;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1

std::uint64_t subtract_or_zero(std::uint64_t value, std::uint64_t other) { return value - std::min(value, other); }

std::uint64_t count_allocated_bytes(const FileDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) < 0 ? 0 : status.st_blocks * S_BLKSIZE;
}

// The range is a multiple of kHugePageSize. The advice needs an aligned mapping, and one page in each huge page.
bool allocate_huge_pages(const FileDescriptor& file, off_t offset, std::size_t byte_count) {
  for (std::size_t end = kHugePageSize; end <= byte_count; end += kHugePageSize) {
    if (::fallocate(file.get(), 0, offset + static_cast<off_t>(end) - 1, 1) < 0) return false;
  }
  std::size_t area_size = byte_count + kHugePageSize;
  void* const area = ::mmap(nullptr, area_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (area == MAP_FAILED) return false;
  void* start = area;
  std::align(kHugePageSize, byte_count, start, area_size);
  const bool has_succeeded =
      ::mmap(start, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), offset) != MAP_FAILED &&
      ::madvise(start, byte_count, kCollapseAdvice) == 0;
  ::munmap(area, byte_count + kHugePageSize);
  return has_succeeded;
}

// fallocate alone would leave the first access to each page, and so most of the cost, to the rank. The thread blocks
// SIGXFSZ.
bool allocate_pages(const FileDescriptor& file, std::uint64_t offset, std::size_t byte_count) {
  if (allocate_huge_pages(file, static_cast<off_t>(offset), byte_count)) return true;
  const Bytes zeros(256 * kKiB);
  for (std::uint64_t position = offset; position < offset + byte_count; position += zeros.size()) {
    if (::pwrite(file.get(), zeros.data(), zeros.size(), static_cast<off_t>(position)) != std::ssize(zeros))
      return false;
  }
  return true;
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
  for (std::size_t index = 0; index < sources.size(); ++index)
    update_memory_file(index, sources[index].pid).is_known_to_rank = true;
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
  const std::uint64_t byte_count = count_all_allocated_bytes();
  if (is_in_use_ || byte_count == 0) return;
  if (has_memory_headroom() && measure_spare_memory() >= kSpareMemoryPerKeptByte * byte_count) return;
  for (auto& [index, memory] : memory_files_) free_pages(memory);
}

void CaptureFiles::free_memory() {
  const std::lock_guard lock(mutex_);
  if (is_in_use_) return;
  for (auto& [index, memory] : memory_files_) free_pages(memory);
}

void CaptureFiles::close_files() {
  const std::lock_guard lock(mutex_);
  memory_files_.clear();
}

// The margin of one more copy keeps free_memory_if_scarce() from undoing the allocation.
bool CaptureFiles::plan_allocation(const std::vector<CaptureSource>& sources) {
  const std::lock_guard lock(mutex_);
  for (auto& [index, memory] : memory_files_) memory.planned_byte_count = 0;
  std::map<std::size_t, std::uint64_t> sizes;  // by the index of the source
  std::uint64_t missing_count = 0;
  for (std::size_t index = 0; index < sources.size() && !is_in_use_; ++index) {
    const std::uint64_t size = sources[index].pid == 0 ? 0 : read_anonymous_resident_size(sources[index].pid);
    if (size < kMinPreallocatedSize) continue;
    sizes[index] = round_up(size + kImageMargin, kHugePageSize);
    missing_count +=
        subtract_or_zero(sizes[index], count_allocated_bytes(update_memory_file(index, sources[index].pid).file));
  }
  if (missing_count == 0 || measure_spare_memory() < missing_count + (kSpareMemoryPerKeptByte + 1) *
                                                                         (count_all_allocated_bytes() + missing_count))
    return false;
  for (const auto& [index, size] : sizes) memory_files_[index].planned_byte_count = size;
  return true;
}

bool CaptureFiles::allocate_next_chunk() {
  const std::lock_guard lock(mutex_);
  for (auto& [index, memory] : memory_files_) {
    const std::uint64_t offset = count_allocated_bytes(memory.file) / kHugePageSize * kHugePageSize;
    if (offset >= memory.planned_byte_count) continue;
    return !is_in_use_ && has_memory_headroom() &&
           allocate_pages(memory.file, offset,
                          std::min(kOptionalAllocationChunkSize, memory.planned_byte_count - offset));
  }
  return false;
}

CaptureFiles::MemoryFile& CaptureFiles::update_memory_file(std::size_t index, pid_t pid) {
  MemoryFile& memory = memory_files_[index];
  if (!memory.file) memory.file = create_memory_file("libra-image", 0);
  if (pid == 0) return memory;
  const std::uint64_t released_count = subtract_or_zero(read_released_resident_size(pid), memory.freed_byte_count);
  memory.reserved_byte_count = std::max(memory.reserved_byte_count, released_count);
  return memory;
}

std::uint64_t CaptureFiles::count_all_allocated_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [index, memory] : memory_files_) byte_count += count_allocated_bytes(memory.file);
  return byte_count;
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
  memory.planned_byte_count = 0;
  if (memory.is_known_to_rank)
    memory.freed_byte_count = std::max(memory.freed_byte_count, count_allocated_bytes(memory.file));
  std::ignore = ::ftruncate(memory.file.get(), 0);
}

}  // namespace libra
