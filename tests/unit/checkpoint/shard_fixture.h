#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "storage/posix_disk.h"
#include "storage/shard_extraction.h"
#include "storage/shard_reader.h"

namespace libra {

// A shard in memory that counts the reads which do not continue the previous one.
class MemoryShard final : public storage::ReadableFile {
 public:
  static constexpr std::uint32_t kBlockSize = 100;

  MemoryShard(Bytes frame, ByteView data) : bytes(std::move(frame)) {
    codec::write_bytes(bytes, data);
    for (ByteView rest = bytes; !rest.empty();)
      digest.append_block(codec::read_bytes(rest, std::min<std::size_t>(rest.size(), kBlockSize)));
  }

  const std::string& get_path() const override { return path_; }
  std::uint64_t get_byte_count() const override { return bytes.size(); }
  void read_bytes(std::uint64_t offset, MutableByteView destination) const override {
    if (std::exchange(next_offset_, offset + destination.size()) != offset) ++seek_count;
    std::copy_n(bytes.begin() + offset, destination.size(), destination.begin());
  }

  Bytes bytes;
  storage::ShardDigest digest;
  mutable int seek_count = 0;

 private:
  std::string path_ = "shard";
  mutable std::uint64_t next_offset_ = 0;
};

inline std::shared_ptr<MemoryShard> create_shard(const storage::ShardManifest& manifest, std::string_view data = "") {
  return std::make_shared<MemoryShard>(storage::encode_record(manifest), std::as_bytes(std::span(data)));
}

inline storage::ShardReader open_shard(const std::shared_ptr<MemoryShard>& shard) {
  return {shard, shard->digest, MemoryShard::kBlockSize};
}

inline std::string read_text(const std::filesystem::path& path) {
  std::stringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest() { std::filesystem::create_directory(root_); }
  ~DirectoryTest() override { storage::PosixDisk().remove_path(root_); }

  std::filesystem::path create_directory(const std::string& name) const {
    std::filesystem::create_directories(root_ / name);
    return root_ / name;
  }

  const std::filesystem::path root_ = testing::TempDir() + "checkpoint_test_" + std::to_string(::getpid());
};

}  // namespace libra
