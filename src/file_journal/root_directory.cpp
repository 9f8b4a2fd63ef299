#include "file_journal/root_directory.h"

#include <fcntl.h>

#include <charconv>
#include <filesystem>
#include <sstream>

#include "base/error.h"
#include "file_journal/file_operations.h"
#include "file_journal/log_reader.h"

namespace libra::file_journal {
namespace {

// A name with one number gives a boundary of 0.
template <typename Number>
std::optional<std::pair<Number, std::uint32_t>> parse_name(std::string_view name, std::string_view prefix) {
  if (!name.starts_with(prefix)) return std::nullopt;
  std::pair<Number, std::uint32_t> numbers;
  std::from_chars_result result = std::from_chars(name.begin() + prefix.size(), name.end(), numbers.first, 16);
  if (result.ec == std::errc() && result.ptr != name.end() && *result.ptr == '-')
    result = std::from_chars(result.ptr + 1, name.end(), numbers.second, 16);
  return result.ec == std::errc() && result.ptr == name.end() ? std::optional(numbers) : std::nullopt;
}

bool is_own_directory(const std::string& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && is_trusted_root(status, ::geteuid()) &&
         (status.st_uid == ::geteuid() || ::access(path.c_str(), W_OK) == 0);
}

}  // namespace

RootDirectory::RootDirectory(std::string path) : path_(std::move(path)) {
  for (std::string& name : list_names(path_)) names_.insert(std::move(name));
}

std::string RootDirectory::get_path(const char* prefix, Interval interval) const {
  return format_text("{}/{}{:x}-{:x}", path_, prefix, interval.generation, interval.boundary);
}

std::set<Interval> RootDirectory::list_entries(const char* prefix) const {
  std::set<Interval> entries;
  for (const std::string& name : names_) {
    if (const auto numbers = parse_name<std::uint32_t>(name, prefix)) entries.insert({numbers->first, numbers->second});
  }
  return entries;
}

std::vector<std::string> RootDirectory::list_pointed_roots() const {
  std::vector<std::string> paths;
  for (const std::string& name : names_) {
    std::error_code error;
    if (name.starts_with(kPointerPrefix)) paths.push_back(std::filesystem::read_symlink(get_path(name), error));
  }
  return paths;
}

std::optional<RootIdentity> RootDirectory::read_identity(std::uint32_t generation) const {
  const std::set<Interval> entries = list_entries(kIdentityPrefix);
  for (auto entry = entries.upper_bound({generation, 0}); entry != entries.begin();) {
    const std::string path = get_path(format_text("{}{:x}", kIdentityPrefix, (--entry)->generation));
    std::vector<LoggedRecord> records;
    try {
      records = read_log(path);
    } catch (const Error&) {
      if (find_status(path)) throw;  // Otherwise another node or job is removing the root.
    }
    if (!records.empty())
      return RootIdentity{records[0].header.inode, records[0].header.offset, records[0].path, records[0].text};
  }
  return std::nullopt;
}

std::uint64_t RootDirectory::read_id() const {
  const std::optional<struct stat> status = find_status(path_);
  return hash_path(format_text("{} {}", read_identity().value_or(RootIdentity()).id, status ? status->st_ino : 0));
}

bool RootDirectory::discard_entry(const char* prefix, Interval interval) const {
  const std::string path = get_path(prefix, interval);
  const std::string trash_path = get_path(kTrashPrefix, interval) + '-' + prefix;
  remove_tree(trash_path);
  if (::rename(path.c_str(), trash_path.c_str()) < 0) {
    if (errno == ENOENT) return false;
    throw_file_error("rename", path);
  }
  sync_directory(path_);
  remove_tree(trash_path);
  return true;
}

// After a copy of both directories, the pointers in the copies lead to the files of the original.
std::vector<RootDirectory> find_roots(const JobLocation& job) {
  std::vector<RootDirectory> roots;
  std::set<std::string> paths;
  for (const std::string& directory : {job.working_directory, job.checkpoint_directory}) {
    const std::string path = format_text("{}/{}{:x}", directory == "/" ? "" : directory, kRootPrefix, job.series);
    if (paths.insert(path).second && is_own_directory(path)) roots.emplace_back(path);
  }
  for (std::size_t index = 0, anchor_count = roots.size(); index < anchor_count; ++index) {
    for (const std::string& path : roots[index].list_pointed_roots()) {
      if (!paths.insert(path).second || !is_own_directory(path)) continue;
      RootDirectory root(path);
      const std::optional<RootIdentity> identity = root.read_identity();
      if (!identity || identity->working_directory == job.working_directory ||
          identity->checkpoint_directory == job.checkpoint_directory)
        roots.push_back(std::move(root));
    }
  }
  return roots;
}

std::vector<RootDirectory> find_earlier_roots(const JobLocation& job) {
  std::set<std::uint64_t> series_ids;
  for (const std::string& directory : {job.working_directory, job.checkpoint_directory}) {
    if (::access(directory.c_str(), R_OK) < 0) continue;
    for (const std::string& name : list_names(directory)) {
      if (const auto numbers = parse_name<std::uint64_t>(name, kRootPrefix)) series_ids.insert(numbers->first);
    }
  }
  series_ids.erase(job.series);
  std::vector<RootDirectory> earlier_roots;
  for (const std::uint64_t series : series_ids) {
    const std::vector<RootDirectory> roots = find_roots({series, job.working_directory, job.checkpoint_directory});
    bool has_same_directories = false;
    for (const RootDirectory& root : roots) {
      const std::optional<RootIdentity> identity = root.read_identity();
      has_same_directories |= identity && identity->working_directory == job.working_directory &&
                              identity->checkpoint_directory == job.checkpoint_directory;
    }
    if (has_same_directories) earlier_roots.insert(earlier_roots.end(), roots.begin(), roots.end());
  }
  return earlier_roots;
}

// A later list of the same name adds to the earlier one.
void write_path_list(const std::string& path, const std::set<std::string>& paths) {
  std::string text;
  for (const std::string& listed_path : paths) text.append(listed_path).push_back('\0');
  const File file(path, O_WRONLY | O_CREAT | O_APPEND);
  file.write_bytes(file.read_status().st_size, std::as_bytes(std::span(text)));
  file.sync();
  sync_directory(get_parent_path(path));
}

std::set<std::string> read_path_list(const std::string& path) {
  const File file(path, O_RDONLY);
  const Bytes bytes = file.read_bytes(0, file.read_status().st_size);
  std::istringstream stream(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  std::set<std::string> paths;
  for (std::string listed_path; std::getline(stream, listed_path, '\0');) paths.insert(listed_path);
  return paths;
}

}  // namespace libra::file_journal
