#include "bindings/glue/environment.h"

#include <sys/utsname.h>

#include <bit>
#include <cstdlib>
#include <ctime>
#include <set>

#include "bindings/arguments.h"
#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

std::set<void*> allocations;

double convert_to_seconds(const timespec& time) {
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace

int get_failed_ranks(std::span<int> ranks) {
  const std::vector<int> failed_ranks =
      get_runtime().get_engine().get_agent_connection().get_segment().get_failed_ranks();
  std::copy_n(failed_ranks.begin(), std::min(failed_ranks.size(), ranks.size()), ranks.begin());
  return static_cast<int>(failed_ranks.size());
}

std::string get_library_version() {
  return format_text("Libra {} (MPI {}.{})", LIBRA_VERSION, MPI_VERSION, MPI_SUBVERSION);
}

std::string get_processor_name() {
  utsname system{};
  check_system_call(::uname(&system), "uname");
  return system.nodename;
}

double get_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return convert_to_seconds(time);
}

double get_time_resolution() {
  timespec resolution{};
  ::clock_getres(CLOCK_MONOTONIC, &resolution);
  return convert_to_seconds(resolution);
}

void* allocate_memory(MPI_Aint byte_count, const Hints& info) {
  check_nonnegative(byte_count, "size", ErrorClass::kArgument);
  const auto hint = info.find("mpi_minimum_memory_alignment");
  const std::size_t requested_alignment = hint != info.end() ? std::strtoull(hint->second.c_str(), nullptr, 10) : 0;
  const std::size_t alignment =
      std::max(kCacheLineSize, std::has_single_bit(requested_alignment) ? requested_alignment : 0);
  void* address = nullptr;
  if (::posix_memalign(&address, alignment, std::max<MPI_Aint>(byte_count, 1)) != 0) {
    throw_invalid_value(ErrorClass::kNoMemory, "size", byte_count, "cannot be allocated");
  }
  allocations.insert(address);
  return address;
}

void free_memory(void* address) {
  if (address != nullptr && allocations.erase(address) == 0) {
    throw_error(ErrorClass::kBase, "base = {} is not a live allocation of MPI_Alloc_mem", address);
  }
  std::free(address);
}

}  // namespace libra::bindings
