#include "file_journal/undo_plan.h"

#include <fcntl.h>

#include <algorithm>

#include "base/error.h"
#include "file_journal/log_reader.h"
#include "file_journal/path_filter.h"

namespace libra::file_journal {
namespace {

// Fills the gaps that earlier records have left in the range.
void add_saved_bytes(std::map<std::uint64_t, SavedBytes>& saved_bytes, std::uint64_t begin, const SavedBytes& bytes) {
  for (std::uint64_t offset = begin; offset < bytes.end;) {
    const auto next = saved_bytes.upper_bound(offset);
    if (next != saved_bytes.begin() && std::prev(next)->second.end > offset) {
      offset = std::prev(next)->second.end;
      continue;
    }
    const std::uint64_t end = next == saved_bytes.end() ? bytes.end : std::min(bytes.end, next->first);
    saved_bytes[offset] = {end, bytes.log_path, bytes.log_offset + offset - begin};
    offset = end;
  }
}

Bytes read_saved_bytes(std::uint64_t offset, const SavedBytes& bytes) {
  return File(*bytes.log_path, O_RDONLY).read_bytes(bytes.log_offset, bytes.end - offset);
}

bool has_only_zeros(const File& file, ByteRange range) {
  for (; (range = file.skip_hole(range)).begin < range.end; range.begin += kMiB) {
    const Bytes bytes = file.read_bytes(range.begin, std::min<std::uint64_t>(kMiB, range.end - range.begin));
    if (std::ranges::any_of(bytes, [](std::byte value) { return value != std::byte{0}; })) return false;
  }
  return true;
}

bool has_saved_bytes(const File& file, std::uint64_t offset, const SavedBytes& bytes) {
  if (!bytes.log_path) return has_only_zeros(file, {offset, bytes.end});
  return file.read_bytes(offset, bytes.end - offset) == read_saved_bytes(offset, bytes);
}

class PlanReader {
 public:
  PlanReader(const RootDirectory& root, const JobLocation& job) : root_(root), job_(job) {
    for (const Interval entry : root.list_entries(kReplacedPrefix)) {
      for (const std::string& path : read_path_list(root.get_path(kReplacedPrefix, entry)))
        replacement_generations_[path] = entry.generation;
    }
  }

  void read_interval(Interval interval) {
    interval_ = interval;
    first_interval_ = first_interval_.value_or(interval);
    directory_ = root_.get_path(kIntervalPrefix, interval);
    const std::optional<RootIdentity> identity = root_.read_identity(interval.generation);
    const std::optional<struct stat> status = find_status(root_.get_path());
    origin_ = {interval.generation, !identity || !status || identity->inode == status->st_ino};
    const bool has_moved = identity && identity->working_directory != job_.working_directory &&
                           get_parent_path(root_.get_path()) == job_.working_directory &&
                           identity->checkpoint_directory != job_.working_directory &&
                           !is_same_directory(identity->working_directory, job_.working_directory);
    previous_directory_ = has_moved ? identity->working_directory : "";
    const std::vector<std::string> names = list_names(directory_);
    for (const std::string& name : names) {
      if (name.starts_with(kPathLogPrefix)) read_path_log(directory_ + '/' + name);
    }
    for (const std::string& name : names) {
      const std::uint64_t inode = std::strtoull(name.c_str() + name.find('-') + 1, nullptr, 16);
      if (name.starts_with(kFileLogPrefix)) read_file_log(directory_ + '/' + name, inode);
      if (!name.starts_with(kMoveLogPrefix)) continue;
      for (const LoggedRecord& record : read_log(directory_ + '/' + name)) {
        if (!is_replaced(record.path)) plan_.moves[inode].push_back(relocate_path(record.path));
      }
    }
    const std::set<std::string> name_set(names.begin(), names.end());
    for (auto& [path, entry] : plan_.entries) {
      const std::string name = format_text("{}{:x}", kLinkPrefix, entry.header.inode);
      if (entry.header.mode != 0 && entry.kept_path.empty() && name_set.contains(name))
        entry.kept_path = directory_ + '/' + name;
    }
  }

  UndoPlan finish_plan() {
    add_entries_of_moves();
    std::erase_if(plan_.contents, [](const auto& entry) { return entry.second.header.kind == RecordKind::kCreation; });
    for (auto& [inode, contents] : plan_.contents) {
      auto& saved_bytes = contents.saved_bytes;
      saved_bytes.erase(saved_bytes.lower_bound(contents.header.size), saved_bytes.end());
      if (!saved_bytes.empty())
        saved_bytes.rbegin()->second.end = std::min(saved_bytes.rbegin()->second.end, contents.header.size);
    }
    return std::move(plan_);
  }

 private:
  static bool is_same_directory(const std::string& first_path, const std::string& second_path) {
    struct stat first {
    }, second{};
    return ::stat(first_path.c_str(), &first) == 0 && ::stat(second_path.c_str(), &second) == 0 &&
           first.st_dev == second.st_dev && first.st_ino == second.st_ino;
  }

  // Otherwise a directory that was created between the checkpoint and the move would not be empty, and would stay.
  void add_entries_of_moves() {
    for (const auto& [path, generation] : replacement_generations_) {
      for (std::string parent = get_parent_path(path); parent != "/"; parent = get_parent_path(parent)) {
        const auto entry = plan_.entries.find(parent);
        if (entry == plan_.entries.end() || entry->second.header.mode != 0 ||
            entry->second.first_interval.generation >= generation)
          continue;
        plan_.entries[path] = {.header = {.kind = RecordKind::kPath}, .is_from_move = true};
        break;
      }
    }
  }

