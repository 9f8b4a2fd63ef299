#include "journal_preload/interposition.h"

#include <dlfcn.h>
#include <pthread.h>

#include "journal_preload/boundary.h"
#include "journal_preload/stream_hooks.h"

// NOLINTBEGIN(bugprone-reserved-identifier): the linker defines these bounds of the section.
extern "C" [[gnu::visibility("hidden")]] libra::file_journal::NextFunction __start_libra_next_functions[],
    __stop_libra_next_functions[];
// NOLINTEND(bugprone-reserved-identifier)

namespace libra::file_journal {
namespace {

[[gnu::constructor]] void initialize_at_load() { is_journal_attached(); }

bool start_recording() {
  if (libra_file_journal_1.state != nullptr) return true;
  if (!attach_to_node()) return false;
  ::pthread_atfork(nullptr, nullptr, Recording::reset_lock);
  install_stream_hooks();
  return true;
}

}  // namespace

constinit std::atomic<bool> is_process_initialized = false;

void* find_next_function(NextFunction& function) { return function.address = ::dlsym(RTLD_NEXT, function.name); }

// A call that this function causes, as in an allocator below dlsym, is not recorded.
bool initialize_process() {
  if (is_process_initialized.exchange(true)) return libra_file_journal_1.state != nullptr;
  const int previous_error = errno;
  for (NextFunction* function = __start_libra_next_functions; function != __stop_libra_next_functions; ++function)
    find_next_function(*function);
  ::dlerror();  // An old C library lacks some.
  const bool is_attached = start_recording();
  errno = previous_error;
  return is_attached;
}

}  // namespace libra::file_journal

constinit libra::file_journal::PreloadInterface libra_file_journal_1{nullptr,
                                                                     0,
                                                                     libra::file_journal::declare_checkpoints,
                                                                     libra::file_journal::pass_boundary,
                                                                     libra::file_journal::resume_after_freeze,
                                                                     libra::file_journal::start_recording};
