#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <vector>

#include "base/bytes.h"
#include "unit/image/subject/scenario.h"

namespace {

using libra::kMiB;
constexpr std::size_t kPageSize = 4096;

char* map_memory(std::size_t byte_count, int flags = MAP_PRIVATE | MAP_ANONYMOUS, int file = -1) {
  void* address = ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, flags, file, 0);
  REQUIRE(address != MAP_FAILED);
  return static_cast<char*>(address);
}

char* map_new_file(const char* path, std::size_t file_size, std::size_t mapping_size, int flags) {
  std::ofstream(path) << std::string(file_size, 'f');
  const int file = ::open(path, O_RDWR);
  char* bytes = map_memory(mapping_size, flags, file);
  ::close(file);
  return bytes;
}

[[gnu::noinline]] int use_stack(int page_count) {
  volatile char page[kPageSize];
  page[0] = 1;
  return page_count == 0 ? 0 : use_stack(page_count - 1) + page[0];
}

bool is_accessible(const char* address) {
  const int file = ::memfd_create("probe", 0);
  const bool is_written = ::write(file, address, 1) == 1;
  ::close(file);
  return is_written;
}

}  // namespace

SCENARIO(heap_and_stack) {
  std::vector<std::vector<int>> blocks;
  for (int round = 0; round < 3; ++round) {
    const void* heap_end = ::sbrk(0);
    for (int index = 0; index < 2000; ++index) blocks.emplace_back(1000, blocks.size());
    REQUIRE(::sbrk(0) > heap_end);
    REQUIRE(use_stack(400 * (round + 1)) == 400 * (round + 1));
    if (round == 0) wait_for_test();
  }
  for (std::size_t index = 0; index < blocks.size(); ++index) REQUIRE(std::ranges::count(blocks[index], index) == 1000);
}

SCENARIO(large_stack) {
  wait_for_test();
  map_memory(kMiB);
  REQUIRE(use_stack(40'000) == 40'000);
}

SCENARIO(protected_memory) {
  char* bytes = map_memory(3 * kPageSize);
  std::fill_n(bytes, 3 * kPageSize, 'p');
  ::mprotect(bytes + kPageSize, kPageSize, PROT_NONE);
  wait_for_test();
  REQUIRE(is_accessible(bytes) && !is_accessible(bytes + kPageSize));
  ::mprotect(bytes + kPageSize, kPageSize, PROT_READ);
  REQUIRE(std::count(bytes, bytes + 3 * kPageSize, 'p') == 3 * kPageSize);
}

// Of 1.1 GiB, 32 MiB are neither zero nor the file's.
SCENARIO(sparse_memory) {
  char* bytes = map_memory(1024 * kMiB);
  std::fill_n(bytes, 32 * kMiB, 1);
  std::fill_n(bytes + 512 * kMiB, 32 * kMiB, 0);
  const char* file_bytes = map_new_file("input", 32 * kMiB, 32 * kMiB, MAP_PRIVATE);
  REQUIRE(std::count(file_bytes, file_bytes + 32 * kMiB, 'f') == 32 * kMiB);
  wait_for_test();
  REQUIRE(std::accumulate(bytes, bytes + 64 * kMiB, std::size_t{0}) == 32 * kMiB && bytes[512 * kMiB] == 0);
}

SCENARIO(mapped_file) {
  char* bytes = map_new_file("input", 2 * kPageSize, 2 * kPageSize, MAP_PRIVATE);
  std::fill_n(bytes, kPageSize, 0);
  wait_for_test();
  REQUIRE(bytes[0] == 0 && bytes[kPageSize] == 'f');
}

// The mapping reaches beyond the end of the file.
SCENARIO(replaced_mapped_file) {
  const char* bytes = map_new_file("input", 2 * kPageSize, 4 * kPageSize, MAP_PRIVATE);
  ::unlink("input");
  std::ofstream("input") << "other contents";
  wait_for_test();
  REQUIRE(std::count(bytes, bytes + 2 * kPageSize, 'f') == 2 * kPageSize);
}

SCENARIO(mapped_output_file) {
  char* bytes = map_new_file("output", kPageSize, kPageSize, MAP_SHARED);
  wait_for_test();
  bytes[0] = 'n';
  REQUIRE(std::ifstream("output").get() == 'n');
}

SCENARIO(later_library) {
  REQUIRE(::dlopen("libresolv.so.2", RTLD_NOW | RTLD_NOLOAD) == nullptr);
  wait_for_test();
  void* library = ::dlopen("libresolv.so.2", RTLD_NOW);
  REQUIRE(library != nullptr);
  const std::array<unsigned char, 2> bytes{1, 2};
  REQUIRE(reinterpret_cast<unsigned (*)(const unsigned char*)>(::dlsym(library, "ns_get16"))(bytes.data()) == 258);
  try {
    throw std::runtime_error("unwinding reads the list of libraries");
  } catch (const std::runtime_error&) {
    return;
  }
}

SCENARIO(shared_memory) {
  char* bytes = map_memory(kPageSize, MAP_SHARED | MAP_ANONYMOUS);
  wait_for_test();
  ::munmap(bytes, kPageSize);
  wait_for_test();
}
