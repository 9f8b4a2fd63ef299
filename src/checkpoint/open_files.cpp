#include "checkpoint/open_files.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cwchar>

#include "checkpoint/buffer_copies.h"
#include "checkpoint/dataset_files.h"
#include "checkpoint/dataset_formats.h"
#include "checkpoint/stream_flush.h"
#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"
#include "transport/library_thread.h"

// glibc's list of streams. fflush(nullptr) would wait for every stream, such as a stdin that another thread reads.
// NOLINTBEGIN(bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {
void _IO_list_lock();
void _IO_list_unlock();
FILE* _IO_iter_begin();
FILE* _IO_iter_next(FILE* stream);
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier)

namespace libra {
namespace {

bool is_disk_full(const std::string& path) {
  struct statvfs status {};
  return ::statvfs(path.c_str(), &status) == 0 && status.f_blocks > 0 &&
         (::geteuid() == 0 ? status.f_bfree : status.f_bavail) == 0;
}

}  // namespace

OpenFiles::OpenFiles(std::string directory, ReferenceScope scope, bool& has_lost_data)
    : directory_(std::move(directory)),
      has_lost_data_(has_lost_data),
      references_(list_file_references(directory_, scope)) {
  find_units();
}

void OpenFiles::find_units() {
  std::map<ino_t, std::set<int>> descriptors;
  std::map<ino_t, std::string> link_paths;
  for (const FileReference& reference : references_) {
    if (!reference.is_own_descriptor()) continue;
    descriptors[reference.inode].insert(reference.descriptor);
    link_paths[reference.inode] = reference.get_link_path();
  }
  if (descriptors.empty()) return;
  for (const FortranRuntime& runtime : FortranRuntime::list_runtimes()) {
    for (const auto& [inode, path] : link_paths) {
      for (const auto& [descriptor, number] : runtime.find_units(path, descriptors[inode]))
        units_.insert({descriptor, {runtime, number}});
    }
  }
}

OpenFileSummary OpenFiles::prepare_save(const FlushResults& python_results) const {
  // The flush of such a file would fail, and damage it.
  for (const FileReference& reference : references_) {
    if (!DatasetFile(reference).has_known_format() || !is_disk_full(directory_)) continue;
    errno = ENOSPC;
    throw_write_error(reference.path);
  }
  OpenFileSummary summary = flush_output(python_results, has_several_program_threads());
  for (const FileReference& reference : references_) {
    if (std::optional<PendingFile> superblock = DatasetFile(reference).create_closed_superblock())
      summary.pending_files.emplace(reference.inode, std::move(*superblock));
  }
  return summary;
}

OpenFileSummary OpenFiles::flush_output(const FlushResults& python_results, bool should_copy_cpp_buffers) const {
  const std::map<int, CStream> c_streams = flush_c_streams(false);
  std::set<ino_t> flushed_inodes;
  for (const FileReference& reference : references_) {
    if (!reference.is_written()) continue;
    flush_unit(reference);
    if (!reference.is_own_descriptor() || find_unit(reference)) {
      flushed_inodes.insert(reference.inode);
    } else if (const auto result = python_results.find(reference.descriptor); result != python_results.end()) {
      errno = result->second;
      if (errno != 0) throw_write_error(reference.path);
      flushed_inodes.insert(reference.inode);
    } else if (const auto entry = c_streams.find(reference.descriptor); entry != c_streams.end()) {
      // HDF5 may write through a C stream.
      if (entry->second.has_buffer && !DatasetFile(reference).is_hdf5()) flushed_inodes.insert(reference.inode);
    }
  }
  OpenFileSummary summary{get_uses()};
  flushed_inodes.merge(flush_cpp_streams(c_streams, should_copy_cpp_buffers ? &summary : nullptr));
  const auto is_unflushed = [&](const FileReference& reference) {
    return reference.is_written() && !flushed_inodes.contains(reference.inode);
  };
  std::set<ino_t> other_inodes;
  for (const FileReference& reference : references_) {
    if (is_unflushed(reference)) other_inodes.insert(reference.inode);
  }
  flushed_inodes.merge(flush_datasets(other_inodes, has_several_program_threads()));
  if (const auto unflushed = std::ranges::find_if(references_, is_unflushed); unflushed != references_.end())
    summary.unflushed_path = unflushed->path;
  return summary;
}

std::set<ino_t> OpenFiles::flush_cpp_streams(const std::map<int, CStream>& c_streams, OpenFileSummary* summary) const {
  std::map<FILE*, const FileReference*> written_streams;
  std::map<FILE*, ino_t> unbuffered_streams;
  for (const FileReference& reference : references_) {
    const auto entry = c_streams.find(reference.descriptor);
    if (!reference.is_written() || !reference.is_own_descriptor() || entry == c_streams.end()) continue;
    written_streams[entry->second.stream] = &reference;
    if (!entry->second.has_buffer) unbuffered_streams[entry->second.stream] = reference.inode;
  }
  const CppStreams cpp_streams(unbuffered_streams);
  std::vector<BufferedReference> buffers;
  for (const auto& [stream, reference] : written_streams) {
    for (const CppBuffer& buffer : cpp_streams.list_buffers(stream, reference->descriptor))
      buffers.push_back({buffer, reference});
  }
  std::set<ino_t> inodes;
  for (const auto& [buffer, reference] : buffers) {
    if (summary == nullptr && !flush_cpp_buffer(cpp_streams, buffer)) throw_write_error(reference->path);
    inodes.insert(reference->inode);
  }
  if (summary == nullptr) return inodes;
  BufferCopies copies = copy_cpp_buffers(cpp_streams, std::move(buffers));
  summary->pending_files = std::move(copies.files);
  summary->omitted_paths = std::move(copies.omitted_paths);
  return inodes;
}

// Neither HDF5 nor NetCDF recovers from a failed write.
std::set<ino_t> OpenFiles::flush_datasets(const std::set<ino_t>& inodes, bool may_be_in_use) const {
  try {
    return flush_dataset_files(directory_, inodes, may_be_in_use);
  } catch (...) {
    has_lost_data_ = true;
    throw;
  }
}

void OpenFiles::throw_write_error(const std::string& path) const {
  storage::throw_file_error("write", storage::join_path(directory_, path));
}

void OpenFiles::prepare_restore(const FlushResults& python_results, bool is_rollback) {
  flush_output(python_results, false);
  // Only a flush shows whether a library holds records from after the checkpoint, so no thread may use it now.
  std::set<ino_t> dataset_inodes;
  for (const FileReference& reference : references_) {
    if (is_rollback && DatasetFile(reference).has_known_format()) dataset_inodes.insert(reference.inode);
  }
  flush_datasets(dataset_inodes, false);
  flush_c_streams(true);
  for (std::size_t index = 0; index < references_.size(); ++index) {
    const FileReference& reference = references_[index];
    if (reference.descriptor == FileReference::kMapping) continue;
    const Unit* unit = find_unit(reference);
    const off_t offset = unit ? unit->runtime.get_offset(unit->number) : reference.read_offset();
    flush_unit(reference);
    if (!reference.is_written() || (reference.open_flags & O_APPEND) != 0) continue;
    positions_[index] = {offset, offset == reference.read_file_size()};
  }
}

OpenFiles::DatasetChecksums OpenFiles::compute_dataset_checksums() const {
  DatasetChecksums checksums;
  checksums.reserve(references_.size());
  for (const FileReference& reference : references_)
    checksums.push_back(find_unit(reference) ? std::nullopt : DatasetFile(reference).compute_content_checksum());
  return checksums;
}

// This process comes first in references_, and a child may share an offset with it.
void OpenFiles::finish_restore(const DatasetChecksums& previous_checksums) const {
  for (const FileReference& reference : references_) {
    const Unit* unit = find_unit(reference);
    const off_t size = unit ? reference.read_file_size() : -1;
    if (size >= 0) unit->runtime.set_file_size(unit->number, reference.descriptor, size);
  }
  for (const auto& [index, position] : positions_) {
    const FileReference& reference = references_[index];
    const off_t size = reference.read_file_size();
    if (size >= 0 && position.offset != size && (position.is_at_end || position.offset > size))
      move_to_offset(reference, size);
  }
  const DatasetChecksums checksums = compute_dataset_checksums();
  for (std::size_t index = 0; index < references_.size(); ++index) {
    if (checksums[index] == previous_checksums[index]) continue;
    throw_error(ErrorClass::kIo,
                "the restore has changed {}, which HDF5 or NetCDF has open for writing and would corrupt; close it "
                "before the restore, or open it afterwards",
                storage::join_path(directory_, references_[index].path));
  }
}

void OpenFiles::move_to_offset(const FileReference& reference, off_t offset) const {
  const std::string path = storage::join_path(directory_, reference.path);
  if (const Unit* unit = find_unit(reference)) {
    // The statements that move a unit change the restored modification time.
    struct stat status {};
    if (::fstat(reference.descriptor, &status) != 0) storage::throw_file_error("stat", path);
    unit->runtime.move_to_end(unit->number, offset);
    const std::array times{status.st_atim, status.st_mtim};
    ::futimens(reference.descriptor, times.data());
  } else if (reference.is_own_descriptor()) {
    if (::lseek(reference.descriptor, offset, SEEK_SET) < 0) storage::throw_file_error("seek in", path);
  } else if (const off_t current_offset = reference.read_offset(); current_offset >= 0 && current_offset != offset) {
    throw_error(ErrorClass::kIo,
                "process {} writes {} at offset {}, but the restored file has {} bytes; open it for appending, or "
                "after the restore",
                reference.process_id, path, current_offset, offset);
  }
}

std::map<int, OpenFiles::CStream> OpenFiles::flush_c_streams(bool should_discard_input) const {
  std::map<int, std::string> paths;
  for (const FileReference& reference : references_) {
    if (reference.is_own_descriptor()) paths[reference.descriptor] = reference.path;
  }
  std::map<int, CStream> streams;
  if (paths.empty()) return streams;
  _IO_list_lock();
  const storage::Outcome failure = storage::capture_failure([&] {
    for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
      const auto path = paths.find(::fileno(stream));
      if (path == paths.end()) continue;
      // libstdc++ opens a C stream too, but writes to its descriptor, so that stream never gets a buffer.
      if (!streams[path->first].has_buffer) streams[path->first] = {stream, ::__fbufsize(stream) > 0};
      const bool has_output = ::__fpending(stream) > 0;
      if ((!should_discard_input && !has_output) || flush_c_stream(stream)) continue;
      has_lost_data_ |= has_output && std::fwide(stream, 0) > 0;
      throw_write_error(path->second);
    }
  });
  _IO_list_unlock();
  if (failure) throw failure->convert_to_error();
  return streams;
}

void OpenFiles::flush_unit(const FileReference& reference) const {
  const Unit* unit = find_unit(reference);
  if (unit && !unit->runtime.flush_unit(unit->number, reference.descriptor)) throw_write_error(reference.path);
}

const OpenFiles::Unit* OpenFiles::find_unit(const FileReference& reference) const {
  const auto unit = units_.find(reference.descriptor);
  return reference.is_own_descriptor() && unit != units_.end() ? &unit->second : nullptr;
}

}  // namespace libra
