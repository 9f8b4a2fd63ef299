#include "launcher/fallback_log.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/output_descriptors.h"
#include "launcher/file_access.h"
#include "launcher/host_list.h"
#include "process/descriptors.h"

namespace libra {
namespace {

constexpr std::string_view kSuffix = ".log";

// A predictable name in a directory that all users can write could be a link to another file.
int open_unique_file(std::string& path_template) {
  std::string path = path_template;
  const int descriptor = ::mkostemps(path.data(), kSuffix.size(), O_APPEND | O_CLOEXEC);
  if (descriptor >= 0) path_template = std::move(path);
  return descriptor;
}

// Another user who can write the directory may have created the name, to read the output or to redirect it.
int open_own_file(const std::string& path) {
  constexpr int kFlags = O_RDWR | O_APPEND | O_CLOEXEC;
  if (const int descriptor = ::open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0600); descriptor >= 0 || errno != EEXIST)
    return descriptor;
  const FileDescriptor entry(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (!entry || ::fstat(entry.get(), &status) < 0) return -1;
  if (status.st_uid != ::geteuid() || status.st_nlink != 1) {
    errno = EPERM;
    return -1;
  }
  if (S_ISLNK(status.st_mode)) return ::open(path.c_str(), kFlags | O_CREAT, 0600);
  return ::open(format_text("/proc/self/fd/{}", entry.get()).c_str(), kFlags);
}

}  // namespace

FallbackLog::FallbackLog(const JobDescription& job, int slot, std::function<void(const std::string&)> on_loss)
    : on_loss_(std::move(on_loss)) {
  if (!job.checkpoint_directory.empty())
    files_.push_back({format_text("{}/output{}", job.get_node_directory(slot), kSuffix)});
  files_.push_back({format_text("libra-node-{}{}", slot, kSuffix)});
  files_.push_back({format_text("{}/libra-node-{}-XXXXXX{}", get_temporary_directory(), slot, kSuffix), true});
}

std::optional<FallbackLog::Extent> FallbackLog::append_bytes(std::string_view bytes) {
  std::string failure_causes;
  const std::optional<Extent> extent = append_to_any_file(bytes, failure_causes);
  if (!extent) report_loss(failure_causes);
  return extent;
}

void FallbackLog::append_message(const std::string& text) {
  std::string failure_causes;
  for (const std::string& line : split_text(text, "\n")) append_to_any_file("mpiexec: " + line + '\n', failure_causes);
}

void FallbackLog::sync_files() {
  for (const File& file : files_) {
    if (file.descriptor && !sync_descriptor(file.descriptor.get()))
      report_loss(format_text("cannot write {}: {}", file.path, std::strerror(errno)));
  }
}

std::optional<std::string> FallbackLog::read_extent(const Extent& extent) {
  const File& file = files_[extent.file_index];
  try {
    return read_exact_range(file.descriptor.get(), extent.offset, extent.size, file.path);
  } catch (const Error& error) {
    report_loss(error.what());
    return std::nullopt;
  }
}

std::optional<FallbackLog::Extent> FallbackLog::append_to_any_file(std::string_view bytes,
                                                                   std::string& failure_causes) {
  for (std::size_t count = 0; count < files_.size(); ++count) {
    try {
      return append_to_current_file(bytes);
    } catch (const Error& error) {
      failure_causes += format_text("{}{}", failure_causes.empty() ? "" : "; ", error.what());
      file_index_ = (file_index_ + 1) % files_.size();
    }
  }
  return std::nullopt;
}

FallbackLog::Extent FallbackLog::append_to_current_file(std::string_view bytes) {
  File& file = files_[file_index_];
  const std::string operation = "cannot write " + file.path;
  if (!file.descriptor) {
    file.descriptor.reset(
        check_system_call(file.is_name_template ? open_unique_file(file.path) : open_own_file(file.path), operation));
  }
  const int descriptor = file.descriptor.get();
  if (!write_blocking(descriptor, bytes) || !confirm_writes(descriptor)) throw_system_error(operation);
  return {file_index_, ::lseek(descriptor, 0, SEEK_CUR) - bytes.size(), bytes.size()};
}

void FallbackLog::report_loss(const std::string& cause) {
  if (!std::exchange(has_lost_bytes_, true)) on_loss_(cause);
}

}  // namespace libra
