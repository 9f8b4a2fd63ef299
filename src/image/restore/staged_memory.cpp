#include "image/restore/staged_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"
#include "image/capture/proc_files.h"
#include "image/restore/lock_owner_search.h"
#include "image/restore/mapped_files.h"

namespace libra::image {
namespace {

// Page tables move as a whole, and huge pages stay intact, between addresses that are equal modulo this.
constexpr std::size_t kHugePageSize = 2 * kMiB;
// It stays in the cache between the read and the search for locks.
constexpr std::size_t kChunkSize = 512 * kKiB;
// The stack, the code and the handover; and a system call for each mapping.
constexpr std::size_t kFixedWorkSize = 256 * kKiB;
constexpr std::size_t kWorkSizePerMapping = 64;

AddressRange get_range(const MappingRecord& mapping) { return {mapping.address, mapping.address + mapping.byte_count}; }

struct OwnMappings {
  std::vector<AddressRange> all;
  std::vector<AddressRange> kernel;
  std::uintptr_t vdso_address = 0;
};

OwnMappings list_own_mappings() {
  OwnMappings mappings;
  LineReader reader("/proc/self/maps");
  while (const auto line = reader.read_line()) {
    const MapsEntry entry = parse_maps_entry(*line);
    if (entry.is_outside_user_space()) continue;
    mappings.all.push_back({entry.begin, entry.end});
    if (entry.is_kernel_mapping()) mappings.kernel.push_back({entry.begin, entry.end});
    if (entry.is_vdso()) mappings.vdso_address = entry.begin;
  }
  if (reader.get_error() != 0) throw_error(ErrorClass::kOther, "cannot read /proc/self/maps");
  return mappings;
}

// The middle of the largest gap is far from any heap or stack that grows.
std::uintptr_t find_free_address(std::vector<AddressRange> ranges, std::size_t byte_count) {
  std::ranges::sort(ranges, {}, &AddressRange::begin);
  AddressRange gap{};
  std::uintptr_t end = 0;
  for (const AddressRange& range : ranges) {
    if (range.begin > end && range.begin - end > gap.get_size()) gap = {end, range.begin};
    end = std::max(end, range.end);
  }
  if (gap.get_size() / 2 < byte_count)
    throw_error(ErrorClass::kNoMemory, "no {} bytes of address space are free", byte_count);
  return round_up(gap.begin + (gap.get_size() - byte_count) / 2, kHugePageSize);
}

void map_at(std::uintptr_t address, std::size_t byte_count, int protection, int flags, int file, std::uint64_t offset) {
  flags |= MAP_FIXED_NOREPLACE | (file < 0 ? MAP_ANONYMOUS : 0);
  void* const expected = reinterpret_cast<void*>(address);
  if (::mmap(expected, byte_count, protection, flags, file, static_cast<off_t>(offset)) == expected) return;
  throw_system_error(format_text("map {} bytes of the image", byte_count));
}

class MappingBuilder {
 public:
  MappingBuilder(const ImageFile& image, const std::vector<InheritedFile>& inherited_files, std::string copy_directory)
      : image_(image),
        inherited_files_(inherited_files),
        copy_directory_(std::move(copy_directory)),
        mapped_files_(image.read_table<MappedFileRecord>(image.get_header().mapped_files)),
        runs_(image.read_table<PageRun>(image.get_header().page_runs)),
        lock_search_(image.read_table<pid_t>(image.get_header().lock_owner_ids)) {}

  void build_mapping(const MappingRecord& mapping, std::uintptr_t address) {
    auto run = std::ranges::lower_bound(runs_, mapping.address, {}, &PageRun::address);
    const auto has_run = [&] { return run != runs_.end() && run->address < get_range(mapping).end; };
    const int protection = has_run() ? PROT_READ | PROT_WRITE : mapping.protection;
    map_at(address, mapping.byte_count, protection, mapping.flags, open_source(mapping), mapping.file_offset);
    const MutableByteView bytes(reinterpret_cast<std::byte*>(address), mapping.byte_count);
    for (int advice = 0; advice < 64; ++advice) {
      if ((mapping.advice_bits >> advice & 1) != 0) ::madvise(bytes.data(), bytes.size(), advice);
    }
    for (; has_run(); ++run, ++read_run_count_) read_run(*run, mapping, bytes);
    if (protection == mapping.protection) return;
    check_system_call(::mprotect(bytes.data(), bytes.size(), mapping.protection), "protect a mapping of the image");
  }

  bool has_read_all_runs() const { return read_run_count_ == runs_.size(); }
  std::vector<pid_t> list_lock_owners() const { return lock_search_.list_owners(); }

 private:
  int open_source(const MappingRecord& mapping) {
    if (mapping.source == MappingSource::kZeros) return -1;
    if (mapping.source == MappingSource::kInheritedFile) {
      return find_inherited_file(inherited_files_, image_.get_text(mapping.source_index)).descriptor;
    }
    if (mapping.source_index >= mapped_files_.size()) throw_malformed_image("file index");
    if (!open_file_ || open_file_index_ != mapping.source_index) {
      const MappedFileRecord& record = mapped_files_[open_file_index_ = mapping.source_index];
      open_file_ = open_mapped_file(image_.get_text(record.path), record, copy_directory_);
    }
    if ((mapping.protection & PROT_EXEC) == 0) return open_file_.get();
    executable_copy_ = copy_unless_executable(open_file_);
    return executable_copy_ ? executable_copy_.get() : open_file_.get();
  }

