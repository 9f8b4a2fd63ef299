// Times file operations in the working directory through the file journal, alternately with the C library's own
// functions. Usage: mpiexec -n 1 --checkpoint-dir D journal_cost
#include <dlfcn.h>
#include <fcntl.h>
#include <mpix.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <string>
#include <vector>

#include "common/timing.h"

namespace {

struct FileFunctions {
  std::string path;
  int (*open)(const char*, int, ...);
  ssize_t (*write)(int, const void*, size_t);
  int (*close)(int);
  int (*unlink)(const char*);
};

template <typename Function>
Function find_plain_function(const char* name, Function) {
  return reinterpret_cast<Function>(::dlsym(::dlopen("libc.so.6", RTLD_NOW), name));
}

const std::array<FileFunctions, 2> kVariants = {
    FileFunctions{"plain", find_plain_function("open", ::open), find_plain_function("write", ::write),
                  find_plain_function("close", ::close), find_plain_function("unlink", ::unlink)},
    FileFunctions{"journaled", ::open, ::write, ::close, ::unlink}};
const std::vector<char> kData(1 << 20, 'x');

void write_blocks(const FileFunctions& functions, int descriptor, std::size_t size, int count) {
  for (int index = 0; index < count; ++index) {
    if (functions.write(descriptor, kData.data(), size) != static_cast<ssize_t>(size)) MPI_Abort(MPI_COMM_WORLD, 1);
  }
}

void write_file(const FileFunctions& functions, int flags, std::size_t size, int count) {
  const int descriptor = functions.open(functions.path.c_str(), O_WRONLY | O_CREAT | flags, 0600);
  write_blocks(functions, descriptor, size, count);
  functions.close(descriptor);
}

// `prepare` runs before each timed `run`, with a save in between if `saves`. Prints the medians.
template <typename Prepare, typename Run>
void compare_variants(const std::string& name, int repeat_count, bool saves, Prepare prepare, Run run) {
  static std::int64_t step = 0;
  std::array<std::vector<double>, 2> times_s;
  for (int repeat = 0; repeat < 2 * repeat_count; ++repeat) {
    const int index = (repeat + repeat / 2) % 2;
    prepare(kVariants.at(index));
    if (saves) MPIX_Checkpoint_save(++step);
    const double start_s = MPI_Wtime();
    run(kVariants.at(index));
    times_s.at(index).push_back(MPI_Wtime() - start_s);
  }
  const double plain_s = benchmarks::compute_quantile(times_s[0], 0.5);
  const double journaled_s = benchmarks::compute_quantile(times_s[1], 0.5);
  std::printf("%-36s %10.1f us plain %10.1f us journaled %7.3f\n", name.c_str(), plain_s * 1e6, journaled_s * 1e6,
              journaled_s / plain_s);
  for (const FileFunctions& functions : kVariants) functions.unlink(functions.path.c_str());
}

void compare_appends(std::size_t size, int count, int flags) {
  int descriptor = -1;
  const auto reopen_file = [&](const FileFunctions& functions) {
    functions.close(descriptor);
    descriptor = functions.open(functions.path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | flags, 0600);
    write_blocks(functions, descriptor, size, 2);
  };
  compare_variants(std::to_string(count) + " appends of " + std::to_string(size) + (flags != 0 ? " B, O_APPEND" : " B"),
                   501, false, reopen_file,
                   [&](const FileFunctions& functions) { write_blocks(functions, descriptor, size, count); });
  ::close(descriptor);
}

}  // namespace

int main() {
  int state = 0;
  MPI_Init(nullptr, nullptr);
  MPIX_Checkpoint_register("state", &state, sizeof state);
  compare_appends(80, 100, 0);
  compare_appends(80, 100, O_APPEND);
  compare_appends(8192, 100, 0);
  const auto remove_file = [](const FileFunctions& functions) { functions.unlink(functions.path.c_str()); };
  const auto append_line = [](const FileFunctions& functions) { write_file(functions, O_APPEND, 80, 1); };
  const auto write_large_file = [](const FileFunctions& functions) { write_file(functions, 0, kData.size(), 64); };
  compare_variants("open, append and close", 501, false, append_line, append_line);
  compare_variants("the same, first after a save", 11, true, append_line, append_line);
  compare_variants("create, first after a save", 11, true, remove_file, append_line);
  compare_variants("overwrite 64 MiB after a save", 3, true, write_large_file, write_large_file);
  return MPI_Finalize();
}
