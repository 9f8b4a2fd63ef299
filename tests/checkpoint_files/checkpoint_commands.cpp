// Runs checkpoint calls, file operations and changes of its memory: checkpoint_commands [R@]NAME[=VALUE]...
// A command that starts with R@ runs on rank R only. Each MPI call prints "rank R: NAME RESULT".
#include <mpix.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <string>
#include <thread>

#include "support/error_description.h"

namespace {

constexpr std::size_t kHalfRegionSize = 1 << 20;

int rank = 0;
char* region = nullptr;
std::FILE* stream = nullptr;
MPI_Request request = MPI_REQUEST_NULL;

void report_result(const std::string& name, int code) {
  const ErrorDescription error = describe_error_code(code);
  const std::string result =
      code == MPI_SUCCESS ? "ok" : "error " + std::to_string(error.error_class) + ": " + error.text;
  ::dprintf(STDOUT_FILENO, "rank %d: %s %s\n", rank, name.c_str(), result.c_str());
}

void check_success(bool is_success, const std::string& operation) {
  if (is_success) return;
  std::perror(operation.c_str());
  MPI_Abort(MPI_COMM_WORLD, 3);
}

// Shell commands find the path in $FILES.
void enter_directory() {
  char path[4096];
  const int code = MPIX_Checkpoint_get_directory(path, sizeof path);
  if (code != MPI_SUCCESS) return report_result("directory", code);
  check_success(::chdir(path) == 0 && ::setenv("FILES", path, 1) == 0, path);
}

void register_region() {
  void* address = ::mmap(nullptr, 2 * kHalfRegionSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_success(address != MAP_FAILED, "mmap");
  region = static_cast<char*>(address);
  report_result("register", MPIX_Checkpoint_register("field", region, 2 * kHalfRegionSize));
}

void protect_second_half(int protection) {
  check_success(::mprotect(region + kHalfRegionSize, kHalfRegionSize, protection) == 0, "mprotect");
}

void restore_state() {
  std::int64_t step = 0;
  int found = 0;
  const int code = MPIX_Checkpoint_restore(&step, &found);
  report_result("restore " + std::to_string(step), code);
}

// A thread that waits in fgets holds this lock.
void lock_stdin_in_thread() {
  std::thread([] { ::flockfile(stdin); }).join();
}

void run_command(const std::string& name, const std::string& value) {
  const std::map<std::string, std::function<void()>> commands = {
      {"fatal", [] { MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL); }},
      {"save", [&] { report_result(name, MPIX_Checkpoint_save(std::stoi(value))); }},
      {"isave", [&] { report_result(name, MPIX_Checkpoint_isave(std::stoi(value), &request)); }},
      {"wait", [&] { report_result(name, MPI_Wait(&request, MPI_STATUS_IGNORE)); }},
      {"free", [] { MPI_Request_free(&request); }},
      {"restore", restore_state},
      {"directory", enter_directory},
      {"shell", [&] { check_success(std::system(value.c_str()) == 0, value); }},
      {"open", [&] { stream = std::fopen(value.c_str(), "a"); }},
      {"print", [&] { check_success(stream != nullptr && std::fputs(value.c_str(), stream) >= 0, name); }},
      {"lock-stdin", lock_stdin_in_thread},
      {"register", register_region},
      {"unmap", [] { check_success(::munmap(region + kHalfRegionSize, kHalfRegionSize) == 0, "munmap"); }},
      {"deny-access", [] { protect_second_half(PROT_NONE); }},
      {"deny-write", [] { protect_second_half(PROT_READ); }},
      {"allow-write", [] { protect_second_half(PROT_READ | PROT_WRITE); }},
  };
  commands.at(name)();
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 1; index < argument_count; ++index) {
    std::string command = arguments[index];
    if (command[1] == '@') {
      if (command[0] - '0' != rank) continue;
      command.erase(0, 2);
    }
    const std::size_t value_index = command.find('=');
    run_command(command.substr(0, value_index), command.substr(value_index + 1));
  }
  MPI_Finalize();
}
