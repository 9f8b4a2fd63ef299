// Usage: calls_at_exit handler|static|thread_local. Makes the same MPI calls in main and at exit, the second time
// followed by MPI_Finalize. The exit code is registered first, so it runs after every destructor that MPI registers.
#include <mpi.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace {

// Rank 0 is late, so that the others sleep in the library.
void exchange_messages(int rank, int rank_count) {
  constexpr int kMessageCount = 100;
  std::vector<int> values(kMessageCount, -1);
  std::vector<MPI_Request> requests(kMessageCount, MPI_REQUEST_NULL);
  if (rank == 0) std::this_thread::sleep_for(std::chrono::milliseconds(300));
  for (int tag = 0; tag < kMessageCount; ++tag) {
    if (rank > 0) MPI_Irecv(&values[tag], 1, MPI_INT, 0, tag, MPI_COMM_WORLD, &requests[tag]);
    for (int peer = 1; rank == 0 && peer < rank_count; ++peer) MPI_Send(&tag, 1, MPI_INT, peer, tag, MPI_COMM_WORLD);
  }
  MPI_Waitall(kMessageCount, requests.data(), MPI_STATUSES_IGNORE);
  if (rank > 0 && values.back() != kMessageCount - 1) std::abort();
}

void make_calls() {
  int rank = 0, rank_count = 0, is_periodic = 1, sum = 1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  exchange_messages(rank, rank_count);
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Cart_create(MPI_COMM_WORLD, 1, &rank_count, &is_periodic, 1, &ring);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, ring);
  MPI_Comm_free(&ring);
  if (sum != rank_count) std::abort();
}

// The allocations reuse what destructors have freed, so that a write through a stale pointer changes them.
void finish_job() {
  std::vector<std::string> allocations;
  for (std::size_t size = 16; size < 16384; size += 16) allocations.emplace_back(size, 'x');
  make_calls();
  for (const std::string& text : allocations) {
    if (text.find_first_not_of('x') != std::string::npos) std::abort();
  }
  if (MPI_Finalize() == MPI_SUCCESS) std::puts("finalized");
}

struct JobGuard {
  ~JobGuard() { finish_job(); }
};

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string_view caller = argv[1];
  if (caller == "handler") {
    std::atexit(finish_job);
  } else if (caller == "static") {
    static const JobGuard kGuard;
  } else {
    thread_local const JobGuard kGuard;
  }
  MPI_Init(nullptr, nullptr);
  make_calls();
}
