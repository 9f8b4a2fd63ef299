#include "image/capture/image_writer.h"

#include <sys/mman.h>

#include <algorithm>

#include "image/capture/proc_files.h"

namespace libra::image {
namespace {

constexpr std::size_t kBatchPageCount = 2048;
constexpr std::size_t kTableAlignment = 8;

// `entry` is from /proc/self/pagemap. Such a page is present or swapped out, and is not the file's.
bool is_modified(std::uint64_t entry) {
  constexpr int kGuardBit = 58, kFileBit = 61, kSwappedBit = 62;
  return entry >> kSwappedBit != 0 && (entry >> kFileBit & 1) == 0 && (entry >> kGuardBit & 1) == 0;
}

bool is_zero_page(std::uintptr_t address) {
  const auto* const words = reinterpret_cast<const std::uint64_t*>(address);
  return words[0] == 0 && std::memcmp(words, words + 1, kPageSize - sizeof *words) == 0;
}

// A page beyond the end of a mapped file raises SIGBUS, but only fails a system call.
bool is_readable(std::uintptr_t address) {
  constexpr int kInvalidOperation = -1;
  return invoke_system_call(SYS_rt_sigprocmask, kInvalidOperation, address, 0, sizeof(std::uint64_t)) != -EFAULT;
}

class ImageWriter {
 public:
  ImageWriter(ImageTables& tables, ImageOutput& output, std::uint64_t file_offset, Refusal& refusal)
      : tables_(tables), output_(output), file_offset_(file_offset), refusal_(refusal) {}

  std::uint64_t write_image() {
    append_pages();
    for (DescriptorRecord& record : tables_.descriptors) append_deleted_file(record);
    ImageHeader& header = tables_.header;
    header.text = append_table(tables_.text.get_bytes());
    header.mapped_files = append_table(tables_.mapped_files.get_bytes());
    header.mappings = append_table(tables_.mappings.get_bytes());
    header.page_runs = append_table(tables_.page_runs.get_bytes());
    header.descriptors = append_table(tables_.descriptors.get_bytes());
    header.file_locks = append_table(tables_.file_locks.get_bytes());
    header.epoll_watches = append_table(tables_.epoll_watches.get_bytes());
    header.lock_owner_ids = append_table(tables_.lock_owner_ids.get_bytes());
    if (tables_.has_overflowed()) refusal_.record("the memory has more than 1,048,576 separate ranges of used pages");
    const std::uint64_t byte_count = std::exchange(position_, 0);
    append_bytes(view_bytes(header));
    append_bytes(std::span(kZeros).subspan(sizeof header));
    return byte_count;
  }

 private:
  static constexpr std::array<std::byte, kPageSize> kZeros{};

  void append_pages() {
    const RawFile page_map("/proc/self/pagemap");
    for (std::size_t index = 0; index < tables_.mappings.size() && !refusal_; ++index) {
      const MappingRecord& mapping = tables_.mappings[index];
      const PageSelection selection = tables_.page_selections[index];
      if (selection == PageSelection::kNone) continue;
      const bool is_protected = (mapping.protection & PROT_READ) == 0;
      if (is_protected) set_protection(mapping, mapping.protection | PROT_READ);
      const std::uintptr_t end = mapping.address + mapping.byte_count;
      for (std::uintptr_t address = mapping.address; address < end && !refusal_;
           address += kBatchPageCount * kPageSize) {
        append_batch(mapping, selection, page_map, address, std::min(kBatchPageCount, (end - address) / kPageSize));
      }
      if (is_protected) set_protection(mapping, mapping.protection);
    }
  }

  void set_protection(const MappingRecord& mapping, int protection) {
    const long result = invoke_system_call(SYS_mprotect, mapping.address, mapping.byte_count, protection);
    if (result < 0) refusal_.record_error("read", "a protected mapping", -result);
  }

