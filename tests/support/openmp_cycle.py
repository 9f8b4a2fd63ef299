"""A program whose two ranks have OpenMP workers and both receive first, under MPI_THREAD_MULTIPLE."""

from pathlib import Path

from support.job import Job, JobRunner
from support.paths import get_tool_path
from support.toolchain import run_checked

SOURCE = """
#include <mpi.h>
#include <omp.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

#include "sanitizer_handlers.h"

static int rank;

static void* send_after_release(void* path) {
  while (access(path, F_OK) != 0) usleep(100000);
  MPI_Send(NULL, 0, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD);
  return NULL;
}

static void receive(void) { MPI_Recv(NULL, 0, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

int main(int argc, char** argv) {
  int level;
  pthread_t thread;
  reset_sanitizer_handlers();
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int has_pthread = strcmp(argv[1], "pthread") == 0;
  const int has_target = strcmp(argv[1], "worker_beside_target") == 0;
  const int worker_sends = has_target || strcmp(argv[1], "worker") == 0;
#pragma omp parallel num_threads(2)
  if (worker_sends && omp_get_thread_num() == 1) {
    send_after_release(argv[2]);
  } else if (has_target) {
#pragma omp target if (0)
    receive();
  } else if (worker_sends) {
    receive();
  }
  if (has_pthread) pthread_create(&thread, NULL, send_after_release, argv[2]);
  if (!worker_sends) receive();
  if (has_pthread) pthread_join(thread, NULL);
  return MPI_Finalize();
}
"""


def start_openmp_cycle(runner: JobRunner, release_path: Path, sender: str) -> Job:
    """Once `release_path` exists, `sender` ends the cycle: worker, worker_beside_target, pthread, or none."""
    directory = release_path.parent
    (directory / "main.c").write_text(SOURCE)
    run_checked(
        runner, get_tool_path("mpicc"), "-fopenmp", f"-I{Path(__file__).parent}", "main.c", "-o", "main", cwd=directory
    )
    environment = {"OMP_WAIT_POLICY": "passive"}
    return runner.start_mpiexec("-n", 2, directory / "main", sender, release_path, environment=environment)
