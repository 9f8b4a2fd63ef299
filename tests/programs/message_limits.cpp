// Usage: message_limits SCENARIO [MESSAGE_COUNT [BYTE_COUNT...]]. Message sizes cycle through the byte counts, and
// every received byte is checked. Rank 0 prints "key=value" results.
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

#include "support/error_description.h"

namespace {

using Payload = std::vector<unsigned char>;

int rank = 0;
int rank_count = 0;
int message_count = 0;
std::vector<int> byte_counts;

int get_destination() { return (rank + 1) % rank_count; }
int get_source() { return (rank + rank_count - 1) % rank_count; }

void require(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: check failed: %s\n", rank, description);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

Payload create_payload(int source, int index) {
  Payload payload(byte_counts[index % byte_counts.size()]);
  std::iota(payload.begin(), payload.end(), static_cast<unsigned char>(source + index % 251));
  return payload;
}

// The tag is the index.
void send_message(int index) {
  const Payload payload = create_payload(rank, index);
  MPI_Send(payload.data(), static_cast<int>(payload.size()), MPI_BYTE, get_destination(), index, MPI_COMM_WORLD);
}

void receive_message(int index, int tag) {
  const Payload expected = create_payload(get_source(), index);
  Payload payload(expected.size());
  MPI_Status status;
  MPI_Recv(payload.data(), static_cast<int>(payload.size()), MPI_BYTE, get_source(), tag, MPI_COMM_WORLD, &status);
  require(status.MPI_TAG == index && payload == expected, "order and payload");
}

void send_messages() {
  for (int index = 0; index < message_count; ++index) send_message(index);
}

void receive_messages() {
  for (int index = 0; index < message_count; ++index) receive_message(index, MPI_ANY_TAG);
}

void run_ring() {
  send_messages();
  receive_messages();
}

// The second exchange has a collective call between its halves.
void run_two_rings() {
  run_ring();
  MPI_Barrier(MPI_COMM_WORLD);
  send_messages();
  MPI_Barrier(MPI_COMM_WORLD);
  receive_messages();
}

// Waits for each 100 nonblocking sends, then starts a synchronous one and one that it cancels.
void run_nonblocking_ring() {
  std::vector<Payload> payloads;
  std::vector<MPI_Request> requests;
  for (int index = 0; index < message_count; ++index) {
    const Payload& payload = payloads.emplace_back(create_payload(rank, index));
    MPI_Isend(payload.data(), static_cast<int>(payload.size()), MPI_BYTE, get_destination(), index, MPI_COMM_WORLD,
              &requests.emplace_back());
    if (requests.size() < 100 && index + 1 < message_count) continue;
    MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
    requests.clear();
    payloads.clear();
  }
  requests.resize(2);
  for (MPI_Request& request : requests) {
    MPI_Issend(nullptr, 0, MPI_BYTE, get_destination(), message_count, MPI_COMM_WORLD, &request);
  }
  MPI_Cancel(requests.data());
  MPI_Status status;
  MPI_Wait(requests.data(), &status);
  int is_cancelled = 0;
  MPI_Test_cancelled(&status, &is_cancelled);
  require(is_cancelled != 0, "the send is cancelled");
  MPI_Barrier(MPI_COMM_WORLD);
  receive_messages();
  MPI_Recv(nullptr, 0, MPI_BYTE, get_source(), message_count, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
}

void run_polled_ring() {
  for (int index = 0; index < message_count; ++index) {
    const Payload payload = create_payload(rank, index);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Isend(payload.data(), static_cast<int>(payload.size()), MPI_BYTE, get_destination(), index, MPI_COMM_WORLD,
              &request);
    for (int is_complete = 0; is_complete == 0;) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  }
  receive_messages();
}

void run_reversed_ring() {
  send_messages();
  for (int index = message_count - 1; index >= 0; --index) receive_message(index, index);
}

// Another thread exists throughout, so no verdict is possible.
void run_threaded_ring() {
  const std::jthread thread([](const std::stop_token& token) {
    while (!token.stop_requested()) ::usleep(100'000);
  });
  run_ring();
}

// A safe program: the receiver first needs the message that a thread sends long after the other thread has blocked.
void run_late_thread() {
  if (rank == 1) {
    receive_message(message_count, message_count);
    return receive_messages();
  }
  const std::jthread thread([] {
    ::sleep(25);
    send_message(message_count);
  });
  send_messages();
}

// Starts synchronous sends until one is refused, while the send buffer holds other messages.
void run_open_sends() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  send_messages();
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  std::vector<MPI_Request> requests;
  int code = MPI_SUCCESS;
  while (rank == 0 && code == MPI_SUCCESS) {
    MPI_Request request = MPI_REQUEST_NULL;
    code = MPI_Issend(nullptr, 0, MPI_BYTE, get_destination(), 0, communicator, &request);
    if (code == MPI_SUCCESS) requests.push_back(request);
  }
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  int send_count = static_cast<int>(requests.size());
  MPI_Allreduce(MPI_IN_PLACE, &send_count, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0) std::printf("send_count=%d\nerror=%s\n", send_count, describe_error_code(code).text);
  receive_messages();
  std::vector<MPI_Request> receives(get_source() == 0 ? send_count : 0);
  for (MPI_Request& request : receives) MPI_Irecv(nullptr, 0, MPI_BYTE, 0, 0, communicator, &request);
  MPI_Waitall(static_cast<int>(receives.size()), receives.data(), MPI_STATUSES_IGNORE);
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
  MPI_Comm_free(&communicator);
}

// Sends that have been received count for nothing, also if the program never waits.
void run_freed_sends() {
  for (int index = 0; index < message_count; ++index) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(nullptr, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD, &request);
    MPI_Request_free(&request);
    MPI_Issend(nullptr, 0, MPI_BYTE, rank, 0, MPI_COMM_WORLD, &request);
    MPI_Request_free(&request);
  }
}

void exhaust_descriptors() {
  const rlimit limit{64, 64};
  ::setrlimit(RLIMIT_NOFILE, &limit);
  while (::open("/dev/null", O_RDONLY) >= 0) continue;
}

// Leaves 16 KiB, which suffices for the calls but not for a wait report.
void exhaust_memory() {
  void* volatile slack = std::malloc(16 << 10);
  const rlimit limit{1 << 30, 1 << 30};
  ::setrlimit(RLIMIT_AS, &limit);
  while (::mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) continue;
  static void* volatile last_block = nullptr;
  for (std::size_t size = 1024; size > 0; size -= 8) {
    while (void* block = std::malloc(size)) last_block = block;  // NOLINT(clang-analyzer-unix.Malloc)
  }
  require(last_block != nullptr, "the heap had space");
  std::free(slack);
}

// Each receive is on its own communicator, so each is an edge of the wait report.
std::vector<MPI_Request> start_distinct_receives(std::vector<MPI_Comm>& communicators) {
  communicators.resize(message_count);
  for (MPI_Comm& communicator : communicators) MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  std::vector<MPI_Request> requests;
  for (const MPI_Comm communicator : communicators) {
    MPI_Irecv(nullptr, 0, MPI_BYTE, get_source(), 0, communicator, &requests.emplace_back());
  }
  return requests;
}

// Rank 0 reads a line of input before its sends.
template <void (*kExhaustResource)()>
void run_long_wait() {
  std::vector<MPI_Comm> communicators;
  std::vector<MPI_Request> requests = start_distinct_receives(communicators);
  if (rank == 0) {
    std::puts("reading input");
    std::getchar();
  } else {
    kExhaustResource();
    int index = 0;
    MPI_Waitany(message_count, requests.data(), &index, MPI_STATUS_IGNORE);
  }
  for (const MPI_Comm communicator : communicators) MPI_Send(nullptr, 0, MPI_BYTE, get_destination(), 0, communicator);
  MPI_Waitall(message_count, requests.data(), MPI_STATUSES_IGNORE);
}

void exhaust_nothing() {}

template <void (*kExhaustResource)()>
void run_deadlock() {
  std::vector<MPI_Comm> communicators;
  std::vector<MPI_Request> requests = start_distinct_receives(communicators);
  kExhaustResource();
  int index = 0;
  MPI_Waitany(message_count, requests.data(), &index, MPI_STATUS_IGNORE);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios{
      {"ring", run_ring},
      {"two_rings", run_two_rings},
      {"nonblocking_ring", run_nonblocking_ring},
      {"polled_ring", run_polled_ring},
      {"reversed_ring", run_reversed_ring},
      {"unreceived", send_messages},
      {"threaded_ring", run_threaded_ring},
      {"late_thread", run_late_thread},
      {"open_sends", run_open_sends},
      {"freed_sends", run_freed_sends},
      {"long_wait_without_descriptors", run_long_wait<exhaust_descriptors>},
      {"deadlock", run_deadlock<exhaust_nothing>},
      {"deadlock_without_descriptors", run_deadlock<exhaust_descriptors>},
      {"thread_level_deadlock_without_descriptors", run_deadlock<exhaust_descriptors>},
      {"deadlock_without_memory", run_deadlock<exhaust_memory>}};
  const std::string scenario = argv[1];
  message_count = std::stoi(argv[2]);
  for (int index = 3; index < argc; ++index) byte_counts.push_back(std::stoi(argv[index]));
  int thread_level = scenario.find("thread") != std::string::npos ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, thread_level, &thread_level);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  scenarios.at(scenario)();
  MPI_Finalize();
  if (rank == 0) std::printf("completed=%s\n", scenario.c_str());
}
