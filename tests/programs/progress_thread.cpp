// Usage: progress_thread SCENARIO FILE. Rank 0 has a send to rank 1 that only its progress thread can advance. One rank
// creates FILE to release the other, which waits outside MPI.
#include <mpi.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <thread>

namespace {

constexpr int kByteCount = 4 << 20;
constexpr int kSendCount = 64;
constexpr int kExitStatus = 5;
// Several intervals of the progress thread.
constexpr int kExitDurationSeconds = 2;
constexpr int kCrashTimeoutSeconds = 60;

const char* file_path = nullptr;
char* buffer = nullptr;
std::jmp_buf environment;
MPI_Request request = MPI_REQUEST_NULL;

void require(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "check failed: %s\n", description);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

bool has_file() { return ::access(file_path, F_OK) == 0; }

void wait_for_file() {
  while (!has_file()) ::usleep(10'000);
}

void create_file() { require(std::ofstream(file_path).good(), "the file is created"); }

void start_send() { MPI_Issend(buffer, kByteCount, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request); }

void receive_message() { MPI_Recv(buffer, kByteCount, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

void receive_then_create_file() {
  receive_message();
  create_file();
}

void receive_after_file() {
  wait_for_file();
  receive_message();
}

// The waits return without a poll.
void send_beside_completed_waits() {
  start_send();
  for (; !has_file(); ::usleep(10'000)) {
    MPI_Request completed_request = MPI_REQUEST_NULL;
    MPI_Isend(nullptr, 0, MPI_BYTE, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &completed_request);
    MPI_Waitall(1, &completed_request, MPI_STATUSES_IGNORE);
  }
}

void leave_handler(MPI_Comm* /*communicator*/, int* /*code*/, ...) { std::longjmp(environment, 1); }

void send_after_longjmp() {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(leave_handler, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
  MPI_Errhandler_free(&handler);
  if (setjmp(environment) == 0) MPI_Comm_call_errhandler(MPI_COMM_SELF, MPI_ERR_OTHER);
  start_send();
  wait_for_file();
}

// The handler stands for the destructor of a static object.
template <bool kRegistersAfterSend, bool kExitsInOtherThread = false>
void send_and_exit() {
  if (kRegistersAfterSend) start_send();
  std::atexit([] {
    ::munmap(buffer, kByteCount);
    create_file();
    ::sleep(kExitsInOtherThread ? kCrashTimeoutSeconds : kExitDurationSeconds);
  });
  if (!kRegistersAfterSend) start_send();
  if (kExitsInOtherThread) std::thread([] { std::exit(kExitStatus); }).join();
  std::exit(kExitStatus);
}

// Each child must be able to take the library lock, which the progress thread holds while it copies.
void send_and_fork() {
  MPI_Request requests[kSendCount];
  for (MPI_Request& send : requests) MPI_Issend(buffer, kByteCount, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &send);
  while (!has_file()) {
    const pid_t child = ::fork();
    require(child >= 0, "fork succeeds");
    if (child == 0) {
      int is_finalized = 0;
      ::_exit(MPI_Finalized(&is_finalized));
    }
    int status = -1;
    require(::waitpid(child, &status, 0) == child && status == 0, "the child exits with status 0");
  }
  MPI_Waitall(kSendCount, requests, MPI_STATUSES_IGNORE);
}

void receive_all_then_create_file() {
  for (int index = 0; index < kSendCount; ++index) receive_message();
  create_file();
}

void send_staged_message() {
  buffer[kByteCount - 1] = 1;
  MPI_Send(buffer, kByteCount, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
  create_file();
}

// A program that tracks its modified pages removes their protection at the first store.
void receive_into_protected_pages() {
  std::signal(SIGSEGV, [](int) { ::mprotect(buffer, kByteCount, PROT_READ | PROT_WRITE); });
  ::mprotect(buffer, kByteCount, PROT_READ);
  receive_after_file();
  require(buffer[kByteCount - 1] == 1, "the message arrives");
}

// The pending send lets the progress thread of this rank deliver the receive.
void receive_into_protected_pages_outside_mpi() {
  static const std::string kPayload(kByteCount, 0);
  std::signal(SIGSEGV, [](int) { ::mprotect(buffer, kByteCount, PROT_READ | PROT_WRITE); });
  ::mprotect(buffer, kByteCount, PROT_READ);
  MPI_Request receive = MPI_REQUEST_NULL;
  MPI_Irecv(buffer, 1, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &receive);
  MPI_Issend(kPayload.data(), kByteCount, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
  create_file();
  for (const volatile char* first_byte = buffer; *first_byte == 0;) ::usleep(1000);
  MPI_Wait(&receive, MPI_STATUS_IGNORE);
  MPI_Send(nullptr, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
}

void send_byte_after_file() {
  wait_for_file();
  const char byte = 1;
  MPI_Send(&byte, 1, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  MPI_Recv(nullptr, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  receive_message();
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, std::pair<void (*)(), void (*)()>> scenarios{
      {"completed_waits", {send_beside_completed_waits, receive_then_create_file}},
      {"longjmp", {send_after_longjmp, receive_then_create_file}},
      {"exit", {send_and_exit<false>, receive_after_file}},
      {"exit_with_late_handler", {send_and_exit<true>, receive_after_file}},
      {"exit_in_other_thread", {send_and_exit<true, true>, receive_after_file}},
      {"fork", {send_and_fork, receive_all_then_create_file}},
      {"fault_in_thread", {receive_into_protected_pages_outside_mpi, send_byte_after_file}},
      {"protected_pages", {send_staged_message, receive_into_protected_pages}}};
  const std::string scenario = argv[1];
  file_path = argv[2];
  int thread_level = scenario == "fork" ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, thread_level, &thread_level);
  buffer = static_cast<char*>(::mmap(nullptr, kByteCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const auto [run_sender, run_receiver] = scenarios.at(scenario);
  rank == 0 ? run_sender() : run_receiver();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
