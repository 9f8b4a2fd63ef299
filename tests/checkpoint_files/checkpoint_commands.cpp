// Runs checkpoint calls, file operations and changes of its memory: checkpoint_commands [R@]NAME[=VALUE]...
// A command that starts with R@ runs on rank R only. Each MPI call prints "rank R: NAME RESULT".
#include <fcntl.h>
#include <mpix.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "support/error_description.h"

namespace {

constexpr std::size_t kHalfRegionSize = 1 << 20;

int rank = 0;
char* region = nullptr;
std::FILE* stream = nullptr;
std::ofstream cpp_stream;
char* mapping = nullptr;
std::thread writer_thread;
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

// `value` is "MODE:PATH".
void open_stream(const std::string& value) {
  const std::size_t index = value.find(':');
  stream = std::fopen(value.substr(index + 1).c_str(), value.substr(0, index).c_str());
  check_success(stream != nullptr, value);
}

void print_first_line() {
  char line[100] = "";
  check_success(std::fseek(stream, 0, SEEK_SET) == 0 && std::fgets(line, sizeof line, stream) != nullptr, "read");
  ::dprintf(STDOUT_FILENO, "rank %d: read %s\n", rank, line);
}

// Maps the file with a size of 5 bytes, and closes its descriptor.
void map_file(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  check_success(descriptor >= 0 && ::ftruncate(descriptor, 5) == 0, path);
  mapping = static_cast<char*>(::mmap(nullptr, 5, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
  check_success(mapping != MAP_FAILED && ::close(descriptor) == 0, path);
}

// Leaves the descriptor open.
void map_file_privately(const std::string& path) {
  mapping =
      static_cast<char*>(::mmap(nullptr, 5, PROT_READ | PROT_WRITE, MAP_PRIVATE, ::open(path.c_str(), O_RDONLY), 0));
  check_success(mapping != MAP_FAILED, path);
}

// Overwrites a new file of 'A' bytes with 'B' bytes in one call of another thread. Returns once that call has begun.
void start_overwrite(const std::string& path) {
  constexpr ssize_t kByteCount = 64 << 20;
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  const auto fill_file = [descriptor](char byte) {
    check_success(::pwrite(descriptor, std::string(kByteCount, byte).data(), kByteCount, 0) == kByteCount, "pwrite");
  };
  fill_file('A');
  MPIX_Checkpoint_save(0);  // allocates the memory for the next save
  // On one CPU and with the lowest priority, the writer advances only while this thread waits.
  cpu_set_t cpus{};
  CPU_SET(::sched_getcpu(), &cpus);
  check_success(::sched_setaffinity(0, sizeof cpus, &cpus) == 0, "sched_setaffinity");
  writer_thread = std::thread([fill_file] {
    ::setpriority(PRIO_PROCESS, ::gettid(), PRIO_MAX);
    fill_file('B');
  });
  for (char byte = 0; byte != 'B'; ::usleep(100)) check_success(::pread(descriptor, &byte, 1, 0) == 1, "pread");
}

void limit_file_size(rlim_t byte_count) {
  const rlimit limit{byte_count, byte_count};
  check_success(::setrlimit(RLIMIT_FSIZE, &limit) == 0, "setrlimit");
}

// Returns once rank 0 has received the message, with its request still active.
void transfer_partition() {
  static int value = 0;
  if (rank == 0) {
    MPI_Precv_init(&value, 1, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  } else {
    MPI_Psend_init(&value, 1, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  }
  MPI_Start(&request);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  int token = 0;
  // The files order the calls, so that both messages arrive in the last poll of rank 0.
  if (rank == 0) {
    std::ofstream("receiver_ready").close();
    while (!std::filesystem::exists("sender_done")) std::this_thread::yield();
    MPI_Recv(&token, 1, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    while (!std::filesystem::exists("receiver_ready")) std::this_thread::yield();
    MPI_Pready(0, request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Send(&token, 1, MPI_INT, 0, 1, MPI_COMM_WORLD);
    std::ofstream("sender_done").close();
  }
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
      {"query-directory", [] { MPIX_Checkpoint_get_directory(std::string(4096, ' ').data(), 4096); }},
      {"shell", [&] { check_success(std::system(value.c_str()) == 0, value); }},
      {"open", [&] { stream = std::fopen(value.c_str(), "a"); }},
      {"print", [&] { check_success(stream != nullptr && std::fputs(value.c_str(), stream) >= 0, name); }},
      {"open-mode", [&] { open_stream(value); }},
      {"read", print_first_line},
      {"pipe", [&] { stream = ::popen(value.c_str(), "w"); }},
      {"close-pipe", [] { check_success(::pclose(stream) == 0, "pclose"); }},
      {"open-descriptor", [&] { check_success(::creat(value.c_str(), 0600) >= 0, value); }},
      {"cpp-open", [&] { cpp_stream.open(value); }},
      {"cpp-print", [&] { cpp_stream << value; }},
      {"map", [&] { map_file(value); }},
      {"map-private", [&] { map_file_privately(value); }},
      {"load", [] { ::dprintf(STDOUT_FILENO, "rank %d: load %.5s\n", rank, mapping); }},
      {"store", [&] { value.copy(mapping, value.size()); }},
      {"overwrite", [&] { start_overwrite(value); }},
      {"join", [] { writer_thread.join(); }},
      {"close", [&] { ::close(std::stoi(value)); }},
      {"chdir", [&] { check_success(::chdir(value.c_str()) == 0, value); }},
      {"file-size-limit", [&] { limit_file_size(std::stoul(value)); }},
      {"partition", transfer_partition},
      {"lock-stdin", lock_stdin_in_thread},
      {"register", register_region},
      {"swap", [] { region += kHalfRegionSize; }},
      {"register-half", [] { MPIX_Checkpoint_register("field", region, kHalfRegionSize); }},
      {"set", [&] { region[0] = value[0]; }},
      {"get", [] { ::dprintf(STDOUT_FILENO, "rank %d: get %d\n", rank, region[0]); }},
      {"unmap", [] { check_success(::munmap(region + kHalfRegionSize, kHalfRegionSize) == 0, "munmap"); }},
      {"deny-access", [] { protect_second_half(PROT_NONE); }},
      {"deny-write", [] { protect_second_half(PROT_READ); }},
      {"allow-write", [] { protect_second_half(PROT_READ | PROT_WRITE); }},
  };
  commands.at(name)();
}

void run_commands(const std::vector<std::string>& commands) {
  MPI_Init(nullptr, nullptr);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (std::string command : commands) {
    if (command[1] == '@') {
      if (command[0] - '0' != rank) continue;
      command.erase(0, 2);
    }
    const std::size_t value_index = command.find('=');
    run_command(command.substr(0, value_index), command.substr(value_index + 1));
  }
  MPI_Finalize();
}

}  // namespace

// After the first command exit-main-thread, another thread runs the rest.
int main(int argument_count, char** arguments) {
  if (std::string(arguments[1]) != "exit-main-thread") {
    run_commands({arguments + 1, arguments + argument_count});
    return 0;
  }
  std::thread([main_thread = ::pthread_self(),
               commands = std::vector<std::string>(arguments + 2, arguments + argument_count)] {
    ::pthread_join(main_thread, nullptr);
    run_commands(commands);
    std::_Exit(0);
  }).detach();
  ::pthread_exit(nullptr);
}
