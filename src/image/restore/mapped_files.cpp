#include "image/restore/mapped_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/statvfs.h>

#include <set>

#include "base/error.h"
#include "base/program_digest.h"
#include "image/capture/file_digest.h"
#include "image/program_files.h"
#include "image/restore/image_file.h"

namespace libra::image {
namespace {

bool has_recorded_contents(const FileDescriptor& file, const MappedFileRecord& record) {
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) return false;
  const auto byte_count = static_cast<std::uint64_t>(status.st_size);
  if (record.is_writable != 0) return byte_count >= record.byte_count;
  return byte_count == record.byte_count && compute_file_digest(file.get(), status) == record.digest;
}

// The data that a model maps can be large, and can change from one image to the next.
bool is_program_file(std::string_view path, const MappedFileRecord& record, bool is_executable) {
  if (record.is_writable != 0 || record.byte_count > kMaxHashedFileSize) return false;
  return is_executable || path.starts_with("/usr/") || path.find("/locale/") != std::string_view::npos ||
         path.find(".so.") != std::string_view::npos || path.ends_with(".so") ||
         path.ends_with(format_program_digest(record.digest));
}

void add_program_files(FileDescriptor& file, Extent extent, ProgramFilePaths& paths) {
  const ImageFile image(file, extent);
  const ImageHeader& header = image.get_header();
  std::set<std::size_t> executable_indices;
  for (const MappingRecord& mapping : image.read_table<MappingRecord>(header.mappings)) {
    if (mapping.source == MappingSource::kMappedFile && (mapping.protection & PROT_EXEC) != 0)
      executable_indices.insert(mapping.source_index);
  }
  const auto records = image.read_table<MappedFileRecord>(header.mapped_files);
  for (std::size_t index = 0; index < records.size(); ++index) {
    const char* path = image.get_text(records[index].path);
    if (is_program_file(path, records[index], executable_indices.contains(index)))
      paths.emplace(format_program_digest(records[index].digest), path);
  }
}

}  // namespace

FileDescriptor open_mapped_file(const char* path, const MappedFileRecord& record, const std::string& copy_directory) {
  FileDescriptor file(::open(path, record.is_writable != 0 ? O_RDWR : O_RDONLY | O_NONBLOCK));
  const int error_number = errno;
  if (file && has_recorded_contents(file, record)) return file;
  if (record.is_writable == 0 && !copy_directory.empty()) {
    const std::string copy_path = format_text("{}/{}", copy_directory, format_program_digest(record.digest));
    FileDescriptor copy(::open(copy_path.c_str(), O_RDONLY | O_NONBLOCK));
    if (copy && has_recorded_contents(copy, record)) return copy;
  }
  errno = error_number;
  if (!file) throw_system_error(format_text("open the mapped file {}", path));
  throw_error(ErrorClass::kOther, "the mapped file {} has changed since the image was taken", path);
}

FileDescriptor copy_unless_executable(const FileDescriptor& file) {
  struct statvfs file_system {};
  if (::fstatvfs(file.get(), &file_system) < 0 || (file_system.f_flag & ST_NOEXEC) == 0) return {};
  FileDescriptor copy(check_system_call(::memfd_create("libra-program-file", 0), "memfd_create"));
  for (off_t offset = 0; check_system_call(::sendfile(copy.get(), file.get(), &offset, kMaxHashedFileSize),
                                           "copy a program file into memory") > 0;) {
  }
  return copy;
}

}  // namespace libra::image

libra::ProgramFilePaths libra::list_program_files(FileDescriptor& file, image::Extent extent) {
  ProgramFilePaths paths;
  const image::ProcessTree tree = image::ImageFile(file, extent).read_tree();
  for (const image::TreeMember& member : tree.get_members()) {
    if (!member.has_exited) image::add_program_files(file, member.image, paths);
  }
  return paths;
}
