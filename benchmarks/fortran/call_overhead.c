/* The C baseline of call_overhead.F90. */
#include <float.h>
#include <mpi.h>
#include <stdio.h>

enum { kIterationCount = 100000, kRepeatCount = 50 };

int main(void) {
  MPI_Comm comm;
  MPI_Request requests[2];
  double input = 0, output = 0, best_time = DBL_MAX;
  MPI_Init(NULL, NULL);
  MPI_Comm_dup(MPI_COMM_SELF, &comm);
  for (int repeat_index = 0; repeat_index < kRepeatCount; ++repeat_index) {
    const double start = MPI_Wtime();
    for (int iteration = 0; iteration < kIterationCount; ++iteration) {
      MPI_Irecv(&output, 1, MPI_REAL8, 0, 0, comm, &requests[0]);
      MPI_Isend(&input, 1, MPI_REAL8, 0, 0, comm, &requests[1]);
      MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    }
    const double time = MPI_Wtime() - start;
    if (time < best_time) best_time = time;
  }
  printf("%.1f ns\n", best_time / kIterationCount * 1e9);
  return MPI_Finalize();
}
