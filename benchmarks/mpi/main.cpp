// Runs benchmark cases in turn, using standard MPI only, and prints one line of JSON for each.
#include <CLI/CLI.hpp>
#include <iostream>
#include <sstream>

#include "cases.h"

namespace benchmarks {
namespace {

constexpr int kUsageStatus = 2;

CaseTable collect_cases() {
  CaseTable cases;
  for (const auto get_cases : {get_checkpoint_cases, get_collective_cases, get_communicator_cases, get_datatype_cases,
                               get_halo_cases, get_point_to_point_cases, get_queue_cases, get_workload_cases}) {
    cases.merge(get_cases());
  }
  return cases;
}

int run_case(const CaseTable& cases, const std::string& specification, double duration_s, std::uint64_t seed,
             std::ostream& error_stream) {
  try {
    Trial trial(specification, duration_s, seed);
    if (!cases.contains(trial.get_name())) throw std::invalid_argument("unknown name; see --help");
    cases.at(trial.get_name())(trial);
    return trial.report_result() ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const std::invalid_argument& error) {
    error_stream << "mpi_benchmark: case '" << specification << "': " << error.what() << '\n';
    return kUsageStatus;
  }
}

int run_command(int argument_count, char** arguments, std::ostream& output_stream, std::ostream& error_stream) {
  const CaseTable cases = collect_cases();
  std::string description = "NAME[:PARAMETER]..., where NAME is one of:";
  for (const auto& entry : cases) description += " " + entry.first;
  std::vector<std::string> specifications;
  double duration_s = 0.5;
  std::uint64_t seed = 1;
  CLI::App application("Times MPI operations and checks their data.");
  application.add_option("cases", specifications, description)->required();
  application.add_option("--seconds", duration_s, "Duration of each timed loop")->check(CLI::Range(1e-6, 3600.0));
  application.add_option("--seed", seed, "Seed of the payloads and decompositions");
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return application.exit(error, output_stream, error_stream) == 0 ? EXIT_SUCCESS : kUsageStatus;
  }
  int status = EXIT_SUCCESS;
  for (const std::string& specification : specifications) {
    status = std::max(status, run_case(cases, specification, duration_s, seed, error_stream));
  }
  return status;
}

}  // namespace
}  // namespace benchmarks

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::ostringstream discarded;
  const int status = rank == 0 ? benchmarks::run_command(argument_count, arguments, std::cout, std::cerr)
                               : benchmarks::run_command(argument_count, arguments, discarded, discarded);
  MPI_Finalize();
  return status;
}
