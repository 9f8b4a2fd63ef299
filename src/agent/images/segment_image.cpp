#include "agent/images/segment_image.h"

#include <sys/eventfd.h>

#include "storage/record_frame.h"
#include "transport/rank_inheritance.h"

namespace libra {
namespace {

constexpr std::uint64_t kMaxExtentSize = kMiB;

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

Bytes copy_segment(const NodeSegment& segment, const std::stop_token& stop) {
  const std::vector<Extent> extents = list_used_extents(segment);
  std::size_t image_size = 0;
  for (const Extent& extent : extents) image_size += sizeof extent + extent.byte_count;
  Bytes image;
  image.reserve(image_size);
  for (const Extent& extent : extents) {
    if (stop.stop_requested()) break;
    codec::write_bytes(image, view_bytes(extent));
    image.resize(image.size() + extent.byte_count);
    const MutableByteView bytes = std::span(image).last(extent.byte_count);
    if (::pread(segment.get_memory_descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(extent.offset)) !=
        std::ssize(bytes))
      throw_system_error("copy the segment");
  }
  return image;
}

NodeSegment restore_segment(const storage::ReadableFile& image) {
  Extent extent;
  const auto read_extent = [&](std::uint64_t position) {
    image.read_bytes(position, std::as_writable_bytes(std::span(&extent, 1)));
    if (extent.byte_count > kMaxExtentSize)
      storage::throw_damage(image.get_path(), "an extent of its segment is too large");
  };
  read_extent(image.get_byte_count() - sizeof extent);
  FileDescriptor file = create_memory_file(kSegmentFileName, extent.offset);
  Bytes bytes;
  for (std::uint64_t position = 0; position < image.get_byte_count(); position += sizeof extent + extent.byte_count) {
    read_extent(position);
    bytes.resize(extent.byte_count);
    image.read_bytes(position + sizeof extent, bytes);
    if (::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(extent.offset)) != std::ssize(bytes))
      throw_system_error("restore the segment");
  }
  FileDescriptor doorbell(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  NodeSegment segment = NodeSegment::attach(std::move(file), std::move(doorbell));
  forget_saved_processes(segment);
  return segment;
}

}  // namespace libra
