// Usage: waiting_pairs SECONDS SCENARIO... Ranks 2k and 2k + 1 run the k-th scenario: each awaits a message that the
// other sends after SECONDS. A scenario is NAME:WORK_US:SLEEP_US, with the CPU time and the sleep of each iteration.
#include <mpi.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <ctime>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kReleaseTag = 7;

MPI_Comm pair = MPI_COMM_WORLD;
int peer = 0;
double end_time = 0;
int work_us = 0;
int sleep_us = 0;

bool has_ended() { return MPI_Wtime() >= end_time; }

double read_cpu_time_us() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

void run_iteration() {
  if (work_us > 0) {
    const double work_end_us = read_cpu_time_us() + work_us;
    while (read_cpu_time_us() < work_end_us) continue;
  }
  if (sleep_us > 0) ::usleep(sleep_us);
}

void send_release(int tag = kReleaseTag) { MPI_Send(nullptr, 0, MPI_BYTE, peer, tag, pair); }
void receive_release(int source) { MPI_Recv(nullptr, 0, MPI_BYTE, source, kReleaseTag, pair, MPI_STATUS_IGNORE); }

// Makes `test_count` tests in each iteration.
void test_until_end(int tag, int test_count) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_BYTE, peer, tag, pair, &request);
  for (int is_complete = 0; !has_ended(); run_iteration()) {
    for (int index = 0; index < test_count; ++index) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
  }
  send_release(tag);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

void run_test() { test_until_end(kReleaseTag, 1); }
void run_test_bursts() { test_until_end(kReleaseTag, 100'000); }

void run_test_threads() {
  const std::jthread thread(test_until_end, kReleaseTag + 1, 1);
  run_test();
}

void run_probe() {
  for (int is_found = 0; !has_ended(); run_iteration())
    MPI_Iprobe(peer, kReleaseTag, pair, &is_found, MPI_STATUS_IGNORE);
  send_release();
  receive_release(peer);
}

void run_thread(int source) {
  const std::jthread thread(receive_release, source);
  while (!has_ended()) run_iteration();
  send_release();
}

void run_listener() { run_thread(MPI_ANY_SOURCE); }
void run_blocked_thread() { run_thread(peer); }

void run_listener_beside_tests() {
  const std::jthread thread(receive_release, MPI_ANY_SOURCE);
  test_until_end(kReleaseTag + 1, 1);
  send_release();
}

// The receives are all posted at the start, and complete one by one while the rank waits for its peer as well.
void run_completions() {
  constexpr int kMessageCount = 100;
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  std::vector<MPI_Request> requests(kMessageCount);
  for (MPI_Request& request : requests) MPI_Irecv(nullptr, 0, MPI_BYTE, rank_count - 1, 0, MPI_COMM_WORLD, &request);
  run_test();
  MPI_Waitall(kMessageCount, requests.data(), MPI_STATUSES_IGNORE);
}

// The last rank of the job sends the messages of run_completions to ranks 0 and 1.
void run_source() {
  const double interval_s = (end_time - MPI_Wtime()) / 100;
  for (int index = 0; peer == 0 && index < 100; ++index) {
    for (const int destination : {0, 1}) MPI_Send(nullptr, 0, MPI_BYTE, destination, 0, MPI_COMM_WORLD);
    ::usleep(static_cast<useconds_t>(interval_s * 1e6));
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios{{"test", run_test},
                                                    {"test_bursts", run_test_bursts},
                                                    {"test_threads", run_test_threads},
                                                    {"probe", run_probe},
                                                    {"listener", run_listener},
                                                    {"blocked_thread", run_blocked_thread},
                                                    {"listener_beside_tests", run_listener_beside_tests},
                                                    {"completions", run_completions},
                                                    {"source", run_source}};
  int thread_level = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &thread_level);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const bool is_only_pair = argc == 3;  // It starts no operation before its scenario.
  if (!is_only_pair) MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pair);
  peer = 1 - rank % 2;
  std::array<char, 32> name{};
  if (std::sscanf(argv[2 + rank / 2], "%31[^:]:%d:%d", name.data(), &work_us, &sleep_us) != 3) return 2;
  end_time = MPI_Wtime() + std::stod(argv[1]);
  scenarios.at(name.data())();
  if (!is_only_pair) MPI_Comm_free(&pair);
  MPI_Finalize();
}