  void read_run(const PageRun& run, const MappingRecord& mapping, MutableByteView bytes) {
    const std::uint64_t start = run.address - mapping.address;
    if (start > bytes.size() || run.data.byte_count > bytes.size() - start || run.data.byte_count % kPageSize != 0) {
      throw_malformed_image("page run");
    }
    const MutableByteView pages = bytes.subspan(start, run.data.byte_count);
    // A lock can reach into a page that the next read fills, or that is beyond the end of a file.
    const ByteView lock_bounds = mapping.source == MappingSource::kZeros ? bytes : pages;
    std::size_t searched_size = 0;
    for (std::size_t offset = 0; offset < pages.size(); offset += kChunkSize) {
      const MutableByteView chunk = pages.subspan(offset, std::min(kChunkSize, pages.size() - offset));
      ::madvise(chunk.data(), chunk.size(), MADV_POPULATE_WRITE);
      image_.read_bytes(run.data.offset + offset, chunk);
      const std::size_t read_size = offset + chunk.size();
      const std::size_t search_end = read_size == pages.size() ? read_size : read_size - kPageSize;
      lock_search_.search_memory(pages.subspan(searched_size, search_end - searched_size), lock_bounds);
      searched_size = search_end;
    }
  }

  const ImageFile& image_;
  const std::vector<InheritedFile>& inherited_files_;
  std::string copy_directory_;
  std::vector<MappedFileRecord> mapped_files_;
  std::vector<PageRun> runs_;
  std::size_t read_run_count_ = 0;
  FileDescriptor open_file_;
  FileDescriptor executable_copy_;
  std::uint32_t open_file_index_ = 0;
  LockOwnerSearch lock_search_;
};

// The vDSO finds the kernel's data pages at a fixed distance.
void plan_kernel_moves(const OwnMappings& own, std::span<const MappingRecord> mappings, std::uintptr_t destination,
                       StagedMemory& memory) {
  memory.vdso_address = own.vdso_address;
  if (own.kernel.empty()) return;
  const AddressRange range{own.kernel.front().begin, own.kernel.back().end};
  if (std::ranges::none_of(mappings,
                           [&](const MappingRecord& mapping) { return get_range(mapping).overlaps(range); })) {
    return memory.retained_ranges.push_back(range);
  }
  for (const AddressRange& part : own.kernel)
    memory.kernel_moves.push_back({part, destination + part.begin - range.begin});
  memory.vdso_address += destination - range.begin;
}

}  // namespace

StagedMemory stage_memory(const ImageFile& image, const std::vector<InheritedFile>& inherited_files,
                          const std::string& copy_directory, const std::function<void()>& prepare_files) {
  const ImageHeader& header = image.get_header();
  const auto mappings = image.read_table<MappingRecord>(header.mappings);
  const OwnMappings own = list_own_mappings();
  const std::size_t work_size = round_up(kFixedWorkSize + header.epoll_watches.byte_count +
                                             header.lock_owner_ids.byte_count + mappings.size() * kWorkSizePerMapping,
                                         kPageSize);
  // The area has the kernel's mappings, the work range and the image's mappings, with gaps so that none merge.
  std::size_t area_size = kHugePageSize + work_size;
  std::vector<std::size_t> offsets;
  std::vector<AddressRange> used_ranges = own.all;
  for (const MappingRecord& mapping : mappings) {
    area_size += kPageSize;
    if (mapping.byte_count >= kHugePageSize) area_size += (mapping.address - area_size) % kHugePageSize;
    offsets.push_back(area_size);
    area_size += mapping.byte_count;
    used_ranges.push_back(get_range(mapping));
  }
  const std::uintptr_t area = find_free_address(std::move(used_ranges), area_size);
  StagedMemory memory{.retained_ranges = {{area, area + area_size}},
                      .work_range = {area + kHugePageSize, area + kHugePageSize + work_size}};
  map_at(memory.work_range.begin, work_size, PROT_READ | PROT_WRITE, MAP_PRIVATE, -1, 0);
  plan_kernel_moves(own, mappings, area, memory);
  MappingBuilder builder(image, inherited_files, copy_directory);
  const auto build_mappings = [&](bool is_anonymous) {
    for (std::size_t index = 0; index < mappings.size(); ++index) {
      if ((mappings[index].source == MappingSource::kZeros) == is_anonymous)
        builder.build_mapping(mappings[index], area + offsets[index]);
    }
  };
  build_mappings(true);
  prepare_files();
  build_mappings(false);
  if (!builder.has_read_all_runs()) throw_malformed_image("page run");
  for (std::size_t index = 0; index < mappings.size(); ++index) {
    const std::uintptr_t address = area + offsets[index];
    memory.image_moves.push_back({{address, address + mappings[index].byte_count}, mappings[index].address});
  }
  memory.lock_owner_ids = builder.list_lock_owners();
  return memory;
}

const InheritedFile& find_inherited_file(std::span<const InheritedFile> files, std::string_view name) {
  const auto file = std::ranges::find(files, name, &InheritedFile::name);
  if (file == files.end()) throw_error(ErrorClass::kOther, "the image needs the agent's file \"{}\"", name);
  return *file;
}

}  // namespace libra::image
