// Usage: message_progress SCENARIO [FILE]. Programs that must end although unrelated traffic, computation or a lack of
// resources is in their way. A receiver creates FILE to release a sender that waits outside MPI.
#include <mpi.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <memory>
#include <numeric>
#include <string>
#include <vector>

namespace {

// More short messages than one sender's credit admits.
constexpr int kUncreditedCount = 30'000;
constexpr int kRendezvousCount = 1 << 19;
constexpr int kLastTag = 1;
constexpr int kHeartbeatTag = 2;

int rank = 0;
int rank_count = 0;
const char* file_path = nullptr;

void require(bool condition, const char* description) {
  if (condition) return;
  std::fprintf(stderr, "rank %d: check failed: %s\n", rank, description);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

std::vector<int> create_values(int count) {
  std::vector<int> values(count);
  std::iota(values.begin(), values.end(), 0);
  return values;
}

void compute_for(std::chrono::milliseconds duration) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < deadline) continue;
}

// The local call makes no progress.
void wait_for_file(const char* path = file_path) {
  for (; ::access(path, F_OK) != 0; ::usleep(10'000)) MPI_Comm_rank(MPI_COMM_WORLD, &rank);
}

void create_file(const char* path = file_path) { require(std::ofstream(path).good(), "the file is created"); }

void send_each(const std::vector<int>& values, int destination) {
  for (const int& value : values) MPI_Send(&value, 1, MPI_INT, destination, 0, MPI_COMM_WORLD);
}

std::vector<MPI_Request> start_sends(const std::vector<int>& values, int destination) {
  std::vector<MPI_Request> requests;
  for (const int& value : values) {
    MPI_Isend(&value, 1, MPI_INT, destination, 0, MPI_COMM_WORLD, &requests.emplace_back());
  }
  return requests;
}

void receive_each(int count, int source) {
  for (int index = 0; index < count; ++index) {
    int value = -1;
    MPI_Recv(&value, 1, MPI_INT, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    require(value == index, "messages arrive in order");
  }
}

void receive_array(int count, int source, int tag) {
  std::vector<int> values(count);
  MPI_Recv(values.data(), count, MPI_INT, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  require(values == create_values(count), "the array arrives unchanged");
}

void exchange_array(int count, int peer, int tag) {
  MPI_Send(create_values(count).data(), count, MPI_INT, peer, tag, MPI_COMM_WORLD);
  receive_array(count, peer, tag);
}

bool test_all(std::vector<MPI_Request>& requests) {
  int is_complete = 0;
  MPI_Testall(static_cast<int>(requests.size()), requests.data(), &is_complete, MPI_STATUSES_IGNORE);
  return is_complete != 0;
}

void wait_all(std::vector<MPI_Request>& requests) {
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
}

// The open sends fill 64 MiB, and are received after an exchange that needs buffering.
void run_exchange_beside_open_sends() {
  const std::vector<int> values = create_values(kRendezvousCount);
  std::vector<MPI_Request> requests(32);
  for (MPI_Request& request : requests) {
    MPI_Isend(values.data(), kRendezvousCount, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
  }
  exchange_array(kRendezvousCount, 1 - rank, kLastTag);
  for (std::size_t index = 0; index < requests.size(); ++index) receive_array(kRendezvousCount, 1 - rank, 0);
  wait_all(requests);
}

// The first phase needs buffering beyond the credit. The second needs no buffering, and its last message is received
// first.
void run_safe_phase_after_buffering() {
  const std::vector<int> values = create_values(kUncreditedCount);
  send_each(values, 1 - rank);
  receive_each(kUncreditedCount, 1 - rank);
  MPI_Barrier(MPI_COMM_WORLD);
  std::vector<MPI_Request> requests = start_sends(values, 1 - rank);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int index = 0; index < 100; ++index) {
    test_all(requests);
    ::usleep(1000);
  }
  MPI_Sendrecv(nullptr, 0, MPI_INT, 1 - rank, kLastTag, nullptr, 0, MPI_INT, 1 - rank, kLastTag, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  receive_each(kUncreditedCount, 1 - rank);
  wait_all(requests);
}

// The deadlock detector never sees these ranks wait.
void run_sends_in_collective_loop() {
  const std::vector<int> values = create_values(kUncreditedCount);
  std::vector<MPI_Request> requests = start_sends(values, 1 - rank);
  for (int is_complete = 0; is_complete == 0; ::usleep(10'000)) {
    is_complete = test_all(requests) ? 1 : 0;
    MPI_Allreduce(MPI_IN_PLACE, &is_complete, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
  }
  receive_each(kUncreditedCount, 1 - rank);
}

// The credit that ranks 1 and 2 are granted for one report each uses up the budget of rank 0.
void run_overtaking_after_reports() {
  constexpr int kReportCount = 1 << 18;
  constexpr int kOvertakenCount = 1000;
  if (rank == 1 || rank == 2) MPI_Send(create_values(kReportCount).data(), kReportCount, MPI_INT, 0, 0, MPI_COMM_WORLD);
  for (int source = 1; rank == 0 && source <= 2; ++source) receive_array(kReportCount, source, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == rank_count - 1) {
    send_each(create_values(kOvertakenCount), 0);
    MPI_Send(nullptr, 0, MPI_INT, 0, kLastTag, MPI_COMM_WORLD);
  } else if (rank == 0) {
    receive_array(0, rank_count - 1, kLastTag);
    receive_each(kOvertakenCount, rank_count - 1);
  }
}

template <auto kStartSend>
void run_send_before_leaving() {
  std::vector<int> values = rank == 0 ? create_values(kRendezvousCount) : std::vector<int>(kRendezvousCount);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 1) MPI_Irecv(values.data(), kRendezvousCount, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    kStartSend(values.data(), kRendezvousCount, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    wait_for_file();
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  require(values == create_values(kRendezvousCount), "the array arrives unchanged");
  if (rank == 1) create_file();
}

void run_deferred_sends_before_leaving() {
  if (rank == 0) send_each(create_values(kUncreditedCount), 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) return wait_for_file();
  receive_each(kUncreditedCount, 0);
  create_file();
}

// Rank 0 pauses rank 1 and posts the receives for its many sends. It then receives from rank 2, and aborts the job.
void run_receive_beside_paused_sender() {
  constexpr int kSendCount = 8000;
  constexpr int kValueCount = 1 << 14;
  const std::vector<int> values = create_values(kRendezvousCount);
  std::vector<MPI_Request> requests(kSendCount);
  int pid = ::getpid();
  if (rank == 1) {
    for (MPI_Request& request : requests)
      MPI_Issend(values.data(), kValueCount, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Send(&pid, 1, MPI_INT, 0, kLastTag, MPI_COMM_WORLD);
    return wait_all(requests);
  }
  if (rank == 2) {
    MPI_Ssend(values.data(), kRendezvousCount, MPI_INT, 0, 0, MPI_COMM_WORLD);
    return;
  }
  MPI_Recv(&pid, 1, MPI_INT, 1, kLastTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  require(::kill(pid, SIGSTOP) == 0, "rank 1 is paused");
  // These pages are never written.
  const auto outputs = std::make_unique_for_overwrite<std::array<int, kValueCount>[]>(kSendCount);
  for (int index = 0; index < kSendCount; ++index) {
    MPI_Irecv(outputs[index].data(), kValueCount, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[index]);
  }
  receive_array(kRendezvousCount, 2, 0);
  MPI_Abort(MPI_COMM_WORLD, 7);
}

// Rank 0 prints whether a cancelled send completes while rank 1 is outside MPI, where it goes before creating
// FILE.ready.
void run_cancelled_synchronous_send() {
  const std::string ready_path = std::string(file_path) + ".ready";
  if (rank == 1) {
    create_file(ready_path.c_str());
    return wait_for_file();
  }
  wait_for_file(ready_path.c_str());
  std::vector<MPI_Request> requests(1);
  MPI_Issend(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, requests.data());
  MPI_Cancel(requests.data());
  for (int index = 0; index < 30 && !test_all(requests); ++index) ::usleep(100'000);
  std::printf("%d\n", test_all(requests) ? 1 : 0);
  create_file();
  wait_all(requests);
}

// Rank 0 makes no call that waits or tests, and FILE tells it that the send has returned.
void run_cancelled_receives() {
  if (rank == 1) {
    wait_for_file((std::string(file_path) + ".ready").c_str());
    MPI_Send(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    return create_file();
  }
  create_file((std::string(file_path) + ".ready").c_str());
  wait_for_file();
  int is_cancelled = 1;
  for (int index = 0; index < 100 && is_cancelled != 0; ++index) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    MPI_Irecv(nullptr, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &is_cancelled);
  }
  require(is_cancelled == 0, "a receive matches the message in the mailbox");
}

// Ranks 0 and 1 wait for each other, and the others compute and send to rank 0 for ever.
template <bool kUsesTests>
void run_deadlock_with_heartbeats() {
  while (rank >= 2) {
    kUsesTests ? void(::usleep(20'000)) : compute_for(std::chrono::milliseconds(5));
    MPI_Send(nullptr, 0, MPI_INT, 0, kHeartbeatTag, MPI_COMM_WORLD);
  }
  std::vector<MPI_Request> requests(1);
  MPI_Irecv(nullptr, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, requests.data());
  while (kUsesTests && rank == 0 && !test_all(requests)) ::usleep(200'000);
  wait_all(requests);
}

// Rank 0 runs out of address space while envelopes arrive, and then has memory again.
void run_arrivals_without_memory() {
  constexpr int kEnvelopeCount = 400'000;
  if (rank == 1) {
    const std::vector<int> values = create_values(kEnvelopeCount);
    MPI_Barrier(MPI_COMM_WORLD);
    std::vector<MPI_Request> requests = start_sends(values, 0);
    return wait_all(requests);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  rlim_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  rlimit limit{};
  ::getrlimit(RLIMIT_AS, &limit);
  const rlimit low_limit{page_count * ::getpagesize() + (512 << 10), limit.rlim_max};
  ::setrlimit(RLIMIT_AS, &low_limit);
  int is_found = 0;
  while (MPI_Iprobe(1, kLastTag, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE) == MPI_SUCCESS) continue;
  ::setrlimit(RLIMIT_AS, &limit);
  int error_class = MPI_SUCCESS;
  MPI_Error_class(MPI_Iprobe(1, 0, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE), &error_class);
  require(error_class == MPI_ERR_NO_MEM, "a later call fails too");
  require(MPI_Finalize() != MPI_SUCCESS, "MPI_Finalize fails");
  std::puts("later calls failed");
  std::exit(0);
}

void run_truncated_freed_receive() {
  static int values[4] = {};
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(values, 2, MPI_INT, rank, 0, MPI_COMM_WORLD, &request);
  MPI_Request_free(&request);
  MPI_Send(create_values(4).data(), 4, MPI_INT, rank, 0, MPI_COMM_WORLD);
}

void run_unreceived_partitions() {
  int value = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Psend_init(&value, 1, 1, MPI_INT, rank, 77, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  MPI_Pready(0, request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Request_free(&request);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios{
      {"exchange_beside_open_sends", run_exchange_beside_open_sends},
      {"safe_phase_after_buffering", run_safe_phase_after_buffering},
      {"sends_in_collective_loop", run_sends_in_collective_loop},
      {"overtaking_after_reports", run_overtaking_after_reports},
      {"send_before_leaving", run_send_before_leaving<MPI_Isend>},
      {"threaded_send_before_leaving", run_send_before_leaving<MPI_Isend>},
      {"synchronous_send_before_leaving", run_send_before_leaving<MPI_Issend>},
      {"deferred_sends_before_leaving", run_deferred_sends_before_leaving},
      {"receive_beside_paused_sender", run_receive_beside_paused_sender},
      {"cancelled_synchronous_send", run_cancelled_synchronous_send},
      {"cancelled_receives", run_cancelled_receives},
      {"blocking_deadlock_with_heartbeats", run_deadlock_with_heartbeats<false>},
      {"polling_deadlock_with_heartbeats", run_deadlock_with_heartbeats<true>},
      {"arrivals_without_memory", run_arrivals_without_memory},
      {"truncated_freed_receive", run_truncated_freed_receive},
      {"unreceived_partitions", run_unreceived_partitions}};
  const std::string scenario = argv[1];
  file_path = argv[2];
  int thread_level = scenario.starts_with("threaded") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, thread_level, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  scenarios.at(scenario)();
  MPI_Finalize();
}
