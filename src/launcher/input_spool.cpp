#include "launcher/input_spool.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include "base/bytes.h"
#include "base/error.h"
#include "base/output_descriptors.h"
#include "launcher/file_access.h"
#include "process/descriptors.h"

namespace libra {
namespace {

constexpr std::size_t kMaxMemorySize = 64 * kMiB;

}  // namespace

void InputSpool::append_bytes(std::string_view bytes) {
  if (file_ || memory_.size() + bytes.size() > kMaxMemorySize) return append_to_file(bytes);
  memory_ += bytes;
}

std::string InputSpool::read_bytes(std::uint64_t offset, std::size_t max_size) const {
  if (offset < memory_.size()) return memory_.substr(offset, max_size);
  const std::uint64_t file_offset = offset - memory_.size();
  return read_exact_range(file_.get(), file_offset, std::min<std::uint64_t>(max_size, file_size_ - file_offset),
                          "the copy of stdin");
}

void InputSpool::append_to_file(std::string_view bytes) {
  const std::string operation = "cannot keep a copy of stdin in TMPDIR=" + get_temporary_directory();
  if (!file_) {
    std::string path = get_temporary_directory() + "/libra-stdin-XXXXXX";
    file_.reset(check_system_call(::mkostemp(path.data(), O_CLOEXEC), operation));
    ::unlink(path.c_str());
  }
  if (struct statvfs disk{}; ::fstatvfs(file_.get(), &disk) == 0 && file_size_ > disk.f_bavail * disk.f_frsize) {
    throw_error(ErrorClass::kNoSpace, "{}: it has taken half of the free space", operation);
  }
  if (!write_blocking(file_.get(), bytes) || !confirm_writes(file_.get())) throw_system_error(operation);
  file_size_ += bytes.size();
}

}  // namespace libra
