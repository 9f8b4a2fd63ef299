#include "image/capture/cpu_usage.h"

#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>
#include <unistd.h>

#include <atomic>

namespace libra::image {
namespace {

rusage saved_usage{};
rusage earlier_usage{};
std::atomic<unsigned> restore_count;

// Repeats `read` if a restore has come between its system call and its addition.
template <typename Read>
auto read_consistently(Read read) {
  for (;;) {
    const unsigned count = restore_count.load();
    const auto result = read();
    if (restore_count.load() == count) return result;
  }
}

int read_usage(int subject, rusage* usage) {
  return read_consistently([&] {
    const int result = call_original<read_usage>(subject, usage);
    if (result != 0 || subject != RUSAGE_SELF) return result;
    timeradd(&usage->ru_utime, &earlier_usage.ru_utime, &usage->ru_utime);
    timeradd(&usage->ru_stime, &earlier_usage.ru_stime, &usage->ru_stime);
    return 0;
  });
}

clock_t convert_to_ticks(timeval time) {
  const long ticks_per_second = ::sysconf(_SC_CLK_TCK);
  return time.tv_sec * ticks_per_second + (time.tv_usec * ticks_per_second + 999'999) / 1'000'000;
}

clock_t read_times(tms* times) {
  return read_consistently([&] {
    const clock_t result = call_original<read_times>(times);
    if (times == nullptr) return result;
    times->tms_utime += convert_to_ticks(earlier_usage.ru_utime);
    times->tms_stime += convert_to_ticks(earlier_usage.ru_stime);
    return result;
  });
}

}  // namespace

void add_usage_functions(FunctionReplacements& replacements) {
  replacements.add_function<read_usage>("getrusage");
  replacements.add_function<read_times>("times");
}

void save_cpu_usage() { read_usage(RUSAGE_SELF, &saved_usage); }

void restore_cpu_usage() {
  earlier_usage = saved_usage;
  ++restore_count;
}

}  // namespace libra::image