  void append_batch(const MappingRecord& mapping, PageSelection selection, const RawFile& page_map,
                    std::uintptr_t address, std::size_t page_count) {
    std::array<std::uint64_t, kBatchPageCount> entries;
    if (selection == PageSelection::kModified) {
      const long size = static_cast<long>(page_count * sizeof entries[0]);
      const long result = invoke_system_call(SYS_pread64, page_map.get_descriptor(), entries.data(), size,
                                             address / kPageSize * sizeof entries[0]);
      if (result != size) return refusal_.record_error("read", "/proc/self/pagemap", result < 0 ? -result : EIO);
    }
    const auto is_needed = [&](std::size_t index) {
      const std::uintptr_t page = address + index * kPageSize;
      if (selection == PageSelection::kModified && !is_modified(entries[index])) return false;
      if (selection == PageSelection::kAllReadable && !is_readable(page)) return false;
      return mapping.source != MappingSource::kZeros || !is_zero_page(page);
    };
    for (std::size_t begin = 0, end = 0; begin < page_count; begin = ++end) {
      while (end < page_count && is_needed(end)) ++end;
      if (end > begin) append_run(mapping, address + begin * kPageSize, (end - begin) * kPageSize);
    }
  }

  void append_run(const MappingRecord& mapping, std::uintptr_t address, std::size_t byte_count) {
    PageRun* const previous = tables_.page_runs.size() == 0 ? nullptr : tables_.page_runs.end() - 1;
    if (previous != nullptr && address != mapping.address && previous->address + previous->data.byte_count == address) {
      previous->data.byte_count += byte_count;
    } else {
      tables_.page_runs.append({address, {position_, byte_count}});
    }
    append_bytes({reinterpret_cast<const std::byte*>(address), byte_count});
  }

  // The descriptor may be open for writing only.
  void append_deleted_file(DescriptorRecord& record) {
    if (record.kind != DescriptorKind::kDeletedFile || record.contents.byte_count == 0) return;
    record.contents.offset = position_;
    const RawFile source(format_short_path("/proc/self/fd/%d", record.descriptor).data());
    std::array<std::byte, 32 * kKiB> chunk;
    for (std::uint64_t rest = record.contents.byte_count; rest > 0 && !refusal_;) {
      const long size =
          invoke_system_call(SYS_read, source.get_descriptor(), chunk.data(), std::min(rest, chunk.size()));
      if (size <= 0) return refusal_.record_error("read", &tables_.text[record.path], size < 0 ? -size : EIO);
      append_bytes(std::span(chunk).first(size));
      rest -= size;
    }
  }

  Extent append_table(ByteView bytes) {
    append_bytes(std::span(kZeros).first(-position_ % kTableAlignment));
    const Extent extent{position_, bytes.size()};
    append_bytes(bytes);
    return extent;
  }

  void append_bytes(ByteView bytes) {
    const int error_number = refusal_ ? 0 : output_.write_bytes(bytes, file_offset_ + position_);
    if (error_number != 0) refusal_.record_error("write", "the image", error_number);
    position_ += bytes.size();
  }

  ImageTables& tables_;
  ImageOutput& output_;
  std::uint64_t file_offset_;
  Refusal& refusal_;
  std::uint64_t position_ = kPageSize + round_up(tables_.header.wrapper_image.byte_count, kPageSize);
};

}  // namespace

// The margin covers the header, and what the saving thread itself touches after the inspection.
std::uint64_t compute_max_image_size(const ImageTables& tables) {
  constexpr std::uint64_t kMargin = 4 * kMiB;
  return kMargin + tables.max_data_byte_count + tables.max_data_byte_count / kPageSize * sizeof(PageRun) +
         tables.text.size() + tables.mapped_files.get_bytes().size() + tables.mappings.get_bytes().size() +
         tables.descriptors.get_bytes().size() + tables.epoll_watches.get_bytes().size();
}

std::uint64_t write_image(ImageTables& tables, ImageOutput& output, std::uint64_t file_offset, Refusal& refusal) {
  // This thread may have displaced the agent, which has yet to ask the other ranks for their copies.
  invoke_system_call(SYS_sched_yield);
  output.set_max_size(file_offset + tables.header.wrapper_image.byte_count + compute_max_image_size(tables));
  return ImageWriter(tables, output, file_offset, refusal).write_image();
}

}  // namespace libra::image