  bool is_replaced(const std::string& path) const {
    for (std::size_t size = path.size(); size > 0 && size != std::string::npos && !replacement_generations_.empty();
         size = path.rfind('/', size - 1)) {
      const auto entry = replacement_generations_.find(path.substr(0, size));
      if (entry != replacement_generations_.end() && entry->second > interval_.generation) return true;
    }
    return false;
  }

  // Returns an empty path for a file that belongs to the original of a copied tree, or that a later move has replaced.
  std::string relocate_path(const std::string& path) const {
    if (is_replaced(path)) return "";
    if (previous_directory_.empty() || is_in_directory(path.c_str(), job_.working_directory.c_str())) return path;
    if (is_in_directory(path.c_str(), previous_directory_.c_str()))
      return job_.working_directory + path.substr(previous_directory_.size());
    return origin_.is_original_tree ? path : "";
  }

  std::string find_link(std::uint64_t inode) const {
    const std::string path = format_text("{}/{}{:x}", directory_, kLinkPrefix, inode);
    return find_status(path) ? path : "";
  }

  void read_path_log(const std::string& log_path) {
    for (const LoggedRecord& record : read_log(log_path)) {
      const std::string path = relocate_path(record.path);
      if (record.header.kind != RecordKind::kPath || path.empty()) continue;
      plan_.entries.try_emplace(path, OriginalEntry{record.header, record.text, interval_}).first->second.origin =
          origin_;
    }
  }

  void read_file_log(const std::string& log_path, std::uint64_t inode) {
    const auto shared_path = std::make_shared<const std::string>(log_path);
    for (const LoggedRecord& record : read_log(log_path)) {
      const RecordHeader& header = record.header;
      if (const std::string path = relocate_path(record.path); !record.path.empty() && !path.empty()) {
        const auto entry = plan_.contents.try_emplace(inode, OriginalContents{header, path, {}, {}, false, interval_});
        entry.first->second.paths.insert(path);
        entry.first->second.origin = origin_;
        if (entry.second && header.kind == RecordKind::kUnnamedSize) entry.first->second.kept_path = find_link(inode);
        if (const auto name = plan_.entries.find(path); name != plan_.entries.end()) name->second.origin = origin_;
      }
      const auto entry = plan_.contents.find(inode);
      if (entry == plan_.contents.end()) continue;
      if (header.kind == RecordKind::kBytes) {
        add_saved_bytes(
            entry->second.saved_bytes, header.offset,
            {header.offset + header.size, header.data_size > 0 ? shared_path : nullptr, record.data_offset});
      } else if (interval_ == first_interval_ && header.kind == RecordKind::kTruncation) {
        entry->second.is_truncated = true;
      } else if (interval_ == first_interval_ && header.kind == RecordKind::kExtent) {
        add_extent(entry->second, header);
      }
    }
  }

  // The checkpoint includes that rank's bytes, and so the file, even if a later rank has created it.
  void add_extent(OriginalContents& contents, const RecordHeader& extent) {
    if (contents.header.kind == RecordKind::kCreation) {
      const auto entry = plan_.entries.find(contents.first_path);
      if (extent.offset != hash_path(contents.first_path) || entry == plan_.entries.end() ||
          entry->second.header.mode != 0)
        return;
      plan_.entries.erase(entry);
      contents.header.kind = RecordKind::kSize;
    }
    contents.header.size = std::max(contents.header.size, extent.size);
  }

  const RootDirectory& root_;
  const JobLocation& job_;
  UndoPlan plan_;
  std::map<std::string, std::uint32_t> replacement_generations_;  // by path, the last one
  std::optional<Interval> first_interval_;
  // Of the interval that is being read.
  Interval interval_;
  std::string directory_;
  ChangeOrigin origin_;
  std::string previous_directory_;  // empty unless the working directory has moved
};

}  // namespace

bool OriginalContents::has_saved_bytes_from(std::uint64_t offset) const {
  for (const auto& [begin, bytes] : saved_bytes) {
    if (begin <= offset) offset = std::max(offset, bytes.end);
  }
  return offset >= header.size;
}

void OriginalContents::restore(const File& file, const std::function<void()>& before_change) const {
  for (const auto& [offset, bytes] : saved_bytes) {
    if (has_saved_bytes(file, offset, bytes)) continue;
    before_change();
    bytes.log_path ? file.write_bytes(offset, read_saved_bytes(offset, bytes)) : file.write_zeros({offset, bytes.end});
  }
  before_change();
  file.resize(header.size);
}

std::vector<ByteRange> OriginalContents::list_changed_ranges(const File& file) const {
  const std::uint64_t size = file.read_status().st_size;
  std::vector<ByteRange> ranges;
  for (const auto& [offset, bytes] : saved_bytes) {
    if (offset < size && !has_saved_bytes(file, offset, bytes)) ranges.push_back({offset, std::min(bytes.end, size)});
  }
  if (size > header.size) ranges.push_back({header.size, size});
  return ranges;
}

std::set<std::string> UndoPlan::list_paths() const {
  std::set<std::string> paths;
  for (const auto& [path, entry] : entries) paths.insert(path);
  for (const auto& [inode, original] : contents) paths.insert(original.first_path);
  return paths;
}

UndoPlan read_undo_plan(const RootDirectory& root, const std::set<Interval>& intervals, const JobLocation& job) {
  PlanReader reader(root, job);
  for (const Interval interval : intervals) reader.read_interval(interval);
  return reader.finish_plan();
}

}  // namespace libra::file_journal
