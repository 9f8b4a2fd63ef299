// The shortest MPI job, whose caller measures the time from start to exit. It is C, so that it loads only MPI.
// Usage: startup_benchmark startup|memory|version
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// Returns the proportional set size, or a negative value if the kernel does not report it.
static double read_pss_mib(void) {
  double pss_kib = -1;
  char line[256];
  FILE* file = fopen("/proc/self/smaps_rollup", "r");
  if (file == NULL) return pss_kib;
  while (fgets(line, sizeof line, file) != NULL) {
    if (strncmp(line, "Pss:", strlen("Pss:")) == 0) pss_kib = strtod(line + strlen("Pss:"), NULL);
  }
  fclose(file);
  return pss_kib / 1024;
}

static void report_memory(int rank) {
  int rank_count = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  double pss_mib = read_pss_mib();
  MPI_Allreduce(MPI_IN_PLACE, &pss_mib, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank != 0) return;
  printf("{\"case\": \"memory\", \"error_count\": %d, \"pss_mib\": %f}\n", pss_mib < 0, pss_mib / rank_count);
}

static void report_version(void) {
  char version[MPI_MAX_LIBRARY_VERSION_STRING];
  int length = 0;
  MPI_Get_library_version(version, &length);
  puts(version);
}

int main(int argument_count, char** arguments) {
  const char* name = argument_count == 2 ? arguments[1] : "";
  if (strcmp(name, "startup") != 0 && strcmp(name, "memory") != 0 && strcmp(name, "version") != 0) {
    fprintf(stderr, "startup_benchmark: case '%s' is not startup, memory or version\n", name);
    return 2;
  }
  int rank = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(name, "memory") == 0) report_memory(rank);
  if (rank == 0 && strcmp(name, "startup") == 0) puts("{\"case\": \"startup\", \"error_count\": 0}");
  if (rank == 0 && strcmp(name, "version") == 0) report_version();
  MPI_Finalize();
  return 0;
}
