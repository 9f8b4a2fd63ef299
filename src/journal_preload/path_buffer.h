#pragma once

#include <linux/limits.h>

#include <cstdint>
#include <string_view>

namespace libra::file_journal {

// A path of fixed capacity. One that does not fit is cut above PATH_MAX, so every system call rejects it.
class PathBuffer {
 public:
  const char* get_text() const { return text_; }
  std::string_view get_view() const { return {text_, size_}; }
  std::size_t get_size() const { return size_; }

  PathBuffer& resize(std::size_t size);
  PathBuffer& assign(std::string_view text) { return resize(0).append(text); }
  PathBuffer& append(std::string_view text);
  PathBuffer& append_name(std::string_view name);
  PathBuffer& append_number(std::uint64_t number, unsigned base = 16);
  // The root directory is its own parent.
  PathBuffer& remove_name();

  // Each returns a negated error number, or 0.
  long assign_link_target(int directory, const char* path);
  long assign_descriptor_path(int descriptor);
  // Assigns the canonical path of the directory entry that `path` names, which need not exist.
  long assign_entry_path(int directory, const char* path);

 private:
  char text_[PATH_MAX + 1]{};
  std::size_t size_ = 0;
};

// The path in /proc that opens the file of a descriptor again.
class DescriptorLink {
 public:
  // A `pid` of 0 is the calling thread.
  explicit DescriptorLink(int descriptor, int pid = 0);

  const char* get_text() const { return text_; }

 private:
  char text_[48];
};

}  // namespace libra::file_journal
