#include "runtime/program_threads.h"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>
#include <span>
#include <string_view>

#include "base/file_descriptor.h"
#include "transport/library_thread.h"

namespace libra {
namespace {

struct CodeSearch {
  std::uintptr_t address;
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
};

// A runtime that is linked statically shares its segment with the start routines of the program's threads.
int find_runtime_segment(dl_phdr_info* object, std::size_t /*size*/, void* data) {
  auto& search = *static_cast<CodeSearch*>(data);
  const std::string_view path = object->dlpi_name;
  const std::string_view name = path.substr(path.rfind('/') + 1);
  if (!name.starts_with("libgomp.") && !name.starts_with("libomp.") && !name.starts_with("libiomp5.")) return 0;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const std::uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_LOAD && search.address - begin < segment.p_memsz) {
      search = {search.address, begin, begin + segment.p_memsz};
    }
  }
  return 0;
}

// glibc keeps the list in the thread's descriptor. Returns 0 if the thread has exited.
std::uintptr_t get_robust_list_address(pid_t thread_id) {
  std::uintptr_t address = 0;
  std::size_t size = 0;
  return ::syscall(SYS_get_robust_list, thread_id, &address, &size) == 0 ? address : 0;
}

}  // namespace

ProgramThreads::ProgramThreads()
    : get_level_(reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "omp_get_level"))),
      get_team_count_(reinterpret_cast<int (*)()>(::dlsym(RTLD_DEFAULT, "omp_get_num_teams"))) {
  // glibc describes the field for debuggers: its bits, its element count and its offset in the thread's descriptor.
  const auto* field = static_cast<const std::uint32_t*>(::dlsym(RTLD_DEFAULT, "_thread_db_pthread_start_routine"));
  ::dlerror();  // NOLINT(concurrency-mt-unsafe): it clears this thread's error, which the program must not see.
  if (get_level_ == nullptr || get_team_count_ == nullptr || field == nullptr) return;
  const std::uintptr_t list_address = get_robust_list_address(0);
  if (list_address == 0) return;
  start_routine_offset_ = ::pthread_self() + field[2] - list_address;
  CodeSearch search{reinterpret_cast<std::uintptr_t>(get_level_)};
  ::dl_iterate_phdr(find_runtime_segment, &search);
  code_begin_ = search.begin;
  code_end_ = search.end;
}

// The thread may exit and unmap its descriptor, so the kernel reads that.
bool ProgramThreads::is_worker(pid_t thread_id, int memory_descriptor) const {
  const std::uintptr_t list_address = get_robust_list_address(thread_id);
  if (list_address == 0) return false;
  std::uintptr_t routine = 0;
  const auto address = static_cast<off_t>(list_address + start_routine_offset_);
  return ::pread(memory_descriptor, &routine, sizeof routine, address) > 0 && routine >= code_begin_ &&
         routine < code_end_;
}

// Returns 0 if it finds another thread of the program.
int ProgramThreads::count_idle_workers() const {
  if (code_end_ == 0 || get_level_() != 0 || get_team_count_() != 1) return 0;
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir("/proc/self/task"), ::closedir);
  const FileDescriptor memory(::open("/proc/self/mem", O_RDONLY | O_CLOEXEC));
  if (!directory || !memory) return 0;
  int count = 0;
  while (const dirent* entry = ::readdir(directory.get())) {
    const pid_t thread_id = std::atoi(entry->d_name);
    if (thread_id <= 0 || thread_id == ::gettid() || is_library_thread(thread_id)) continue;
    if (!is_worker(thread_id, memory.get())) return 0;
    ++count;
  }
  return count;
}

// A listing can miss a thread that starts meanwhile, so the count follows it.
bool ProgramThreads::has_other_thread() const { return has_several_program_threads(count_idle_workers()); }

}  // namespace libra
