#include "image/capture/proc_files.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <charconv>
#include <cstdarg>
#include <cstdio>
#include <cstring>

namespace libra::image {
namespace {

constexpr std::string_view kBlanks = " \t";

void skip_blanks(std::string_view& text) { text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size())); }

std::uint64_t parse_number_after(std::string_view word, char separator) {
  return parse_leading_number(word.substr(word.find(separator) + 1), 16);
}

}  // namespace

std::array<char, 64> format_short_path(const char* pattern, ...) {
  std::array<char, 64> path;
  std::va_list arguments;
  va_start(arguments, pattern);
  // NOLINTNEXTLINE(clang-analyzer-valist.Uninitialized)
  std::vsnprintf(path.data(), path.size(), pattern, arguments);
  va_end(arguments);
  return path;
}

std::optional<std::string_view> LineReader::read_line() {
  for (bool is_at_end = false;;) {
    char* const line = buffer_.data() + begin_;
    char* const line_end = std::find(line, buffer_.data() + end_, '\n');
    if (line_end != buffer_.data() + end_ || (is_at_end && line != line_end)) {
      *line_end = '\0';
      begin_ = std::min<std::size_t>(line_end + 1 - buffer_.data(), end_);
      return std::string_view(line, line_end);
    }
    if (is_at_end) return std::nullopt;
    std::memmove(buffer_.data(), line, end_ -= begin_);
    begin_ = 0;
    const long size = invoke_system_call(SYS_read, file_.get_descriptor(), &buffer_[end_], buffer_.size() - 1 - end_);
    if (size < 0) error_ = static_cast<int>(-size);
    is_at_end = size <= 0;
    end_ += std::max(size, 0L);
  }
}

std::string_view take_word(std::string_view& text) {
  skip_blanks(text);
  const std::string_view word = text.substr(0, text.find_first_of(kBlanks));
  text.remove_prefix(word.size());
  skip_blanks(text);
  return word;
}

std::uint64_t parse_leading_number(std::string_view text, int base) {
  if (base == 16 && text.starts_with("0x")) text.remove_prefix(2);
  const bool is_negative = text.starts_with('-');
  std::uint64_t number = 0;
  std::from_chars(text.data() + is_negative, text.data() + text.size(), number, base);
  return is_negative ? -number : number;
}

std::optional<std::uint64_t> find_labeled_number(std::string_view line, std::string_view label, int base) {
  const std::size_t position = line.find(label);
  if (position == std::string_view::npos) return std::nullopt;
  line.remove_prefix(position + label.size());
  return parse_leading_number(take_word(line), base);
}

bool is_path_of_inode(const char* path, std::uint64_t inode, struct stat& status) {
  return invoke_system_call(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0 && status.st_ino == inode;
}

// The second field is a name that can contain any character.
ProcessFields read_process_fields(pid_t pid) {
  LineReader reader(format_short_path("/proc/%d/stat", pid).data());
  ProcessFields fields{};
  while (std::optional<std::string_view> line = reader.read_line()) {
    line->remove_prefix(line->rfind(')') + 1);
    const std::string_view state = take_word(*line);
    fields.state = state.empty() ? '\0' : state.front();
    for (std::uint64_t& number : std::span(fields.numbers).subspan(4)) number = parse_leading_number(take_word(*line));
  }
  return fields;
}

std::size_t list_children(pid_t pid, std::span<pid_t> child_pids) {
  const RawFile directory(format_short_path("/proc/%d/task", pid).data());
  std::size_t count = 0;
  visit_numbered_entries(directory.get_descriptor(), [&](int thread_id) {
    LineReader list(format_short_path("/proc/%d/task/%d/children", pid, thread_id).data());
    for (std::string_view text = list.read_line().value_or(""); !text.empty() && count < child_pids.size();)
      child_pids[count++] = static_cast<pid_t>(parse_leading_number(take_word(text)));
  });
  return count;
}

MapsEntry parse_maps_entry(std::string_view line) {
  MapsEntry entry{};
  const std::string_view range = take_word(line);
  entry.begin = parse_leading_number(range, 16);
  entry.end = parse_number_after(range, '-');
  entry.permissions = take_word(line);
  entry.file_offset = parse_leading_number(take_word(line), 16);
  const std::string_view device = take_word(line);
  entry.device = makedev(parse_leading_number(device, 16), parse_number_after(device, ':'));
  entry.inode = parse_leading_number(take_word(line));
  entry.name = line;
  return entry;
}

}  // namespace libra::image
