#include "journal_preload/path_buffer.h"

#include <algorithm>
#include <cstring>

#include "journal_preload/system_calls.h"

namespace libra::file_journal {
namespace {

// Both return the end of their output.
char* write_text(char* output, std::string_view text) { return std::ranges::copy(text, output).out; }

char* write_number(char* output, std::uint64_t number, unsigned base) {
  if (number >= base) output = write_number(output, number / base, base);
  *output = "0123456789abcdef"[number % base];
  return output + 1;
}

}  // namespace

PathBuffer& PathBuffer::resize(std::size_t size) {
  size_ = size;
  text_[size] = '\0';
  return *this;
}

PathBuffer& PathBuffer::append(std::string_view text) {
  const std::size_t size = std::min(text.size(), PATH_MAX - size_);
  std::memmove(text_ + size_, text.data(), size);
  return resize(size_ + size);
}

PathBuffer& PathBuffer::append_name(std::string_view name) { return append(get_view() == "/" ? "" : "/").append(name); }

PathBuffer& PathBuffer::append_number(std::uint64_t number, unsigned base) {
  char digits[24];
  return append({digits, write_number(digits, number, base)});
}

PathBuffer& PathBuffer::remove_name() { return resize(std::max<std::size_t>(get_view().rfind('/'), 1)); }

long PathBuffer::assign_link_target(int directory, const char* path) {
  const long size = invoke_system_call(SYS_readlinkat, directory, path, +text_, PATH_MAX);
  resize(std::max(size, 0L));
  return std::min(size, 0L);
}

long PathBuffer::assign_descriptor_path(int descriptor) {
  if (const long error = assign_link_target(AT_FDCWD, DescriptorLink(descriptor).get_text())) return error;
  return text_[0] == '/' ? 0 : -ENOENT;
}

long PathBuffer::assign_entry_path(int directory, const char* path) {
  std::string_view name(path);
  while (name.ends_with('/')) name.remove_suffix(1);
  const std::size_t parent_size = name.rfind('/') + 1;
  name.remove_prefix(parent_size);
  if (name.empty() || name == "." || name == "..") return -EINVAL;
  const RawFile parent(directory, assign({path, parent_size}).append(".").get_text(), O_PATH | O_DIRECTORY);
  if (parent.get_error() != 0) return parent.get_error();
  if (const long error = assign_descriptor_path(parent.get())) return error;
  return append_name(name).get_size() < PATH_MAX ? 0 : -ENAMETOOLONG;
}

DescriptorLink::DescriptorLink(int descriptor, int pid) {
  char* end = write_text(text_, "/proc/");
  end = pid == 0 ? write_text(end, "thread-self") : write_number(end, pid, 10);
  *write_number(write_text(end, "/fd/"), descriptor, 10) = '\0';
}

}  // namespace libra::file_journal
