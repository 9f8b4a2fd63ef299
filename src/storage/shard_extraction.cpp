#include "storage/shard_extraction.h"

#include <sys/stat.h>

#include <climits>
#include <filesystem>

#include "storage/failure.h"
#include "storage/file_tree_writer.h"
#include "storage/output_record.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

std::string format_region_file_name(const std::string& region_name, int region_index) {
  std::string name;
  for (const char byte : region_name) {
    const bool is_escaped = byte == '/' || byte == '%' || byte == '\0' || (byte == '.' && name.empty());
    name += is_escaped ? format_text("%{:02X}", int{byte}) : std::string(1, byte);
  }
  if (name.size() <= NAME_MAX) return name;
  const std::string suffix = format_text("%-{}", region_index);
  return name.substr(0, NAME_MAX - suffix.size()) + suffix;
}

std::string create_new_directory(std::string path) {
  if (::mkdir(path.c_str(), kPrivateDirectoryMode) < 0) throw_file_error("create", path);
  return path;
}

void write_regions(ShardReader& shard, const std::string& directory) {
  int region_index = 0;
  for (const auto& [name, byte_count] : shard.get_manifest().regions) {
    if (name == kOutputRegionName) {
      shard.read_data(byte_count, [](ByteView) {});
      continue;
    }
    const auto file = PosixDisk().create_file(join_path(directory, format_region_file_name(name, region_index++)));
    shard.read_data(byte_count, [&](ByteView part) { file->append_bytes(part); });
    file->close(Durability::kVolatile);
  }
}

}  // namespace

void extract_shard(std::shared_ptr<const ReadableFile> shard, const ShardDigest& digest, std::uint32_t block_size,
                   const std::string& output_directory) {
  ShardReader reader(std::move(shard), digest, block_size);
  std::filesystem::path directory = std::filesystem::absolute(output_directory);
  if (!directory.has_filename()) directory = directory.parent_path();
  PosixDisk().create_directory(directory.parent_path());
  create_new_directory(directory);
  const Outcome failure = capture_failure([&] {
    write_regions(reader, create_new_directory(directory / "regions"));
    write_file_tree(reader, create_new_directory(directory / "files"));
  });
  if (!failure) return;
  capture_failure([&] { PosixDisk().remove_path(directory); });
  throw failure->convert_to_error();
}

}  // namespace libra::storage
