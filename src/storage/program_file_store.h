// The directory `program-files` of a series, in a node directory or an archive. It has one copy of each program file
// that the series' images map, and the mpiexec that has saved them. A name that ends with a program digest promises
// those contents; no file ever changes.
#pragma once

#include <functional>

#include "storage/layout.h"

namespace libra::storage {

inline constexpr const char* kProgramFilesName = "program-files";
// With the digest, it names the stored mpiexec. Later releases rely on that name.
inline constexpr std::string_view kStoredAgentPrefix = "mpiexec-";
// A multiple of kProgramDigestChunkSize.
inline constexpr std::size_t kProgramFileBlockSize = 256 * kKiB;

std::string get_program_files_path(const std::string& node_directory, SeriesId series);

// Unlike a shard, such a file belongs in the page cache.
std::unique_ptr<ReadableFile> open_program_file(const std::string& path);
std::uint64_t compute_program_digest(const ReadableFile& file);
// False also if the file is missing or cannot be read.
bool is_intact_program_file(const std::string& path, const std::string& name);

// Writes one file through `temporary_path`, which the destructor removes.
class ProgramFileWriter {
 public:
  ProgramFileWriter(Disk& disk, std::string temporary_path);
  ProgramFileWriter(const ProgramFileWriter&) = delete;
  ProgramFileWriter& operator=(const ProgramFileWriter&) = delete;
  ~ProgramFileWriter();

  std::uint64_t get_byte_count() const { return byte_count_; }
  // Only the last block may be shorter than kProgramFileBlockSize.
  void append_block(ByteView block);
  // `on_progress` runs after each block.
  void append_file(
      const ReadableFile& source, const std::function<void()>& on_progress = [] {});
  // Throws DamageError if `name` promises other contents.
  void publish_file(const std::string& directory, const std::string& name);

 private:
  Disk& disk_;
  std::string temporary_path_;
  std::unique_ptr<WritableFile> file_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t digest_ = 0;
};

// Reads the block at `offset`, which is empty at the end of the file.
Bytes read_program_block(const ReadableFile& file, std::uint64_t offset);

}  // namespace libra::storage
