#include "checkpoint/memory_search.h"

#include <fcntl.h>

#include <algorithm>
#include <cinttypes>
#include <cstring>
#include <fstream>

#include "base/address_space.h"

namespace libra {
namespace {

constexpr std::size_t kChunkSize = 256 * kKiB;
constexpr std::size_t kMaxSearchedSize = std::size_t{4} << 30;
// Larger mappings are reservations, such as the shadow memory of a sanitizer.
constexpr std::size_t kMaxMappingSize = std::size_t{64} << 30;

struct Mapping {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;

  std::size_t get_size() const { return end - begin; }
};

std::vector<Mapping> list_private_mappings() {
  std::vector<Mapping> mappings;
  std::ifstream file("/proc/thread-self/maps");
  for (std::string line; std::getline(file, line);) {
    Mapping mapping;
    char permissions[5] = "";
    std::sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR " %4s", &mapping.begin, &mapping.end, permissions);
    if (permissions[1] == 'w' && permissions[3] == 'p' && mapping.get_size() <= kMaxMappingSize)
      mappings.push_back(mapping);
  }
  std::ranges::sort(mappings, {}, &Mapping::get_size);
  return mappings;
}

bool may_have_used_page(const FileDescriptor& page_map, std::uintptr_t address, std::size_t byte_count) {
  constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
  std::vector<std::uint64_t> entries(byte_count / get_page_size());
  const auto offset = static_cast<off_t>(address / get_page_size() * sizeof(std::uint64_t));
  return ::pread(page_map.get(), entries.data(), std::span(entries).size_bytes(), offset) <= 0 ||
         std::ranges::any_of(entries, [](std::uint64_t entry) { return (entry & kPresentOrSwapped) != 0; });
}

using Words = std::span<std::uintptr_t>;

// Stops once `visit` returns true, and returns whether it has.
bool visit_used_chunks(const MemorySearch& memory, const Mapping& mapping,
                       const std::function<bool(std::uintptr_t address, Words chunk)>& visit) {
  const FileDescriptor page_map(::open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC));
  std::vector<std::uintptr_t> buffer(std::min(kChunkSize, mapping.get_size()) / sizeof(std::uintptr_t));
  for (std::uintptr_t address = mapping.begin; address < mapping.end; address += kChunkSize) {
    const Words chunk(buffer.data(), std::min(kChunkSize, mapping.end - address) / sizeof(std::uintptr_t));
    if (!may_have_used_page(page_map, address, chunk.size_bytes())) continue;
    memory.read_bytes(address, std::as_writable_bytes(chunk));
    if (visit(address, chunk)) return true;
  }
  return false;
}

}  // namespace

MemorySearch::MemorySearch() : memory_(::open("/proc/thread-self/mem", O_RDONLY | O_CLOEXEC)) {}

bool MemorySearch::read_bytes(std::uintptr_t address, MutableByteView output) const {
  return ::pread(memory_.get(), output.data(), output.size(), static_cast<off_t>(address)) == std::ssize(output);
}

std::uintptr_t MemorySearch::read_pointer(std::uintptr_t address) const {
  std::uintptr_t pointer = 0;
  return read_bytes(address, std::as_writable_bytes(std::span(&pointer, 1))) ? pointer : 0;
}

bool MemorySearch::has_word(std::uintptr_t address, const std::function<bool(std::uintptr_t)>& is_match) const {
  const std::vector<Mapping> mappings = list_private_mappings();
  const auto mapping =
      std::ranges::find_if(mappings, [&](const Mapping& entry) { return address - entry.begin < entry.get_size(); });
  return mapping == mappings.end() ||
         visit_used_chunks(*this, {mapping->begin, (address | (get_page_size() - 1)) + 1},
                           [&](std::uintptr_t, Words words) { return std::ranges::any_of(words, is_match); });
}

void MemorySearch::find_pointers(std::set<std::uintptr_t> pointers, const Acceptor& accept) const {
  if (pointers.empty()) return;
  const std::uintptr_t lowest = *pointers.begin(), highest = *pointers.rbegin();
  std::size_t searched_size = 0;
  const auto search_chunk = [&](std::uintptr_t address, Words chunk) {
    std::vector<std::pair<std::uintptr_t, std::uintptr_t>> matches;
    for (std::size_t index = 0; index < chunk.size(); ++index) {
      if (chunk[index] - lowest <= highest - lowest && pointers.contains(chunk[index]))
        matches.emplace_back(chunk[index], address + index * sizeof(std::uintptr_t));
    }
    // No search must take this copy of an object for the object.
    ::explicit_bzero(chunk.data(), chunk.size_bytes());
    for (const auto& [pointer, match_address] : matches) {
      if (pointers.contains(pointer) && accept(pointer, match_address)) pointers.erase(pointer);
    }
    searched_size += chunk.size_bytes();
    return pointers.empty() || searched_size >= kMaxSearchedSize;
  };
  for (const Mapping& mapping : list_private_mappings()) {
    if (visit_used_chunks(*this, mapping, search_chunk)) return;
  }
}

}  // namespace libra
