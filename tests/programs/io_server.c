// The lower half of the ranks are clients, and the others are servers that poll all ranks: io_server SCENARIO SECONDS
//   restore    the clients restore, which the servers never do
//   computing  the same, but the last server computes between its polls
//   blocking   the same, but the servers wait in MPI_Recv
//   isave      the clients start a save and wait for it
//   late       all ranks register a region; the servers poll for SECONDS before they join the restore
//   idle       the clients sleep for SECONDS, and make no checkpoint call
#include <mpix.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void poll_ranks(int rank_count, double duration_s, int is_computing) {
  const double end_time_s = MPI_Wtime() + duration_s;
  while (MPI_Wtime() < end_time_s) {
    const double poll_time_s = MPI_Wtime() + 0.002;
    usleep(1000);
    while (is_computing && MPI_Wtime() < poll_time_s) continue;
    for (int source = rank_count - 1, is_found = 0; source >= 0; --source) {
      MPI_Iprobe(source, 0, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
    }
  }
}

int main(int argc, char** argv) {
  int rank = 0, rank_count = 0, found = 0, state = 0;
  int64_t step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const char* scenario = argv[1];
  const int duration_s = (int)strtol(argv[2], NULL, 10);
  const int is_client = rank < rank_count / 2, is_late = strcmp(scenario, "late") == 0;
  if (is_client || is_late) MPIX_Checkpoint_register("state", &state, sizeof state);
  if (!is_client && strcmp(scenario, "blocking") == 0) {
    MPI_Recv(&state, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else if (!is_client) {
    poll_ranks(rank_count, duration_s, rank == rank_count - 1 && strcmp(scenario, "computing") == 0);
    if (is_late) MPIX_Checkpoint_restore(&step, &found);
  } else if (strcmp(scenario, "idle") == 0) {
    sleep(duration_s);
  } else if (strcmp(scenario, "isave") == 0) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPIX_Checkpoint_isave(1, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
  } else {
    MPIX_Checkpoint_restore(&step, &found);
  }
  return MPI_Finalize();
}
