#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "base/error.h"
#include "base/output_descriptors.h"
#include "base/parse_number.h"
#include "tool/checkpoints_command.h"
#include "tool/extract_command.h"
#include "tool/save_command.h"
#include "tool/status_command.h"

namespace {

constexpr int kUsageExitStatus = 2;

int run_tool(int argument_count, char** arguments) {
  CLI::App parser("Inspects, saves, moves and stops Libra jobs, and inspects their checkpoints.", "libra");
  parser.set_version_flag("-V,--version", "libra (Libra) " LIBRA_VERSION);
  parser.require_subcommand(1);
  parser.failure_message([](const CLI::App* command, const CLI::Error& error) {
    const bool is_unknown = command->get_subcommands().empty() && command->remaining_size() > 0;
    const std::string cause = is_unknown ? "unknown subcommand " + command->remaining().front() : error.what();
    return "libra: " + cause + " (see libra --help)\n";
  });
  int exit_status = 0;

  parser.add_subcommand("status", "Show each rank's current call, and whom a running job is waiting for")->callback([] {
    libra::run_status_command(std::cout);
  });

  std::string job_id;
  const auto add_save_command = [&](const char* name, const char* description, libra::ImageRequest request) {
    CLI::App* command = parser.add_subcommand(name, description);
    command->add_option("JOB", job_id, "The job's id in libra status, if this host runs several");
    command->callback([&job_id, request] { libra::run_save_command(request, job_id, std::cout); });
  };
  add_save_command("save", "Take an image of a running job now", libra::ImageRequest::kSave);
  add_save_command("stop", "End a running job at a checkpoint, with status 75", libra::ImageRequest::kStop);

  std::vector<std::string> host_names;
  CLI::App* drain = parser.add_subcommand("drain", "Move a running job off some of its hosts");
  drain->add_option("HOST", host_names, "A host name, an IP address, or node-N for the host of node N")->required();
  drain->add_option("--job", job_id, "The job's id in libra status, if this host runs several")->type_name("JOB");
  drain->callback([&] { libra::run_drain_command(host_names, job_id, std::cout); });

  std::string directory;
  CLI::App* checkpoints = parser.add_subcommand("checkpoints", "List and verify the checkpoints in a directory");
  checkpoints->add_option("D", directory, "The job's --checkpoint-dir")->required()->check(CLI::ExistingDirectory);
  std::optional<std::string> output_directory;
  std::string step_text;
  const auto check_directory = [](const std::string& path) {
    return path.empty() || path.starts_with('-') ? "needs a directory, but got '" + path + "'" : "";
  };
  CLI::Option* extract =
      checkpoints->add_option("--extract", output_directory, "Write out the last checkpoint's regions and files")
          ->type_name("DIRECTORY")
          ->check(check_directory);
  checkpoints->add_option("--step", step_text, "Extract the checkpoint of this step instead")
      ->type_name("STEP")
      ->check([](const std::string& text) {
        return libra::parse_number<std::int64_t>(text) ? "" : "needs a step number, but got '" + text + "'";
      })
      ->needs(extract);
  checkpoints->callback([&] {
    const std::optional<std::int64_t> step = libra::parse_number<std::int64_t>(step_text);
    if (output_directory) return libra::run_extract_command(directory, step, *output_directory, std::cout);
    exit_status = libra::run_checkpoints_command(directory, std::cout);
  });

  try {
    parser.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  return exit_status;
}

// The stream throws at the first failed write, while errno still has the cause.
int run_with_checked_output(int argument_count, char** arguments) {
  libra::reserve_standard_descriptors();
  ::signal(SIGXFSZ, SIG_IGN);
  std::cerr.tie(nullptr);
  std::cout.exceptions(std::ios::badbit);
  try {
    const int exit_status = run_tool(argument_count, arguments);
    if (std::cout.flush() && libra::confirm_writes(STDOUT_FILENO)) return exit_status;
  } catch (const std::ios::failure&) {
    if (std::cout.good()) throw;
  }
  libra::throw_system_error("cannot write to stdout");
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    return run_with_checked_output(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "libra: " << error.what() << '\n';
    return 1;
  }
}
