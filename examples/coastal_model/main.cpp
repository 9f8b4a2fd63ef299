// Libra's reference application; see docs/coastal-model.md. MPI errors are fatal, so return codes are not checked.
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "image.h"
#include "log.h"
#include "simulation.h"

namespace coastal {
namespace {

constexpr int kUsageExitStatus = 2;

// An allocation can fail on one rank alone, so this ends the job without unwinding into collective calls.
void abort_on_allocation_failure() {
  std::fputs("coastal_model: out of memory; use more ranks and nodes, or a smaller --grid or --fields\n", stderr);
  MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
}

int run_model(const Options& options) {
  const bool has_image = !options.image_path.empty();
  if (has_image && !check_image_path(options.image_path)) return kUsageExitStatus;
  Simulation simulation(options);
  simulation.run_steps();
  const bool has_failed = has_image && !write_image(options.image_path, simulation.get_tracers());
  simulation.print_summary();
  return has_failed ? EXIT_FAILURE : EXIT_SUCCESS;
}

int run_command(int argument_count, char** arguments) {
  int rank_count = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  try {
    const std::optional<Options> options = parse_options(argument_count, arguments, rank_count);
    return options ? run_model(*options) : EXIT_SUCCESS;
  } catch (const UsageError& error) {
    COASTAL_LOG("%s", error.what());
    return kUsageExitStatus;
  }
}

// Network file systems report an exceeded quota only at a close.
bool check_output() {
  const bool is_written = std::fflush(stdout) == 0 && std::ferror(stdout) == 0 && ::close(::dup(STDOUT_FILENO)) == 0;
  if (!is_written) std::perror("coastal_model: cannot write to stdout");
  if (std::ferror(stderr) == 0 && ::close(::dup(STDERR_FILENO)) == 0) return is_written;
  std::puts("coastal_model: cannot write to stderr");
  return false;
}

}  // namespace
}  // namespace coastal

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  std::signal(SIGXFSZ, SIG_IGN);
  std::set_new_handler(coastal::abort_on_allocation_failure);
  const int exit_status = coastal::run_command(argument_count, arguments);
  const bool is_output_written = coastal::check_output();
  MPI_Finalize();
  return exit_status == EXIT_SUCCESS && !is_output_written ? EXIT_FAILURE : exit_status;
}
