#include "file_journal/late_attachment.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>
#include <unwind.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "base/format.h"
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

void print_warning(int rank, const std::string& text) {
  std::fputs(format_text("libra: warning: rank {}: {}; start the job with mpiexec\n", rank, text).c_str(), stderr);
}

// A resumed rank opens these files before the rollback, which would invalidate their offsets or find them truncated.
std::vector<std::uint64_t> list_early_files(int rank) {
  std::vector<std::uint64_t> path_hashes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    const int flags = ::fcntl(descriptor, F_GETFL);
    struct stat status {};
    if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink == 0 ||
        (flags & O_ACCMODE) == O_RDONLY || (flags & O_APPEND) != 0)
      continue;
    const std::string path = std::filesystem::read_symlink(entry.path(), error);
    path_hashes.push_back(hash_path(path));
    if (descriptor > STDERR_FILENO && !is_excluded_from_rollback(path))
      print_warning(rank, path + " was opened for writing before MPI_Init, so a resume does not roll it back");
  }
  return path_hashes;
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

void attach_to_journal(int state_descriptor, int rank) {
  if (&libra_file_journal_1 == nullptr) {
    if (rank == 0) print_warning(rank, "the program loads MPI at run time, so a resume does not roll its files back");
    return;
  }
  ::setenv(kStateVariable, format_text("{}:{}", state_descriptor, rank % NodeState::kMaxRankCount).c_str(), 1);
  libra_file_journal_1.start_recording();
  static const auto& path_hashes = *new std::vector(list_early_files(rank));  // Exit handlers may still write.
  libra_file_journal_1.excluded_path_hashes = path_hashes;
}

}  // namespace libra::file_journal
