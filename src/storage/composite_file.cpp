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
    std::ranges::copy(std::span(bytes_).subspan(offset, destination.size()), destination.begin());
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

std::uint64_t CompositeFile::get_byte_count() const {
  std::uint64_t byte_count = 0;
  for (const FilePart& part : parts_) byte_count += part.byte_count;
  return byte_count;
}

void CompositeFile::read_bytes(std::uint64_t offset, MutableByteView destination) const {
  for (const FilePart& part : parts_) {
    const std::uint64_t skipped_count = std::min(offset, part.byte_count);
    const MutableByteView bytes = destination.first(std::min(destination.size(), part.byte_count - skipped_count));
    if (!part.file) std::ranges::fill(bytes, std::byte{0});
    if (part.file && !bytes.empty()) part.file->read_bytes(part.offset + skipped_count, bytes);
    offset -= skipped_count;
    destination = destination.subspan(bytes.size());
  }
  if (!destination.empty()) throw_damage(path_, format_text("it lacks {} bytes at its end", destination.size()));
}

}  // namespace libra::storage
