#include "checkpoint/buffer_copies.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "checkpoint/write_free_interval.h"

namespace libra {
namespace {

// Appended buffers follow each other.
off_t get_append_offset(const PendingFile& file) {
  std::uint64_t offset = file.file_size;
  for (const PendingWrite& write : file.writes) offset = std::max(offset, write.offset + write.bytes.size());
  return static_cast<off_t>(offset);
}

// The bytes come first: a stream that holds any cannot seek or be closed without a write.
bool copy_buffer(const CppStreams& streams, const BufferedReference& buffered, PendingFiles& files) {
  const FileReference& reference = *buffered.reference;
  std::optional<Bytes> bytes = streams.copy_pending_bytes(buffered.buffer);
  if (!bytes || bytes->empty()) return bytes.has_value();
  const off_t position = reference.read_offset();
  struct stat status {};
  if (position < 0 || ::stat(reference.get_link_path().c_str(), &status) < 0 || status.st_ino != reference.inode)
    return false;
  PendingFile& file = files[reference.inode];
  file.file_size = status.st_size;
  file.modification_time = storage::FileTime::from_timespec(status.st_mtim);
  const off_t offset = (reference.open_flags & O_APPEND) != 0 ? get_append_offset(file) : position;
  file.writes.push_back({static_cast<std::uint64_t>(offset), std::move(*bytes)});
  return true;
}

std::optional<BufferCopies> try_copy_buffers(const CppStreams& streams, const std::vector<BufferedReference>& buffers) {
  std::set<int> descriptors;
  for (const BufferedReference& entry : buffers) descriptors.insert(entry.buffer.descriptor);
  BufferCopies copies;
  const auto read_buffers = [&] {
    copies = {};
    for (const BufferedReference& entry : buffers) {
      if (!copy_buffer(streams, entry, copies.files)) copies.omitted_paths.insert(entry.reference->path);
    }
  };
  if (buffers.empty() || run_in_write_free_interval(descriptors, read_buffers)) return copies;
  return std::nullopt;
}

}  // namespace

BufferCopies copy_cpp_buffers(const CppStreams& streams, const std::vector<BufferedReference>& buffers) {
  if (std::optional<BufferCopies> copies = try_copy_buffers(streams, buffers)) return std::move(*copies);
  // A file that another thread writes must not cost the others their buffers.
  std::map<ino_t, std::vector<BufferedReference>> buffers_by_inode;
  for (const BufferedReference& entry : buffers) buffers_by_inode[entry.reference->inode].push_back(entry);
  BufferCopies copies;
  for (const auto& [inode, file_buffers] : buffers_by_inode) {
    std::optional<BufferCopies> part =
        buffers_by_inode.size() > 1 ? try_copy_buffers(streams, file_buffers) : std::nullopt;
    if (!part) part = BufferCopies{.omitted_paths = {file_buffers.front().reference->path}};
    copies.files.merge(part->files);
    copies.omitted_paths.merge(part->omitted_paths);
  }
  return copies;
}

}  // namespace libra
