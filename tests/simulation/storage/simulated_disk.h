#pragma once

#include <functional>
#include <map>
#include <random>

#include "storage/disk.h"

namespace libra::storage {

using Random = std::mt19937_64;

// Returns a value in [0, limit), the same with every standard library.
inline int draw_below(Random& random, std::size_t limit) { return static_cast<int>(random() % limit); }

enum class DiskOperation { kCreate, kWrite, kSyncFile, kSyncDirectory, kRename, kRemove };

struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  bool is_directory = false;
  Bytes data;
  bool is_corrupted = false;
  std::size_t durable_size = 0;
  Entries entries;
  Entries durable_entries;
  std::int64_t modification_time = 0;
};

std::unique_ptr<ReadableFile> create_memory_reader(std::string path, Bytes data);

// A file system in memory. At a power loss each unsynced directory entry is kept or undone independently, and each
// file keeps a random part of its unsynced bytes.
class SimulatedDisk final : public Disk {
 public:
  // Runs before each change. It may throw, or return false to drop the change silently.
  using Interceptor = std::function<bool(DiskOperation operation, const std::string& path)>;

  explicit SimulatedDisk(Interceptor interceptor) : interceptor_(std::move(interceptor)) {}

  std::vector<std::string> list_directory(const std::string& path) override;
  void create_directory(const std::string& path) override;
  std::unique_ptr<ReadableFile> open_file(const std::string& path) override;
  std::unique_ptr<WritableFile> create_file(const std::string& path) override;
  void sync_directory(const std::string& path) override;
  void rename_file(const std::string& source, const std::string& destination) override;
  void link_file(const std::string& source, const std::string& destination) override;
  std::int64_t read_modification_time(const std::string& path) override { return get_inode(path)->modification_time; }
  void remove_path(const std::string& path) override;

  std::shared_ptr<Inode> get_inode(const std::string& path) const;
  bool is_corrupted(const std::string& path) const { return get_inode(path)->is_corrupted; }

  void lose_power(Random& random);
  // The next three take an entry of the root directory. A null snapshot stands for an empty disk.
  std::shared_ptr<const Inode> take_snapshot(const std::string& name) const;
  void restore_snapshot(const std::string& name, const std::shared_ptr<const Inode>& snapshot);
  // Flips a bit in, or truncates, about half of the files.
  void corrupt_files(const std::string& name, Random& random);

 private:
  std::shared_ptr<Inode> find_inode(const std::string& path) const;
  Inode::Entries& get_parent_entries(const std::string& path) const;

  Interceptor interceptor_;
  std::int64_t time_ = 0;  // counts the writes
  std::shared_ptr<Inode> root_ = std::make_shared<Inode>(Inode{.is_directory = true});
};

}  // namespace libra::storage
