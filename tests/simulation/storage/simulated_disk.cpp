#include "simulation/storage/simulated_disk.h"

#include <algorithm>

#include "base/codec.h"

namespace libra::storage {
namespace {

class MemoryReader final : public ReadableFile {
 public:
  MemoryReader(std::string path, Bytes data) : path_(std::move(path)), data_(std::move(data)) {}

  const std::string& get_path() const override { return path_; }
  std::uint64_t get_byte_count() const override { return data_.size(); }
  void read_bytes(std::uint64_t offset, MutableByteView destination) const override {
    if (offset + destination.size() > data_.size())
      throw_error(ErrorClass::kIo, "cannot read {}: it is too short", path_);
    std::copy_n(data_.data() + offset, destination.size(), destination.data());
  }

 private:
  std::string path_;
  Bytes data_;
};

class MemoryWriter final : public WritableFile {
 public:
  MemoryWriter(std::function<void(ByteView)> append, std::function<void()> sync)
      : append_(std::move(append)), sync_(std::move(sync)) {}

  void append_bytes(ByteView bytes) override { append_(bytes); }
  void close(Durability durability) override {
    if (durability == Durability::kDurable) sync_();
  }

 private:
  std::function<void(ByteView)> append_;
  std::function<void()> sync_;
};

std::string get_base_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

void mark_durable(Inode& inode) {
  inode.durable_size = inode.data.size();
  inode.durable_entries = inode.entries;
}

void undo_unsynced_changes(Inode& inode, Random& random) {
  inode.data.resize(inode.durable_size + draw_below(random, inode.data.size() - inode.durable_size + 1));
  for (const auto& [name, child] : inode.durable_entries) inode.entries.try_emplace(name);
  for (auto& [name, child] : inode.entries) {
    if (draw_below(random, 2) == 0) child = inode.durable_entries[name];
    if (child) undo_unsynced_changes(*child, random);
  }
  std::erase_if(inode.entries, [](const auto& entry) { return !entry.second; });
  mark_durable(inode);
}

std::shared_ptr<Inode> copy_tree(const Inode& inode) {
  auto copy = std::make_shared<Inode>(Inode{inode.is_directory, inode.data, inode.is_corrupted});
  for (const auto& [name, child] : inode.entries) copy->entries[name] = copy_tree(*child);
  copy->modification_time = inode.modification_time;
  mark_durable(*copy);
  return copy;
}

void corrupt_tree(Inode& inode, Random& random, std::int64_t time) {
  for (const auto& [name, child] : inode.entries) corrupt_tree(*child, random, time);
  if (inode.data.empty() || draw_below(random, 2) == 0) return;
  inode.is_corrupted = true;
  inode.modification_time = time;
  const int offset = draw_below(random, inode.data.size());
  inode.data[offset] ^= std::byte{1} << draw_below(random, 8);
  if (draw_below(random, 4) == 0) inode.data.resize(offset);
  mark_durable(inode);
}

}  // namespace

std::unique_ptr<ReadableFile> create_memory_reader(std::string path, Bytes data) {
  return std::make_unique<MemoryReader>(std::move(path), std::move(data));
}

std::vector<std::string> SimulatedDisk::list_directory(const std::string& path) {
  std::vector<std::string> names;
  if (const auto inode = find_inode(path)) {
    for (const auto& [name, child] : inode->entries) names.push_back(name);
  }
  return names;
}

void SimulatedDisk::create_directory(const std::string& path) {
  if (find_inode(path) || !interceptor_(DiskOperation::kCreate, path)) return;
  get_parent_entries(path).try_emplace(get_base_name(path), std::make_shared<Inode>(Inode{.is_directory = true}));
}

std::unique_ptr<ReadableFile> SimulatedDisk::open_file(const std::string& path) {
  return create_memory_reader(path, get_inode(path)->data);
}

std::unique_ptr<WritableFile> SimulatedDisk::create_file(const std::string& path) {
  const auto inode = std::make_shared<Inode>();
  if (interceptor_(DiskOperation::kCreate, path)) get_parent_entries(path)[get_base_name(path)] = inode;
  return std::make_unique<MemoryWriter>(
      [this, inode, path](ByteView bytes) {
        if (interceptor_(DiskOperation::kWrite, path)) codec::write_bytes(inode->data, bytes);
        inode->modification_time = ++time_;
      },
      [this, inode, path] {
        if (interceptor_(DiskOperation::kSyncFile, path)) mark_durable(*inode);
      });
}

void SimulatedDisk::sync_directory(const std::string& path) {
  const auto inode = get_inode(path);
  if (interceptor_(DiskOperation::kSyncDirectory, path)) mark_durable(*inode);
}

void SimulatedDisk::rename_file(const std::string& source, const std::string& destination) {
  if (!interceptor_(DiskOperation::kRename, destination)) return;
  get_parent_entries(destination)[get_base_name(destination)] = get_inode(source);
  get_parent_entries(source).erase(get_base_name(source));
}

void SimulatedDisk::link_file(const std::string& source, const std::string& destination) {
  const auto inode = get_inode(source);
  if (find_inode(destination)) throw_error(ErrorClass::kIo, "cannot link {}: File exists", source);
  if (interceptor_(DiskOperation::kCreate, destination))
    get_parent_entries(destination)[get_base_name(destination)] = inode;
}

// Entry by entry, so that a crash can interrupt it.
void SimulatedDisk::remove_path(const std::string& path) {
  if (!find_inode(path)) return;
  for (const std::string& name : list_directory(path)) remove_path(format_text("{}/{}", path, name));
  if (interceptor_(DiskOperation::kRemove, path)) get_parent_entries(path).erase(get_base_name(path));
}

void SimulatedDisk::lose_power(Random& random) { undo_unsynced_changes(*root_, random); }

std::shared_ptr<const Inode> SimulatedDisk::take_snapshot(const std::string& name) const {
  const auto inode = find_inode('/' + name);
  return inode ? copy_tree(*inode) : nullptr;
}

void SimulatedDisk::restore_snapshot(const std::string& name, const std::shared_ptr<const Inode>& snapshot) {
  root_->entries.erase(name);
  root_->durable_entries.erase(name);
  if (snapshot) root_->durable_entries[name] = root_->entries[name] = copy_tree(*snapshot);
}

void SimulatedDisk::corrupt_files(const std::string& name, Random& random) {
  if (const auto inode = find_inode('/' + name)) corrupt_tree(*inode, random, ++time_);
}

std::shared_ptr<Inode> SimulatedDisk::find_inode(const std::string& path) const {
  if (path.empty()) return root_;
  const auto parent = find_inode(path.substr(0, path.rfind('/')));
  if (!parent) return nullptr;
  const auto entry = parent->entries.find(get_base_name(path));
  return entry == parent->entries.end() ? nullptr : entry->second;
}

std::shared_ptr<Inode> SimulatedDisk::get_inode(const std::string& path) const {
  auto inode = find_inode(path);
  if (!inode) throw_error(ErrorClass::kIo, "cannot open {}: No such file or directory", path);
  return inode;
}

Inode::Entries& SimulatedDisk::get_parent_entries(const std::string& path) const {
  return get_inode(path.substr(0, path.rfind('/')))->entries;
}

}  // namespace libra::storage
