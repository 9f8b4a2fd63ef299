#include "agent/images/segment_image.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include "storage/record_frame.h"
#include "transport/rank_inheritance.h"

namespace libra {
namespace {

constexpr std::uint64_t kMaxExtentSize = kMiB;
constexpr std::uint64_t kAlignment = 4 * kKiB;

// The last extent is empty, and its offset is the size of the segment's file.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
};

std::vector<Extent> list_used_extents(const NodeSegment& segment) {
  const int file = segment.get_memory_descriptor();
  std::vector<Extent> extents;
  for (off_t offset = 0; (offset = ::lseek(file, offset, SEEK_DATA)) >= 0;) {
    const off_t end_offset = check_system_call(::lseek(file, offset, SEEK_HOLE), "find the used pages of the segment");
    while (offset < end_offset) {
      const auto [is_used, run_size] = segment.classify_bytes(offset);
      const std::uint64_t byte_count =
          std::min<std::uint64_t>({kMaxExtentSize, run_size, std::uint64_t(end_offset - offset)});
      if (is_used) extents.push_back({static_cast<std::uint64_t>(offset), byte_count});
      offset += static_cast<off_t>(byte_count);
    }
  }
  if (errno != ENXIO) throw_system_error("find the used pages of the segment");
  extents.push_back({static_cast<std::uint64_t>(check_system_call(::lseek(file, 0, SEEK_END), "lseek")), 0});
  return extents;
}

// The table is followed by the number of its entries.
std::vector<Extent> read_extent_table(const storage::ReadableFile& image) {
  std::uint64_t count = 0;
  const std::uint64_t table_end = image.get_byte_count() - sizeof count;
  image.read_bytes(table_end, std::as_writable_bytes(std::span(&count, 1)));
  if (count == 0 || count > table_end / sizeof(Extent))
    storage::throw_damage(image.get_path(), format_text("its segment has {} extents", count));
  std::vector<Extent> extents(count);
  image.read_bytes(table_end - count * sizeof(Extent), std::as_writable_bytes(std::span(extents)));
  return extents;
}

void write_bytes(const FileDescriptor& file, std::uint64_t offset, ByteView bytes, const char* action) {
  errno = ENOSPC;  // of a short write
  if (::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes))
    throw_system_error(action);
}

void forget_saved_processes(const NodeSegment& segment) {
  for (int local_index = 0; local_index < segment.get_local_rank_count(); ++local_index) {
    RankStatus& status = segment.get_rank_status(local_index);
    status.pid = 0;
    status.core_number = 0;
    status.next_move_time = TimePoint();
    status.meter.clear_durations();
    segment.get_doorbell(local_index).is_unreachable = false;
  }
}

}  // namespace

std::uint64_t estimate_segment_image_size(const NodeSegment& segment) {
  struct stat status {};
  return (::fstat(segment.get_memory_descriptor(), &status) < 0 ? 0 : status.st_blocks * S_BLKSIZE) + kMiB;
}

// The padding is written too, so that the image has no bytes of an earlier one.
std::uint64_t copy_segment(const NodeSegment& segment, const FileDescriptor& output, const std::stop_token& stop) {
  const std::vector<Extent> extents = list_used_extents(segment);
  std::uint64_t position = 0;
  const auto append_bytes = [&](ByteView bytes) {
    write_bytes(output, std::exchange(position, position + bytes.size()), bytes, "copy the segment");
  };
  Bytes bytes;
  for (const Extent& extent : extents) {
    if (stop.stop_requested()) break;
    bytes.resize(extent.byte_count);
    if (::pread(segment.get_memory_descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(extent.offset)) !=
        std::ssize(bytes))
      throw_system_error("copy the segment");
    bytes.resize(round_up(extent.byte_count, kAlignment));
    append_bytes(bytes);
  }
  append_bytes(std::as_bytes(std::span(extents)));
  append_bytes(encode(std::uint64_t{extents.size()}));
  return position;
}

NodeSegment restore_segment(const storage::ReadableFile& image) {
  const std::vector<Extent> extents = read_extent_table(image);
  FileDescriptor file = create_memory_file(kSegmentFileName, extents.back().offset);
  Bytes bytes;
  std::uint64_t position = 0;
  for (const Extent& extent : extents) {
    if (extent.byte_count > kMaxExtentSize)
      storage::throw_damage(image.get_path(), "an extent of its segment is too large");
    bytes.resize(extent.byte_count);
    image.read_bytes(std::exchange(position, position + round_up(extent.byte_count, kAlignment)), bytes);
    write_bytes(file, extent.offset, bytes, "restore the segment");
  }
  FileDescriptor doorbell(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  NodeSegment segment = NodeSegment::attach(std::move(file), std::move(doorbell));
  forget_saved_processes(segment);
  return segment;
}

NodeSegment reattach_segment(const NodeSegment& segment) {
  const auto duplicate = [](int descriptor) {
    return FileDescriptor(check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "duplicate a segment's file"));
  };
  NodeSegment copy = NodeSegment::attach(duplicate(segment.get_memory_descriptor()),
                                         duplicate(segment.get_agent_doorbell_descriptor()));
  for (int local_index = 0; local_index < copy.get_local_rank_count(); ++local_index)
    copy.get_rank_status(local_index).meter.clear_durations();
  return copy;
}

}  // namespace libra
