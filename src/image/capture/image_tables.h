#pragma once

#include <string_view>

#include "base/bytes.h"
#include "image/capture/fixed_vector.h"
#include "image/capture/inheritance.h"
#include "image/image_format.h"

namespace libra::image {

enum class PageSelection : std::uint8_t {
  kNone,
  kModified,
  kAllModified,  // the same, but the page map need not be read
  kAllReadable
};

// The description of a frozen process. It lies in a mapping of its own, which is not part of the image.
struct ImageTables {
  static constexpr std::size_t kMaxMappingCount = 1 << 16;
  static constexpr std::size_t kMaxDescriptorCount = 1 << 16;

  struct FileIdentity {
    std::uint64_t device;
    std::uint64_t inode;

    bool operator==(const FileIdentity&) const = default;
  };

  TextOffset add_text(std::string_view value) {
    const auto offset = static_cast<TextOffset>(text.size());
    for (const char character : value) text.append(character);
    text.append('\0');
    return offset;
  }

  bool has_overflowed() const {
    return text.has_overflowed() || mapped_files.has_overflowed() || mappings.has_overflowed() ||
           page_runs.has_overflowed() || descriptors.has_overflowed() || file_locks.has_overflowed() ||
           epoll_watches.has_overflowed() || lock_owner_ids.has_overflowed();
  }

  ImageHeader header;
  bool is_wrapper;
  std::uintptr_t output_address;      // of another mapping that is not part of the image
  std::uint64_t max_data_byte_count;  // of the pages and the deleted files
  FixedVector<char, 4 * kMiB> text;
  FixedVector<MappedFileRecord, 1 << 14> mapped_files;
  FixedVector<MappingRecord, kMaxMappingCount> mappings;
  FixedVector<PageSelection, kMaxMappingCount> page_selections;  // by mapping
  FixedVector<PageRun, 1 << 20> page_runs;
  FixedVector<DescriptorRecord, kMaxDescriptorCount> descriptors;
  FixedVector<FileIdentity, kMaxDescriptorCount> descriptor_files;  // by DescriptorRecord
  FixedVector<FileLockRecord, 1 << 12> file_locks;
  FixedVector<EpollWatchRecord, kMaxDescriptorCount> epoll_watches;
  FixedVector<pid_t, 1 << 12> lock_owner_ids;
};

}  // namespace libra::image
