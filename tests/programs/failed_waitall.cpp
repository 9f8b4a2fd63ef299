// One rank deadlocks in MPI_Waitall. Prints the number of statuses with that error and of the exceptions in the call.
#include <dlfcn.h>
#include <mpi.h>
#include <mpix.h>

#include <cstdio>
#include <vector>

namespace {

int exception_count = 0;

}  // namespace

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): it interposes the C++ runtime's function.
extern "C" [[gnu::visibility("default")]] void* __cxa_allocate_exception(std::size_t size) noexcept {
  ++exception_count;
  return reinterpret_cast<void* (*)(std::size_t)>(::dlsym(RTLD_NEXT, "__cxa_allocate_exception"))(size);
}

int main() {
  constexpr int kRequestCount = 1000;
  MPI_Init(nullptr, nullptr);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  std::vector<MPI_Request> requests(kRequestCount);
  std::vector<MPI_Status> statuses(kRequestCount);
  for (MPI_Request& request : requests) MPI_Irecv(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
  exception_count = 0;
  MPI_Waitall(kRequestCount, requests.data(), statuses.data());
  int failed_count = 0;
  for (const MPI_Status& status : statuses) {
    int error_class = MPI_SUCCESS;
    MPI_Error_class(status.MPI_ERROR, &error_class);
    failed_count += error_class == MPIX_ERR_DEADLOCK ? 1 : 0;
  }
  std::printf("%d %d\n", failed_count, exception_count);
  MPI_Finalize();
}
