#include "storage/composite_file.h"

#include <algorithm>

#include "storage/record_frame.h"

namespace libra::storage {
namespace {

// A CompositeFile reads only within its parts.
class MemoryFile final : public ReadableFile {
 public:
  explicit MemoryFile(Bytes bytes) : bytes_(std::move(bytes)) {}

  const std::string& get_path() const override { return path_; }
  std::uint64_t get_byte_count() const override { return bytes_.size(); }
  void read_bytes(std::uint64_t offset, MutableByteView destination) const override {
    std::copy_n(bytes_.data() + offset, destination.size(), destination.data());
  }

 private:
  std::string path_ = "memory";
  Bytes bytes_;
};

}  // namespace

FilePart create_memory_part(Bytes bytes) {
  const std::uint64_t byte_count = bytes.size();
  return {std::make_shared<MemoryFile>(std::move(bytes)), 0, byte_count};
}

FilePart compose_parts(std::string path, std::vector<FilePart> parts) {
  const auto file = std::make_shared<CompositeFile>(std::move(path), std::move(parts));
  return {file, 0, file->get_byte_count()};
}

CompositeFile::CompositeFile(std::string path, std::vector<FilePart> parts)
    : path_(std::move(path)), parts_(std::move(parts)) {
  end_offsets_.reserve(parts_.size());
  std::uint64_t end_offset = 0;
  for (const FilePart& part : parts_) end_offsets_.push_back(end_offset += part.byte_count);
}

void CompositeFile::read_bytes(std::uint64_t offset, MutableByteView destination) const {
  for (std::size_t index = std::ranges::upper_bound(end_offsets_, offset) - end_offsets_.begin();
       index < parts_.size() && !destination.empty(); ++index) {
    const FilePart& part = parts_[index];
    const std::uint64_t remaining_count = end_offsets_[index] - offset;
    const MutableByteView bytes = destination.first(std::min(destination.size(), remaining_count));
    if (!part.file) std::ranges::fill(bytes, std::byte{0});
    if (part.file && !bytes.empty()) part.file->read_bytes(part.offset + part.byte_count - remaining_count, bytes);
    offset += bytes.size();
    destination = destination.subspan(bytes.size());
  }
  if (!destination.empty()) throw_damage(path_, format_text("it lacks {} bytes at its end", destination.size()));
}

}  // namespace libra::storage
