"""The work of a rank that reports a wait for many receives, counted in allocations since tests assert no speed."""

import pytest

from support.paths import get_tool_path, is_sanitized_build
from support.toolchain import run_checked

RECEIVE_COUNT = 2000
# Receives on different communicators are different edges, like those from different ranks.
SOURCE = """
#include <mpi.h>
#include <cstdio>
#include <cstdlib>
thread_local long allocation_count;
void* operator new(std::size_t byte_count) {
  ++allocation_count;
  return std::malloc(byte_count);
}
int main() {
  int rank;
  MPI_Request requests[RECEIVE_COUNT];
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (MPI_Request& request : requests) {
    MPI_Comm communicator;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Irecv(nullptr, 0, MPI_BYTE, 1 - rank, 0, communicator, &request);
  }
  allocation_count = 0;
  MPI_Waitall(RECEIVE_COUNT, requests, MPI_STATUSES_IGNORE);
  std::printf("%ld\\n", allocation_count);
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
"""


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer replaces operator new itself")
def test_the_report_of_a_wide_wait_allocates_no_edge_for_each_receive(runner, tmp_path):
    (tmp_path / "wait.cpp").write_text(SOURCE)
    options = [f"-DRECEIVE_COUNT={RECEIVE_COUNT}", "wait.cpp", "-o", "wait"]
    run_checked(runner, get_tool_path("mpicxx"), *options, cwd=tmp_path)
    result = runner.run_mpiexec("-n", 2, tmp_path / "wait")
    assert "mpiexec: deadlock: rank 0 -> rank 1 -> rank 0" in result.stderr, result
    assert 0 < min(map(int, result.stdout.split())) < RECEIVE_COUNT
