// PMPI wrappers that change one received double by one part in a million, once.
//
// CORRUPTION="RANK TAG PERCENT" selects the value at PERCENT of the length of the third message with TAG that RANK
// receives. TAG -1 selects the result of its third MPI_Allreduce.
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <utility>

namespace {

constexpr int kReductionTag = -1;
double* pending_value = nullptr;

double* select_value(void* buffer, int count, int tag, MPI_Comm communicator) {
  static int match_count = 0;
  const char* setting = std::getenv("CORRUPTION");
  int selected_rank = 0;
  int selected_tag = 0;
  int percent = 0;
  if (setting == nullptr || std::sscanf(setting, "%d %d %d", &selected_rank, &selected_tag, &percent) != 3) {
    return nullptr;
  }
  int rank = 0;
  PMPI_Comm_rank(communicator, &rank);
  if (rank != selected_rank || tag != selected_tag || ++match_count != 3) return nullptr;
  return static_cast<double*>(buffer) + (count - 1) * percent / 100;
}

void corrupt_value(double* value) {
  if (value != nullptr) *value *= 1.000001;
}

}  // namespace

int MPI_Irecv(void* buffer, int count, MPI_Datatype type, int source, int tag, MPI_Comm communicator,
              MPI_Request* request) {
  if (double* value = select_value(buffer, count, tag, communicator)) pending_value = value;
  return PMPI_Irecv(buffer, count, type, source, tag, communicator, request);
}

int MPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) {
  const int result = PMPI_Waitall(count, requests, statuses);
  corrupt_value(std::exchange(pending_value, nullptr));
  return result;
}

int MPI_Allreduce(const void* input, void* output, int count, MPI_Datatype type, MPI_Op operation,
                  MPI_Comm communicator) {
  const int result = PMPI_Allreduce(input, output, count, type, operation, communicator);
  corrupt_value(select_value(output, count, kReductionTag, communicator));
  return result;
}
