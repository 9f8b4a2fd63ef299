// One rank's descriptor of an open file. It uses no lock and no write-behind cache, and never rewrites a byte that the
// program did not write, so ranks on any hosts can write adjacent bytes at the same time.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/ref.h"
#include "datatype/datatype.h"

namespace libra::io {

// The values are those of the MPI standard ABI.
enum AccessMode : int {
  kModeAppend = 1,
  kModeCreate = 2,
  kModeDeleteOnClose = 4,
  kModeExclusive = 8,
  kModeReadOnly = 16,
  kModeReadWrite = 32,
  kModeSequential = 64,
  kModeUniqueOpen = 128,
  kModeWriteOnly = 256,
};

enum class FileSystemKind { kLocal, kNfs, kParallel };

// Any thread may read and write. Errors have the class that the standard gives their errno, and name the path.
class SystemFile final : public RefCounted {
 public:
  SystemFile(std::string path, int rank) : path_(std::move(path)), rank_(rank) {}

  // `has_other_nodes` tells whether ranks on other nodes may access the file.
  void open(int access_mode, int permissions, bool has_other_nodes);
  // Reports the errors of writes that the kernel has accepted. It waits for the storage device only on a file system of
  // several hosts, where the data would otherwise depend on this host.
  void close();

  const std::string& get_path() const { return path_; }
  FileSystemKind get_kind() const { return kind_; }
  // The file system's preferred unit of access, such as the stripe size.
  std::int64_t get_block_size() const { return block_size_; }

  void write(std::int64_t offset, ByteView data) const;
  // Whether `range_count` ranges within `hull_size` bytes are written faster by try_store than one by one.
  bool should_store(std::int64_t range_count, std::int64_t hull_size) const;
  // Writes scattered bytes within `hull`, the last of which is `last_byte`, through a mapping of the file: `store` gets
  // the address of offset 0. Returns false if the caller must write them all; that then reports any error.
  bool try_store(ByteRange hull, std::byte last_byte, const std::function<void(std::byte*)>& store) const;
  // Returns the number of bytes before the end of the file.
  std::int64_t read(std::int64_t offset, MutableByteView data) const;
  // After one failure every later call and `close` fail too, since the kernel drops the data and reports that once.
  void sync();
  std::int64_t get_size() const;
  void set_size(std::int64_t size) const;
  void preallocate(std::int64_t size) const;

 private:
  [[noreturn]] void throw_errno(const char* action) const;
  void inspect_file_system(int access_mode, bool has_other_nodes);

  std::string path_;
  int rank_;
  FileDescriptor descriptor_;
  FileSystemKind kind_ = FileSystemKind::kLocal;
  std::int64_t block_size_ = 0;
  bool can_map_ = false;
  bool gains_from_allocation_ = false;
  mutable std::atomic<bool> has_unsynced_changes_{false};
  std::optional<Error> sync_error_;
};

// Removes a file system prefix of ROMIO, such as "ufs:".
std::string strip_file_system_prefix(std::string_view filename);

void delete_file(const std::string& path, int rank);

}  // namespace libra::io
