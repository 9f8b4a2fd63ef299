#include "program.h"

#include <CLI/CLI.hpp>
#include <iostream>
#include <sstream>

namespace benchmarks {
namespace {

constexpr int kUsageStatus = 2;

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

int run_command(const CaseTable& cases, int argument_count, char** arguments, std::ostream& output_stream,
                std::ostream& error_stream) {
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

bool has_case(std::string_view name_prefix, int argument_count, char** arguments) {
  return std::any_of(arguments + 1, arguments + argument_count,
                     [&](std::string_view argument) { return argument.starts_with(name_prefix); });
}

int run_program(const CaseTable& cases, int argument_count, char** arguments) {
  if (has_case(kThreadedCasePrefix, argument_count, arguments)) {
    int provided_level = 0;
    MPI_Init_thread(&argument_count, &arguments, MPI_THREAD_MULTIPLE, &provided_level);
  } else {
    MPI_Init(&argument_count, &arguments);
  }
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::ostringstream discarded;
  const int status = rank == 0 ? run_command(cases, argument_count, arguments, std::cout, std::cerr)
                               : run_command(cases, argument_count, arguments, discarded, discarded);
  MPI_Finalize();
  return status;
}

}  // namespace benchmarks
