#include "image/scatter_list.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/memory_mapping.h"

namespace libra::image {
namespace {

constexpr std::uint64_t kScatterMagic = 0x5443'5361'7262'694c;  // "LibraSCT"

struct ScatterHeader {
  std::uint64_t magic = kScatterMagic;
  std::uint64_t body_size = 0;
};

}  // namespace

void read_image_bytes(const FileDescriptor& file, std::uint64_t offset, MutableByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = check_system_call(::pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)),
                                           "read the image");
    if (size == 0) throw_error(ErrorClass::kOther, "the image has an invalid size");
    bytes = bytes.subspan(size);
    offset += size;
  }
}

std::optional<ScatterList> ScatterList::read_from_file(const FileDescriptor& file) {
  ScatterHeader header;
  read_image_bytes(file, 0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.magic != kScatterMagic) return std::nullopt;
  Bytes body(header.body_size);
  read_image_bytes(file, sizeof header, body);
  ScatterList list;
  std::tie(list.paths_, list.ranges_) = decode<std::pair<std::vector<std::string>, std::vector<Range>>>(body);
  return list;
}

void ScatterList::append_range(const std::string& path, std::uint64_t offset, std::uint64_t byte_count) {
  const auto path_index = static_cast<std::uint32_t>(std::ranges::find(paths_, path) - paths_.begin());
  if (path_index == paths_.size()) paths_.push_back(path);
  ranges_.push_back(
      {(ranges_.empty() ? 0 : ranges_.back().end_position) + byte_count, path_index, offset + byte_count});
}

FileDescriptor ScatterList::create_file() const {
  const Bytes body = encode(std::tie(paths_, ranges_));
  const Bytes header = encode(std::pair<std::uint64_t, std::uint64_t>(kScatterMagic, body.size()));
  FileDescriptor file = create_memory_file("libra-scatter-list", 0);
  for (const Bytes* bytes : {&header, &body}) {
    if (::write(file.get(), bytes->data(), bytes->size()) != std::ssize(*bytes))
      throw_system_error("write the extents of an image");
  }
  return file;
}

void ScatterList::read_bytes(std::uint64_t offset, MutableByteView bytes) const {
  std::vector<FileDescriptor> files(paths_.size());
  for (auto range = std::ranges::upper_bound(ranges_, offset, {}, &Range::end_position); !bytes.empty(); ++range) {
    if (range == ranges_.end()) throw_error(ErrorClass::kOther, "the image has an invalid size");
    FileDescriptor& file = files.at(range->path_index);
    const std::string& path = paths_[range->path_index];
    if (!file) file = FileDescriptor(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path));
    const std::uint64_t remaining_count = range->end_position - offset;
    const std::size_t byte_count = std::min<std::uint64_t>(bytes.size(), remaining_count);
    read_image_bytes(file, range->end_offset - remaining_count, bytes.first(byte_count));
    bytes = bytes.subspan(byte_count);
    offset += byte_count;
  }
}

}  // namespace libra::image
