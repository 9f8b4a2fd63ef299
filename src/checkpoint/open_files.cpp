#include "checkpoint/open_files.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>

#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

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

OpenFiles::OpenFiles(std::string directory, ReferenceScope scope)
    : directory_(std::move(directory)), references_(list_file_references(directory_, scope)) {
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

std::optional<std::string> OpenFiles::flush_output() const {
  const std::set<int> buffered_descriptors = flush_c_streams(false);
  std::set<ino_t> flushed_inodes;
  for (const FileReference& reference : references_) {
    if (!reference.is_written()) continue;
    flush_unit(reference);
    if (!reference.is_own_descriptor() || find_unit(reference) || buffered_descriptors.contains(reference.descriptor))
      flushed_inodes.insert(reference.inode);
  }
  const auto unflushed = std::ranges::find_if(references_, [&](const FileReference& reference) {
    return reference.is_written() && !flushed_inodes.contains(reference.inode);
  });
  return unflushed == references_.end() ? std::nullopt : std::optional(unflushed->path);
}

void OpenFiles::prepare_restore() {
  flush_output();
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

// This process comes first in references_, and a child may share an offset with it.
void OpenFiles::finish_restore() const {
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
}

void OpenFiles::move_to_offset(const FileReference& reference, off_t offset) const {
  const std::string path = storage::join_path(directory_, reference.path);
  if (const Unit* unit = find_unit(reference)) return unit->runtime.move_to_end(unit->number, offset);
  if (reference.is_own_descriptor()) {
    if (::lseek(reference.descriptor, offset, SEEK_SET) < 0) storage::throw_file_error("seek in", path);
  } else if (const off_t current_offset = reference.read_offset(); current_offset >= 0 && current_offset != offset) {
    throw_error(ErrorClass::kIo,
                "process {} writes {} at offset {}, but the restored file has {} bytes; open it for appending, or "
                "after the restore",
                reference.process_id, path, current_offset, offset);
  }
}

std::set<int> OpenFiles::flush_c_streams(bool should_discard_input) const {
  std::map<int, std::string> paths;
  for (const FileReference& reference : references_) {
    if (reference.is_own_descriptor()) paths[reference.descriptor] = reference.path;
  }
  std::set<int> buffered_descriptors;
  if (paths.empty()) return buffered_descriptors;
  _IO_list_lock();
  const storage::Outcome failure = storage::capture_failure([&] {
    for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
      const auto path = paths.find(::fileno(stream));
      if (path == paths.end()) continue;
      // libstdc++ opens a C stream too, but writes to its descriptor, so that stream never gets a buffer.
      if (::__fbufsize(stream) > 0) buffered_descriptors.insert(path->first);
      if ((should_discard_input || ::__fpending(stream) > 0) && std::fflush(stream) != 0)
        storage::throw_file_error("write", storage::join_path(directory_, path->second));
    }
  });
  _IO_list_unlock();
  if (failure) throw failure->convert_to_error();
  return buffered_descriptors;
}

void OpenFiles::flush_unit(const FileReference& reference) const {
  const Unit* unit = find_unit(reference);
  if (unit && !unit->runtime.flush_unit(unit->number))
    storage::throw_file_error("write", storage::join_path(directory_, reference.path));
}

const OpenFiles::Unit* OpenFiles::find_unit(const FileReference& reference) const {
  const auto unit = units_.find(reference.descriptor);
  return reference.is_own_descriptor() && unit != units_.end() ? &unit->second : nullptr;
}

}  // namespace libra
