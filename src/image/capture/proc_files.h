// Readers for /proc that do not allocate, and bypass any interposed function.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <span>
#include <string_view>

#include "image/system_call.h"

namespace libra::image {

using PathBuffer = std::array<char, PATH_MAX + 16>;

inline constexpr std::string_view kDeletedSuffix = " (deleted)";

[[gnu::format(printf, 1, 2)]] std::array<char, 64> format_short_path(const char* pattern, ...);

// A file that is open for reading.
class RawFile {
 public:
  explicit RawFile(const char* path)
      : result_(invoke_system_call(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {}
  RawFile(const RawFile&) = delete;
  RawFile& operator=(const RawFile&) = delete;
  ~RawFile() {
    if (result_ >= 0) invoke_system_call(SYS_close, result_);
  }

  // The negated error number if the file could not be opened.
  int get_descriptor() const { return static_cast<int>(result_); }

 private:
  long result_;
};

class LineReader {
 public:
  explicit LineReader(const char* path) : file_(path) {}

  // The line is null-terminated, and valid until the next call. Returns nothing at the end, or after an error.
  std::optional<std::string_view> read_line();
  int get_error() const { return file_.get_descriptor() < 0 ? -file_.get_descriptor() : error_; }

 private:
  RawFile file_;
  int error_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::array<char, 4 * PATH_MAX> buffer_;
};

// Removes the first word and the blanks around it from `text`.
std::string_view take_word(std::string_view& text);
// Returns the number at the start of `text`, or 0.
std::uint64_t parse_leading_number(std::string_view text, int base = 10);
// The same for what follows `label` in `line`.
std::optional<std::uint64_t> find_labeled_number(std::string_view line, std::string_view label, int base = 10);

// Whether `path` leads to the file with this inode. Layered file systems report different devices for one file.
bool is_path_of_inode(const char* path, std::uint64_t inode, struct stat& status);

// The fields of /proc/PID/stat, by their numbers in proc(5). All are 0 if it cannot be read.
struct ProcessFields {
  char state;
  std::array<std::uint64_t, 53> numbers;
};

ProcessFields read_process_fields(pid_t pid);
// Returns their number, up to the size of `child_pids`.
std::size_t list_children(pid_t pid, std::span<pid_t> child_pids);

// Calls `visit` with the number of each entry of the open directory whose name is one.
template <typename Visitor>
void visit_numbered_entries(int directory, Visitor visit) {
  alignas(dirent64) std::array<char, 4096> buffer;
  invoke_system_call(SYS_lseek, directory, 0, SEEK_SET);
  for (long size = 0; (size = invoke_system_call(SYS_getdents64, directory, buffer.data(), buffer.size())) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      if (entry->d_name[0] != '.') visit(static_cast<int>(parse_leading_number(entry->d_name)));
      offset += entry->d_reclen;
    }
  }
}

// Calls `visit` with the id of each child of the process, zombies included.
template <typename Visitor>
void visit_children(pid_t pid, Visitor visit) {
  std::array<pid_t, 64> child_pids{};
  for (const pid_t child_pid : std::span(child_pids).first(list_children(pid, child_pids))) visit(child_pid);
}

// A line of /proc/self/maps.
struct MapsEntry {
  std::uintptr_t begin;
  std::uintptr_t end;
  std::string_view permissions;
  std::uint64_t file_offset;
  std::uint64_t device;
  std::uint64_t inode;
  std::string_view name;

  bool is_vdso() const { return name == "[vdso]"; }
  // These belong to one kernel, and no process can create them.
  bool is_kernel_mapping() const { return is_vdso() || name.starts_with("[vvar"); }
  bool is_outside_user_space() const { return static_cast<std::intptr_t>(begin) < 0; }
};

MapsEntry parse_maps_entry(std::string_view line);

}  // namespace libra::image
