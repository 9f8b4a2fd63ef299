#include "storage/program_file_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/program_digest.h"
#include "storage/failure.h"
#include "storage/posix_disk.h"

namespace libra::storage {
namespace {

std::uint64_t extend_digest(std::uint64_t digest, ByteView bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kProgramDigestChunkSize)
    digest = compute_checksum(bytes.subspan(offset, std::min(kProgramDigestChunkSize, bytes.size() - offset)), digest);
  return digest;
}

// A library of the stored mpiexec keeps the name by which the loader finds it.
bool is_valid_name(const std::string& name, std::uint64_t digest) {
  return name.starts_with("lib") || name.ends_with(format_program_digest(digest));
}

}  // namespace

std::string get_program_files_path(const std::string& node_directory, SeriesId series) {
  return join_path(join_path(node_directory, format_series_name(series)), kProgramFilesName);
}

std::unique_ptr<ReadableFile> open_program_file(const std::string& path) {
  return adopt_file(open_regular_file(path), path, ReadMode::kCached);
}

Bytes read_program_block(const ReadableFile& file, std::uint64_t offset) {
  const std::uint64_t rest = file.get_byte_count() - std::min(offset, file.get_byte_count());
  Bytes block(std::min<std::uint64_t>(kProgramFileBlockSize, rest));
  if (!block.empty()) file.read_bytes(offset, block);
  return block;
}

std::uint64_t compute_program_digest(const ReadableFile& file) {
  std::uint64_t digest = 0;
  for (std::uint64_t offset = 0; offset < file.get_byte_count(); offset += kProgramFileBlockSize)
    digest = extend_digest(digest, read_program_block(file, offset));
  return digest;
}

bool is_intact_program_file(const std::string& path, const std::string& name) {
  bool is_intact = false;
  capture_failure([&] { is_intact = is_valid_name(name, compute_program_digest(*open_program_file(path))); });
  return is_intact;
}

ProgramFileWriter::ProgramFileWriter(Disk& disk, std::string temporary_path)
    : disk_(disk), temporary_path_(std::move(temporary_path)), file_(disk.create_file(temporary_path_)) {}

ProgramFileWriter::~ProgramFileWriter() {
  if (!temporary_path_.empty()) capture_failure([this] { disk_.remove_path(temporary_path_); });
}

void ProgramFileWriter::append_block(ByteView block) {
  file_->append_bytes(block);
  byte_count_ += block.size();
  digest_ = extend_digest(digest_, block);
}

void ProgramFileWriter::append_file(const ReadableFile& source, const std::function<void()>& on_progress) {
  for (; byte_count_ < source.get_byte_count(); on_progress()) append_block(read_program_block(source, byte_count_));
}

void ProgramFileWriter::publish_file(const std::string& directory, const std::string& name) {
  if (!is_valid_name(name, digest_))
    throw DamageError(format_text("the program file {} has the digest {}", name, format_program_digest(digest_)));
  file_->close(Durability::kDurable);
  disk_.create_directory(directory);
  disk_.rename_file(temporary_path_, join_path(directory, name));
  temporary_path_.clear();
  disk_.sync_directory(directory);
}

}  // namespace libra::storage
