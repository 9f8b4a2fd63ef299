#include "checkpoint/idle_threads.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/loaded_object.h"
#include "checkpoint/memory_search.h"
#include "transport/blocked_threads.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(1);
constexpr std::array<std::string_view, 3> kOpenMpLibraries{"libgomp", "libomp", "libiomp"};
// The threads that these start run none of the program's I/O.
constexpr std::array<std::string_view, 6> kWorkerLibraries{"libopenblas", "libscipy_openblas", "libblis",
                                                           "libcuda",     "libhsa-runtime",    "libjemalloc"};
// In glibc's thread descriptor, the start routine follows the head of the robust list by less than this.
constexpr std::size_t kDescriptorWordCount = 128;

bool is_outside_parallel_region(const LoadedObject& runtime) {
  const auto get_level = reinterpret_cast<int (*)()>(runtime.find_exported_symbol("omp_get_level"));
  return get_level != nullptr && get_level() == 0;
}

std::vector<LoadedObject> list_libraries_with_idle_workers() {
  std::vector<LoadedObject> libraries = list_loaded_objects();
  std::erase_if(libraries, [](const LoadedObject& library) {
    const auto is_prefix = [&](std::string_view name) { return library.get_file_name().starts_with(name); };
    if (std::ranges::any_of(kOpenMpLibraries, is_prefix)) return !is_outside_parallel_region(library);
    return std::ranges::none_of(kWorkerLibraries, is_prefix);
  });
  return libraries;
}

bool is_code_of(const std::vector<LoadedObject>& libraries, std::uintptr_t address) {
  return std::ranges::any_of(libraries, [&](const LoadedObject& library) {
    const ElfSegment* segment = library.find_segment(address);
    return segment != nullptr && (segment->p_flags & PF_X) != 0;
  });
}

// Returns an address in the thread's descriptor, or 0. Except for the main thread, that lies at the top of its stack.
std::uintptr_t find_descriptor_address(pid_t thread_id) {
  std::uintptr_t list_address = 0;
  std::size_t list_size = 0;
  return ::syscall(SYS_get_robust_list, thread_id, &list_address, &list_size) == 0 ? list_address : 0;
}

// Such a worker may spin for ever, so its state shows nothing.
bool is_started_by(pid_t thread_id, const std::vector<LoadedObject>& libraries, const MemorySearch& memory) {
  std::array<std::uintptr_t, kDescriptorWordCount> words{};
  return memory.read_bytes(find_descriptor_address(thread_id), std::as_writable_bytes(std::span(words))) &&
         std::ranges::any_of(words, std::bind_front(is_code_of, std::cref(libraries)));
}

// The return addresses of finished calls stay below the stack pointer, until deeper calls overwrite them.
bool may_have_called(pid_t thread_id, const std::vector<LoadedObject>& libraries, const MemorySearch& memory) {
  return libraries.empty() || thread_id == ::getpid() ||
         memory.has_word(find_descriptor_address(thread_id),
                         [&](std::uintptr_t word) { return word != 0 && is_code_of(libraries, word); });
}

}  // namespace

bool wait_for_idle_threads(Duration timeout, const std::vector<LoadedObject>& libraries) {
  if (!has_several_program_threads()) return true;
  const std::vector<LoadedObject> pool_libraries = list_libraries_with_idle_workers();
  const MemorySearch memory;
  const auto is_worker = [&](pid_t thread_id) { return is_started_by(thread_id, pool_libraries, memory); };
  const auto is_unrelated = [&](pid_t thread_id) {
    return is_worker(thread_id) || !may_have_called(thread_id, libraries, memory);
  };
  for (const TimePoint deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPollInterval)) {
    const std::optional<ThreadCpuTimes> cpu_times = read_blocked_thread_cpu_times(is_worker);
    if (cpu_times && cpu_times == read_blocked_thread_cpu_times(is_worker)) return true;
    // An unrelated thread could wake a blocked caller, so all must be exempt.
    const std::optional<ThreadCpuTimes> related_times = read_blocked_thread_cpu_times(is_unrelated);
    if (related_times &&
        std::ranges::all_of(*related_times, [](const auto& entry) { return entry.second == Duration(); }))
      return true;
    if (Clock::now() >= deadline) return false;
  }
}

}  // namespace libra
