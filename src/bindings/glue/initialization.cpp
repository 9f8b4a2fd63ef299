#include "bindings/glue/initialization.h"

#include <thread>

#include "bindings/entry_point.h"
#include "bindings/fortran/deallocation.h"
#include "bindings/glue/file.h"
#include "bindings/glue/info.h"

namespace libra::bindings {
namespace {

int thread_level = MPI_THREAD_SINGLE;
std::thread::id main_thread_id;

const char* get_thread_level_name(int level) {
  switch (level) {
    case MPI_THREAD_SINGLE:
      return "MPI_THREAD_SINGLE";
    case MPI_THREAD_FUNNELED:
      return "MPI_THREAD_FUNNELED";
    case MPI_THREAD_SERIALIZED:
      return "MPI_THREAD_SERIALIZED";
    case MPI_THREAD_MULTIPLE:
      return "MPI_THREAD_MULTIPLE";
    default:
      throw_invalid_value(ErrorClass::kArgument, "required", level, "is not a thread level");
  }
}

void enable_call_guards(Engine& engine) {
  const bool is_multithreaded = thread_level == MPI_THREAD_MULTIPLE;
  const bool is_profiled = engine.get_agent_connection().get_segment().get_configuration().is_profiled;
  if (is_multithreaded) engine.enable_threads(get_library_lock());
  if (is_profiled) get_rank_meter().start(Clock::now());
  BackgroundProgress::attach_engine(engine, is_multithreaded ? &get_library_lock() : nullptr);
  call_flags = (is_multithreaded ? kLockFlag : 0) | (is_profiled ? kTimingFlag : 0);
}

// Handles the error while the library still runs, so that the program's handler applies.
void finalize_runtime_with_handler() {
  try {
    const std::optional<Error> file_error = complete_file_accesses();
    finalize_runtime();
    if (file_error) throw Error(*file_error);
  } catch (...) {
    const int code = raise_current_exception("MPI_Finalize", MPI_COMM_WORLD);
    library_phase = LibraryPhase::kFinalized;
    throw HandledError{code};
  }
}

}  // namespace

int initialize_library(int required_thread_level) {
  if (is_initialized()) throw_error(ErrorClass::kOther, "MPI can be initialized only once");
  const char* level_name = get_thread_level_name(required_thread_level);
  fortran::redirect_deallocations();
  initialize_runtime();
  Runtime& runtime = get_runtime();
  get_state(runtime.get_world()).handle = MPI_COMM_WORLD;
  get_state(runtime.get_self()).handle = MPI_COMM_SELF;
  std::ranges::copy(create_environment_info(), std::back_inserter(environment_info));
  environment_info.emplace_back("maxprocs", std::to_string(runtime.get_world().get_size()));
  environment_info.emplace_back("thread_level", level_name);
  thread_level = required_thread_level;
  main_thread_id = std::this_thread::get_id();
  enable_call_guards(runtime.get_engine());
  library_phase = LibraryPhase::kRunning;
  return thread_level;
}

void finalize_library() {
  Runtime& runtime = get_runtime();
  get_state(runtime.get_self()).attributes.delete_all(MPI_COMM_SELF);
  get_state(runtime.get_world()).attributes.delete_all(MPI_COMM_WORLD);
  begin_call("MPI_Finalize");  // The callbacks may have made other calls.
  get_rank_meter().stop(Clock::now());
  finalize_runtime_with_handler();
  library_phase = LibraryPhase::kFinalized;
}

// An exit status has 8 bits, and an aborted job is no success, whatever the code.
void abort_job(int error_code) {
  const int exit_status = (error_code & 0xff) == 0 ? 1 : error_code & 0xff;
  terminate_rank({.is_abort = true,
                  .exit_status = exit_status,
                  .text = format_text("MPI_Abort was called with errorcode {}", error_code)});
}

bool is_initialized() { return library_phase != LibraryPhase::kBeforeInit; }

bool is_finalized() { return library_phase == LibraryPhase::kFinalized; }

int get_thread_level() { return thread_level; }

bool is_main_thread() { return std::this_thread::get_id() == main_thread_id; }

}  // namespace libra::bindings
