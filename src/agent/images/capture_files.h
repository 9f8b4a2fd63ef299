#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace libra {

// Throws Error.
FileDescriptor create_unnamed_file(const std::string& directory);

// A segment or a rank that is about to be copied.
struct CaptureSource {
  std::uint64_t max_byte_count = 0;
  pid_t pid = 0;  // of a rank
};

// The files into which the nodes of one attempt are copied. Those in memory are kept for the next image, which then
// allocates no page, but only for as long as memory is ample. Thread-safe.
class CaptureFiles {
 public:
  // `memory_share` is this agent's fraction of the job's ranks on this machine.
  explicit CaptureFiles(double memory_share) : memory_share_(memory_share) {}

  // The files that do not fit the memory are created there, without a name.
  void set_directory(std::string directory);
  // Returns a file for each source. The ranks are frozen. Throws Error.
  std::vector<FileDescriptor> open_files(const std::vector<CaptureSource>& sources);
  // What the last open_files() has left of the memory that an image may take.
  std::uint64_t get_remaining_budget() const;
  // Nothing uses the files until the next open_files().
  void handle_image_stored();
  // Call it periodically.
  void free_memory_if_scarce();
  // Does nothing while the files are in use.
  void free_memory();
  // The ranks have left this host. A move that still needs an image has its own descriptor.
  void close_files();

  // Sets the sizes that allocate_next_chunk() aims at to those of the ranks in `sources`, if that much memory would be
  // kept. Returns whether anything is missing.
  bool plan_allocation(const std::vector<CaptureSource>& sources);
  // Returns false if it has allocated nothing.
  bool allocate_next_chunk();

 private:
  struct MemoryFile {
    FileDescriptor file;
    std::uint64_t freed_byte_count = 0;     // the most that it has had; the rank's peak includes those
    std::uint64_t reserved_byte_count = 0;  // by which the rank has been larger than it is
    std::uint64_t planned_byte_count = 0;
    bool is_known_to_rank = false;
  };

  MemoryFile& update_memory_file(std::size_t index, pid_t pid);
  std::uint64_t count_all_allocated_bytes() const;
  std::uint64_t measure_spare_memory() const;
  static void free_pages(MemoryFile& memory);

  double memory_share_;
  mutable std::mutex mutex_;
  std::string directory_;
  std::map<std::size_t, MemoryFile> memory_files_;  // by the index of the source
  std::uint64_t remaining_budget_ = 0;
  bool is_in_use_ = false;
};

}  // namespace libra
