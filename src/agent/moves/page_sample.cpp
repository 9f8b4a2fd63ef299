#include "agent/moves/page_sample.h"

#include <fcntl.h>

#include <array>

#include "base/checksum.h"
#include "image/capture/proc_files.h"
#include "image/image_format.h"

namespace libra {
namespace {

using image::kPageSize;

constexpr int kMaxProcessCount = 4;
constexpr std::uint64_t kPageCountPerProcess = 64;
constexpr int kMinComparedPageCount = 16;
constexpr Duration kFirstSampleDelay = std::chrono::seconds(2);
constexpr Duration kSampleInterval = std::chrono::seconds(10);

std::string get_process_path(pid_t pid, const char* name) { return format_text("/proc/{}/{}", pid, name); }

class ProcessMemory {
 public:
  explicit ProcessMemory(pid_t pid)
      : memory_(::open(get_process_path(pid, "mem").c_str(), O_RDONLY | O_CLOEXEC)),
        page_map_(::open(get_process_path(pid, "pagemap").c_str(), O_RDONLY | O_CLOEXEC)) {}

  // Reading any other page than a resident anonymous one could block.
  std::optional<std::uint64_t> compute_page_checksum(std::uint64_t address) const {
    constexpr int kFileBit = 61, kPresentBit = 63;
    std::uint64_t entry = 0;
    std::ignore =
        ::pread(page_map_.get(), &entry, sizeof entry, static_cast<off_t>(address / kPageSize * sizeof entry));
    std::array<std::byte, kPageSize> page;
    if ((entry >> kPresentBit & 1) == 0 || (entry >> kFileBit & 1) != 0 ||
        ::pread(memory_.get(), page.data(), page.size(), static_cast<off_t>(address)) != std::ssize(page))
      return std::nullopt;
    return compute_checksum(page);
  }

 private:
  FileDescriptor memory_;
  FileDescriptor page_map_;
};

std::uint64_t read_resident_page_count(pid_t pid) {
  image::LineReader reader(get_process_path(pid, "statm").c_str());
  std::string_view line = reader.read_line().value_or("");
  image::take_word(line);
  return image::parse_leading_number(image::take_word(line));
}

// At equal distances in the private writable mappings. The stacks of threads are mostly not resident, so there are
// more candidates than samples.
std::vector<std::uint64_t> select_addresses(pid_t pid, std::uint64_t resident_page_count) {
  constexpr std::uint64_t kMaxCandidateCount = 16 * kPageCountPerProcess;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
  std::uint64_t page_count = 0;
  image::LineReader reader(get_process_path(pid, "maps").c_str());
  while (const auto line = reader.read_line()) {
    if (line->find(" rw-p ") == std::string_view::npos) continue;
    const image::MapsEntry entry = image::parse_maps_entry(*line);
    ranges.emplace_back(entry.begin, entry.end);
    page_count += (entry.end - entry.begin) / kPageSize;
  }
  const std::uint64_t stride =
      (std::max(resident_page_count / kPageCountPerProcess, page_count / kMaxCandidateCount) | 1) * kPageSize;
  std::vector<std::uint64_t> addresses;
  std::uint64_t offset = 0;
  for (const auto& [begin, end] : ranges) {
    for (; offset < end - begin; offset += stride) addresses.push_back(begin + offset);
    offset -= end - begin;
  }
  return addresses;
}

}  // namespace

PageSample::PageSample(const std::vector<pid_t>& pids) {
  for (const pid_t pid : pids) {
    Process& process = processes_.emplace_back(Process{pid, read_resident_page_count(pid)});
    const ProcessMemory memory(pid);
    for (const std::uint64_t address : select_addresses(pid, process.resident_page_count)) {
      if (const auto checksum = memory.compute_page_checksum(address)) process.checksums[address] = *checksum;
    }
  }
}

std::optional<double> PageSample::measure_changed_share() const {
  int page_count = 0;
  int changed_count = 0;
  for (const Process& process : processes_) {
    if (read_resident_page_count(process.pid) > 2 * process.resident_page_count) return std::nullopt;
    const ProcessMemory memory(process.pid);
    for (const auto& [address, checksum] : process.checksums) {
      const std::optional<std::uint64_t> present_checksum = memory.compute_page_checksum(address);
      page_count += present_checksum ? 1 : 0;
      changed_count += present_checksum && *present_checksum != checksum ? 1 : 0;
    }
  }
  if (page_count < kMinComparedPageCount) return std::nullopt;
  return static_cast<double>(changed_count) / page_count;
}

PageSampler::PageSampler(EventLoop& loop, const HostSegments& segments)
    : segments_(segments), timer_(loop, [this] {
        samples_.push_back(take_sample());
        if (samples_.size() > 2) samples_.pop_front();
        timer_.start_after(kSampleInterval);
      }) {}

void PageSampler::start_sampling() { timer_.start_after(kFirstSampleDelay); }

PageSample PageSampler::take_sample() const {
  const int rank_count = segments_.get_local_rank_count();
  const int process_count = std::min(rank_count, kMaxProcessCount);
  std::vector<pid_t> pids(process_count);
  for (int index = 0; index < process_count; ++index)
    pids[index] = segments_.get_rank_status((2 * index + 1) * rank_count / (2 * process_count)).pid;
  return PageSample(pids);
}

// The older sample may be from before the program had filled its arrays.
std::optional<double> PageSampler::measure_changed_share() const {
  for (const PageSample& sample : samples_) {
    if (const std::optional<double> share = sample.measure_changed_share()) return share;
  }
  return std::nullopt;
}

}  // namespace libra
