#pragma once

#include "storage/disk.h"

namespace libra::storage {

// A range of a file. Without a file its bytes are zero.
struct FilePart {
  std::shared_ptr<const ReadableFile> file;
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
};

FilePart create_memory_part(Bytes bytes);
// Returns all of a CompositeFile.
FilePart compose_parts(std::string path, std::vector<FilePart> parts);

// Reads a sequence of parts as one file.
class CompositeFile final : public ReadableFile {
 public:
  CompositeFile(std::string path, std::vector<FilePart> parts);

  const std::string& get_path() const override { return path_; }
  std::uint64_t get_byte_count() const override { return end_offsets_.empty() ? 0 : end_offsets_.back(); }
  void read_bytes(std::uint64_t offset, MutableByteView destination) const override;

 private:
  std::string path_;
  std::vector<FilePart> parts_;
  std::vector<std::uint64_t> end_offsets_;  // of the parts
};

}  // namespace libra::storage
