// Usage: receiver_memory SCENARIO. Rank 0 receives, and prints by how many KiB the peak resident set of a process grew:
// its agent's in the scenario posted_incast, and otherwise its own.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <map>
#include <string>
#include <vector>

namespace {

constexpr int kLastTag = 1 << 30;

int rank = 0;
int rank_count = 0;

long read_peak_kib(pid_t pid) {
  std::ifstream file("/proc/" + std::to_string(pid) + "/status");
  std::string word;
  while (file >> word && word != "VmHWM:") continue;
  long peak_kib = -1;
  file >> peak_kib;
  return peak_kib;
}

void wait_all(std::vector<MPI_Request>& requests) {
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
}

void receive_empty_messages(int count) {
  for (int index = 0; index < count; ++index) {
    MPI_Recv(nullptr, 0, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

// Rank 1 sends 256 MiB. Rank 0 posts all receives, with pauses, before it polls.
void run_posted_incast() {
  constexpr int kMessageCount = 4096;
  constexpr std::size_t kMessageSize = 64 << 10;
  std::vector<char> data(rank == 0 ? kMessageCount * kMessageSize : kMessageSize);
  std::vector<MPI_Request> requests(kMessageCount, MPI_REQUEST_NULL);
  for (MPI_Request& request : requests) {
    if (rank > 0) MPI_Issend(data.data(), kMessageSize, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    for (int index = 0; index < kMessageCount; ++index) {
      MPI_Irecv(&data[index * kMessageSize], kMessageSize, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[index]);
      if (index % 128 == 0) ::usleep(20'000);
    }
  }
  wait_all(requests);
}

// The senders in turn complete their sends, so at most kMessageCount are ever open.
void run_completed_sends() {
  constexpr int kMessageCount = 100'000;
  for (int sender = 1; sender < rank_count; ++sender) {
    std::vector<MPI_Request> requests(rank == sender ? kMessageCount : 0);
    for (MPI_Request& request : requests) MPI_Isend(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
    wait_all(requests);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) receive_empty_messages((rank_count - 1) * kMessageCount);
}

// At MPI_THREAD_MULTIPLE, a receive overtakes many completed sends.
void run_threaded_overtaking() {
  constexpr int kMessageCount = 500'000;
  if (rank == 0) {
    MPI_Recv(nullptr, 0, MPI_BYTE, 1, kLastTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return receive_empty_messages(kMessageCount);
  }
  for (int index = 0; index < kMessageCount; ++index) MPI_Send(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  MPI_Send(nullptr, 0, MPI_BYTE, 0, kLastTag, MPI_COMM_WORLD);
}

template <int kMessageCount>
void run_distinct_tags() {
  std::vector<MPI_Request> requests(rank == 1 ? kMessageCount : 0);
  int tag = 0;
  for (MPI_Request& request : requests) MPI_Issend(nullptr, 0, MPI_BYTE, 0, tag++, MPI_COMM_WORLD, &request);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    MPI_Probe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    receive_empty_messages(kMessageCount);
  }
  wait_all(requests);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios{{"posted_incast", run_posted_incast},
                                                    {"completed_sends", run_completed_sends},
                                                    {"threaded_overtaking", run_threaded_overtaking},
                                                    {"distinct_tags_530000", run_distinct_tags<530'000>},
                                                    {"distinct_tags_860000", run_distinct_tags<860'000>}};
  const std::string scenario = argv[1];
  int thread_level = scenario.starts_with("threaded") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, thread_level, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const pid_t pid = scenario == "posted_incast" ? ::getppid() : ::getpid();
  const long initial_kib = read_peak_kib(pid);
  MPI_Barrier(MPI_COMM_WORLD);
  scenarios.at(scenario)();
  if (rank == 0) std::printf("%ld\n", read_peak_kib(pid) - initial_kib);
  MPI_Finalize();
}
