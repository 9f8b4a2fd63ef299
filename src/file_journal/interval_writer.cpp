#include "file_journal/interval_writer.h"

#include <fcntl.h>

#include "base/codec.h"

namespace libra::file_journal {
namespace {

void append_record(const File& log, RecordHeader header, const std::string& path, ByteView data = {}) {
  header.path_size = path.size();
  header.data_size = data.size();
  header.checksum = compute_record_checksum(header, path, data);
  Bytes bytes;
  for (const ByteView part : {view_bytes(header), std::as_bytes(std::span(path)), data})
    codec::write_bytes(bytes, part);
  log.write_bytes(log.read_status().st_size, bytes);
}

void append_bytes(const File& log, const File& file, ByteRange range) {
  while (range.begin < range.end) {
    const std::uint64_t hole_size = std::min(file.skip_hole(range).begin, range.end) - range.begin;
    const std::uint64_t size =
        hole_size > 0 ? hole_size : std::min(range.end - range.begin, RecordHeader::kMaxDataSize);
    append_record(log, {.kind = RecordKind::kBytes, .offset = range.begin, .size = size}, "",
                  hole_size > 0 ? Bytes() : file.read_bytes(range.begin, size));
    range.begin += size;
  }
}

}  // namespace

IntervalWriter::IntervalWriter(const RootDirectory& root, Interval interval)
    : final_directory_(root.get_path(kIntervalPrefix, interval)), directory_(root.get_path(kTrashPrefix, interval)) {
  remove_tree(directory_);
  create_directories(directory_);
}

bool IntervalWriter::record_entry(const std::string& path, const std::optional<struct stat>& status) const {
  const std::string target = status && S_ISLNK(status->st_mode) ? read_link_target(path) : "";
  if (status && !S_ISLNK(status->st_mode) && !S_ISDIR(status->st_mode) && !link_file(path, status->st_ino))
    return false;
  const File log = create_log(kPathLogPrefix, hash_path(path));
  append_record(log, status ? describe_file(RecordKind::kPath, *status) : RecordHeader{.kind = RecordKind::kPath}, path,
                std::as_bytes(std::span(target)));
  log.sync();
  return true;
}

bool IntervalWriter::record_contents(const std::string& name, const std::string& current_path,
                                     const std::vector<ByteRange>& ranges) const {
  const File file(current_path, O_RDONLY);
  const struct stat status = file.read_status();
  if (name != current_path && !link_file(current_path, status.st_ino)) return false;
  const File log = create_log(kFileLogPrefix, status.st_ino);
  append_record(log, describe_file(name == current_path ? RecordKind::kSize : RecordKind::kUnnamedSize, status), name);
  for (const ByteRange range : ranges) append_bytes(log, file, range);
  log.sync();
  return true;
}

void IntervalWriter::commit() const {
  sync_directory(directory_);
  if (::rename(directory_.c_str(), final_directory_.c_str()) < 0) throw_file_error("create", final_directory_);
  sync_directory(get_parent_path(final_directory_));
}

bool IntervalWriter::link_file(const std::string& path, std::uint64_t inode) const {
  const std::string link_path = format_text("{}/{}{:x}", directory_, kLinkPrefix, inode);
  if (::link(path.c_str(), link_path.c_str()) == 0 || errno == EEXIST) return true;
  if (errno == ENOSPC || errno == EDQUOT || errno == EIO) throw_file_error("keep", path);
  return false;
}

File IntervalWriter::create_log(const char* prefix, std::uint64_t key) const {
  return {format_text("{}/{}{:x}", directory_, prefix, key), O_WRONLY | O_CREAT};
}

}  // namespace libra::file_journal
