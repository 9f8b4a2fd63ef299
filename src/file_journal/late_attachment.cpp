#include "file_journal/late_attachment.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <optional>

#include "base/error.h"
#include "base/memory_mapping.h"
#include "file_journal/path_filter.h"
#include "file_journal/preload_interface.h"
#include "file_journal/preload_variables.h"
#include "file_journal/rank_journal.h"
#include "file_journal/record.h"

namespace libra::file_journal {
namespace {

constexpr const char* kProgramLink = "/proc/self/exe";

// Before main, the outermost frame is the loader's. Below dlopen it is the program's or the C library's.
bool is_program_loading() {
  std::uintptr_t outermost_address = 0;
  const auto record_address = [](_Unwind_Context* context, void* result) {
    if (const std::uintptr_t address = _Unwind_GetIP(context)) *static_cast<std::uintptr_t*>(result) = address;
    return _URC_NO_REASON;
  };
  _Unwind_Backtrace(record_address, &outermost_address);
  Dl_info object{};
  return ::dladdr(reinterpret_cast<void*>(outermost_address), &object) != 0 &&
         reinterpret_cast<std::uintptr_t>(object.dli_fbase) == ::getauxval(AT_BASE);
}

// The path gives the process its name.
const char* find_program_path() {
  const char* path = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
  std::error_code error;
  return std::filesystem::equivalent(path, kProgramLink, error) ? path : kProgramLink;
}

std::optional<EarlyFile> inspect_descriptor(int descriptor) {
  const int flags = ::fcntl(descriptor, F_GETFL);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || (flags & O_ACCMODE) == O_RDONLY ||
      (flags & O_APPEND) != 0)
    return std::nullopt;
  std::error_code error;
  return status.st_nlink == 0
             ? std::nullopt
             : std::optional(EarlyFile{
                   descriptor, std::filesystem::read_symlink(format_text("/proc/self/fd/{}", descriptor), error),
                   status.st_size, status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec});
}

// A resume continues only if the user has taken charge of the files in the working directory.
void handle_missing_journal(int state_descriptor, int rank) {
  const MemoryMapping mapping(state_descriptor, 0, sizeof(NodeState));
  const NodeState& state = *reinterpret_cast<const NodeState*>(mapping.get_bytes().data());
  if (matches_any_pattern(format_text("{}/?", state.working_directory).c_str(), state.exclusions)) return;
  if (state.generation > 1) {
    throw_error(ErrorClass::kOther,
                "the program loads MPI at run time, so under this launcher a resume cannot roll back the files in {}; "
                "to continue with them as they are, add --rollback-exclude '*' to LIBRA_OPTIONS",
                state.working_directory);
  }
  if (rank != 0) return;
  std::fputs(
      "libra: warning: the program loads MPI at run time, so its files cannot be rolled back, and a resume needs "
      "--rollback-exclude '*'; start the job with mpiexec\n",
      stderr);
}

}  // namespace

void execute_with_journal(const std::string& library_directory, char** arguments) {
  // Under valgrind, kProgramLink is not the program.
  const bool is_emulated = std::getenv("VALGRIND_LAUNCHER") != nullptr;
  if (&libra_file_journal_1 != nullptr || ::getauxval(AT_SECURE) != 0 || is_emulated || !is_program_loading()) return;
  std::map<std::string, std::string> environment;
  for (const char* name : kPreloadVariables) {
    if (const char* value = std::getenv(name)) environment[name] = value;
  }
  if (!add_preload_variables(library_directory, environment)) return;  // The loader has failed to preload it.
  for (const auto& [name, value] : environment) ::setenv(name.c_str(), value.c_str(), 1);
  ::execv(find_program_path(), arguments);
}

std::vector<EarlyFile> list_early_files() {
  std::vector<EarlyFile> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (auto file = inspect_descriptor(std::stoi(entry.path().filename()))) files.push_back(std::move(*file));
  }
  return files;
}

void attach_to_journal(int state_descriptor, int rank, const std::vector<EarlyFile>& early_files) {
  if (&libra_file_journal_1 == nullptr) return handle_missing_journal(state_descriptor, rank);
  ::setenv(kStateVariable, format_text("{}:{}", state_descriptor, rank % NodeState::kMaxRankCount).c_str(), 1);
  libra_file_journal_1.start_recording();
  // The launcher or a wrapper truncates these at each start.
  static auto& stream_hashes = *new std::vector<std::uint64_t>();  // Exit handlers may still write.
  for (const EarlyFile& file : early_files) {
    if (file.descriptor <= STDERR_FILENO) stream_hashes.push_back(hash_path(file.path));
  }
  libra_file_journal_1.excluded_path_hashes = stream_hashes;
  const NodeState* state = libra_file_journal_1.state;
  for (const EarlyFile& file : early_files) {
    if (state == nullptr || state->generation == 1 || std::ranges::count(stream_hashes, hash_path(file.path)) > 0 ||
        is_excluded_from_rollback(file.path) || inspect_descriptor(file.descriptor) == file)
      continue;
    throw_error(
        ErrorClass::kOther,
        "{} was opened for writing before MPI_Init, and has been rolled back since; resume once more, or with mpiexec",
        file.path);
  }
}

}  // namespace libra::file_journal
