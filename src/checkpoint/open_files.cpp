#include "checkpoint/open_files.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cwchar>

#include "checkpoint/dataset_files.h"
#include "checkpoint/dataset_formats.h"
#include "checkpoint/idle_threads.h"
#include "checkpoint/stream_flush.h"
#include "checkpoint/unflushable_buffer.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra {

OpenFiles::OpenFiles(std::string directory, std::vector<FileReference> references, bool& has_lost_data)
    : directory_(std::move(directory)), has_lost_data_(has_lost_data), references_(std::move(references)) {
  find_units();
}

// libgfortran buffers only regular files.
void OpenFiles::find_units() {
  std::map<std::pair<dev_t, ino_t>, std::set<int>> descriptors;
  for (const FileReference& reference : references_) {
    if (reference.is_own_descriptor() && reference.is_regular_file)
      descriptors[{reference.device, reference.inode}].insert(reference.descriptor);
  }
  if (descriptors.empty()) return;
  for (const FortranRuntime& runtime : FortranRuntime::list_runtimes()) {
    for (const auto& [file, file_descriptors] : descriptors) {
      const std::string path = FileReference{.descriptor = *file_descriptors.begin()}.get_link_path();
      for (const auto& [descriptor, number] : runtime.find_units(path, file_descriptors))
        units_.insert({descriptor, {runtime, number}});
    }
  }
}

OpenFileSummary OpenFiles::prepare_save(const FlushResults& python_results) const {
  OpenFileSummary summary{get_uses()};
  const CppBuffers cpp = flush_locked_buffers(python_results);
  const auto standard_stream =
      std::ranges::find_if(cpp.buffers, [](const auto& entry) { return !entry.reference->is_regular_file; });
  const bool can_copy = standard_stream == cpp.buffers.end();
  if (cpp.buffers.empty() || wait_for_idle_threads(can_copy ? Duration() : kIdleThreadTimeout)) {
    flush_cpp_buffers(cpp);
  } else if (!can_copy) {
    throw_busy_cpp_stream(standard_stream->reference->path);
  } else {
    BufferCopies copies = copy_cpp_buffers(cpp.streams, cpp.buffers);
    if (!copies.omitted_paths.empty()) throw_busy_cpp_stream(*copies.omitted_paths.begin());
    summary.pending_files = std::move(copies.files);
  }
  for (const FileReference& reference : references_) {
    if (std::optional<PendingFile> superblock = DatasetFile(reference).create_closed_superblock())
      summary.pending_files.emplace(reference.inode, std::move(*superblock));
  }
  return summary;
}

OpenFiles::CppBuffers OpenFiles::flush_locked_buffers(const FlushResults& python_results) const {
  const std::map<int, CStream> c_streams = flush_c_streams(false);
  std::map<FILE*, const FileReference*> written_streams;
  std::set<FILE*> unbuffered_streams;
  for (const FileReference& reference : references_) {
    if (!reference.is_written() || !reference.is_own_descriptor()) continue;
    flush_unit(reference);
    if (const auto result = python_results.find(reference.descriptor); result != python_results.end()) {
      errno = result->second;
      handle_write_error(reference);
    }
    const auto entry = c_streams.find(reference.descriptor);
    if (entry == c_streams.end()) continue;
    FILE* stream = entry->second.stream;
    written_streams[stream] = &reference;
    if (!entry->second.has_buffer && stream != stdout && stream != stderr) unbuffered_streams.insert(stream);
  }
  CppBuffers cpp{CppStreams(unbuffered_streams)};
  for (const auto& [stream, reference] : written_streams) {
    for (const CppBuffer& buffer : cpp.streams.list_buffers(stream, reference->descriptor)) {
      if (cpp.streams.copy_pending_bytes(buffer) != Bytes()) cpp.buffers.push_back({buffer, reference});
    }
  }
  return cpp;
}

void OpenFiles::flush_cpp_buffers(const CppBuffers& cpp) const {
  for (const auto& [buffer, reference] : cpp.buffers) {
    if (!flush_cpp_buffer(cpp.streams, buffer)) handle_write_error(*reference);
  }
}

void OpenFiles::throw_busy_cpp_stream(const std::string& path) const {
  throw_unflushable_buffer(storage::join_path(directory_, path),
                           "its C++ stream has no lock, and another thread is not idle", "flush the stream");
}

// A stdout that nobody reads is not worth the job.
void OpenFiles::handle_write_error(const FileReference& reference) const {
  if (reference.is_regular_file) storage::throw_file_error("write", storage::join_path(directory_, reference.path));
}

void OpenFiles::prepare_restore(const FlushResults& python_results, bool is_rollback) {
  flush_cpp_buffers(flush_locked_buffers(python_results));
  flush_datasets_for_restore(references_, is_rollback, has_lost_data_);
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
  std::map<int, const FileReference*> own_references;
  for (const FileReference& reference : references_) {
    if (reference.is_own_descriptor()) own_references[reference.descriptor] = &reference;
  }
  std::map<int, CStream> streams;
  if (own_references.empty()) return streams;
  visit_c_streams([&](FILE* stream) {
    const auto entry = own_references.find(::fileno(stream));
    if (entry == own_references.end()) return;
    const auto& [descriptor, reference] = *entry;
    // libstdc++ opens a C stream too, but writes to its descriptor, so that stream never gets a buffer.
    if (!streams[descriptor].has_buffer) streams[descriptor] = {stream, ::__fbufsize(stream) > 0};
    const bool has_output = ::__fpending(stream) > 0;
    if ((!should_discard_input && !has_output) || flush_c_stream(stream)) return;
    has_lost_data_ |= has_output && reference->is_regular_file && std::fwide(stream, 0) > 0;
    handle_write_error(*reference);
  });
  return streams;
}

void OpenFiles::flush_unit(const FileReference& reference) const {
  const Unit* unit = find_unit(reference);
  if (unit && !unit->runtime.flush_unit(unit->number, reference.descriptor)) handle_write_error(reference);
}

const OpenFiles::Unit* OpenFiles::find_unit(const FileReference& reference) const {
  const auto unit = units_.find(reference.descriptor);
  return reference.is_own_descriptor() && unit != units_.end() ? &unit->second : nullptr;
}

}  // namespace libra
