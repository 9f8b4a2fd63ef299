// The MPI program of the audit; see docs/audit.md.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>
#include <optional>
#include <thread>

#include "checkpoints.h"
#include "errors.h"
#include "history.h"
#include "output_writer.h"
#include "program_faults.h"
#include "record_log.h"
#include "shared_data.h"
#include "traffic.h"

namespace audit {
namespace {

using HostName = std::array<char, MPI_MAX_PROCESSOR_NAME>;

struct Options {
  std::filesystem::path log_directory;
  std::filesystem::path history_directory;
  std::filesystem::path shared_directory;
  std::filesystem::path stop_file;
  std::filesystem::path no_save_file;
  std::uint64_t seed = 1;
  std::int64_t step_count = INT64_MAX;
  unsigned save_interval = 20;
  unsigned sleep_ms = 10;
  unsigned compute_s = 20;
  bool is_for_images = false;
  int node_call_count = 3;
  std::size_t field_byte_count = 1'000'000;
};

// In order of precedence.
enum Decision { keep_running, skip_save, stop_running, start_deadlock };

void declare_options(CLI::App& parser, Options& options) {
  parser.option_defaults()->always_capture_default();
  parser.add_option("--log-directory", options.log_directory, "Receives one log per rank and attempt")->required();
  parser.add_option("--history-directory", options.history_directory, "Receives the output of each block");
  parser.add_option("--shared-directory", options.shared_directory, "Adds MPI-IO in this directory, and windows");
  parser.add_flag("--images", options.is_for_images, "Makes no checkpoint call, and keeps one log per rank");
  parser.add_option("--compute-s", options.compute_s, "Time outside MPI after SIGUSR1");
  parser.add_option("--stop-file", options.stop_file, "The job ends once any rank finds this file");
  parser.add_option("--no-save-file", options.no_save_file, "Saves are skipped while any rank finds this file");
  parser.add_option("--seed", options.seed, "Selects the traffic");
  parser.add_option("--steps", options.step_count, "The last step");
  parser.add_option("--save-interval", options.save_interval, "Steps between saves; 0 for none");
  parser.add_option("--sleep-ms", options.sleep_ms, "Sleep per step; 0 for peak traffic");
  parser.add_option("--field-bytes", options.field_byte_count, "Mean size of a rank's random state");
  parser.add_option("--node-calls", options.node_call_count, "Long collectives per step among a node's ranks");
}

std::string get_variable(const char* name) { return std::getenv(name) != nullptr ? std::getenv(name) : "0"; }

// The run index is a variable, since --resume-or-start resumes only a job with the same arguments.
std::string format_attempt(char separator) {
  return get_variable("AUDIT_RUN_INDEX") + separator + get_variable("LIBRA_RESTART_COUNT");
}

// Every log names the host of every rank, since a lost host may take its own logs with it.
void record_hosts(const HostName& own_host, int rank_count) {
  std::vector<HostName> hosts(rank_count);
  CALL_MPI(MPI_Allgather, own_host.data(), own_host.size(), MPI_CHAR, hosts.data(), own_host.size(), MPI_CHAR,
           MPI_COMM_WORLD);
  std::string fields;
  for (const HostName& host : hosts) fields += ' ' + std::string(host.data());
  append_record("hosts", fields);
}

void start_log(const Options& options) {
  int rank = 0;
  int rank_count = 0;
  int length = 0;
  HostName host{};
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Get_processor_name(host.data(), &length);
  std::ostringstream name;
  if (options.is_for_images) {
    name << "numbered-" << rank << ".log";
  } else {
    name << "attempt-" << format_attempt('-') << "-rank-" << rank << '-' << getpid() << ".log";
  }
  open_log(options.log_directory / name.str(), options.is_for_images);
  start_error_recording(hash_values(options.seed, rank) % 4 == 0);
  write_record("start", format_attempt(' '), rank, rank_count, get_variable("LIBRA_NODE_INDEX"), host.data(), getpid(),
               options.seed, options.field_byte_count);
  record_hosts(host, rank_count);
}

// No rank leaves this call before all have entered it, so a wildcard receive never matches a send of a later step.
int agree_on_decision(const Options& options) {
  int decision = std::filesystem::exists(options.no_save_file) ? skip_save : keep_running;
  if (std::filesystem::exists(options.stop_file)) decision = stop_running;
  if (is_deadlock_requested()) decision = start_deadlock;
  CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, &decision, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return decision;
}

void run_steps(const Options& options, Model& model) {
  std::optional<Checkpoints> checkpoints;
  if (options.save_interval != 0 && !options.is_for_images) checkpoints.emplace(model);
  std::optional<History> history;
  if (!options.history_directory.empty()) history.emplace(options.history_directory, model);
  std::optional<SharedData> shared_data;
  if (!options.shared_directory.empty()) shared_data.emplace(options.shared_directory, model);
  while (model.step < options.step_count) {
    const int decision = agree_on_decision(options);
    if (decision == stop_running) break;
    if (decision == start_deadlock) enter_deadlock(model);
    ++model.step;
    exchange_messages(model);
    run_collectives(model);
    run_node_collectives(model, options.node_call_count);
    if (shared_data) shared_data->access_files();
    if (shared_data) shared_data->access_windows();
    model.finish_step();
    if (options.is_for_images && model.grid.rank == 0) std::cout << "step " << model.step << '\n' << std::flush;
    if (history) history->write_step();
    if (checkpoints && decision != skip_save && model.step % options.save_interval == 0) checkpoints->start_save();
    std::this_thread::sleep_for(std::chrono::milliseconds(options.sleep_ms));
    delay_step_on_slow_host(options.log_directory);
    compute_if_requested(std::chrono::seconds(options.compute_s));
    if (checkpoints) checkpoints->poll_save();
  }
  if (checkpoints) checkpoints->wait_for_save();
}

void run_workload(const Options& options) {
  install_signal_handlers();
  std::error_code ignored;
  std::filesystem::create_directories(options.log_directory, ignored);
  const std::string suffix = get_variable("LIBRA_RANK") + ".txt";
  const std::jthread writer =
      options.is_for_images ? start_heartbeat_writer(options.log_directory / ("heartbeats-" + suffix))
                            : start_output_writer(options.log_directory / ("output-" + suffix), format_attempt(' '));
  int thread_level = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &thread_level);
  start_log(options);
  Model model(options.seed, options.field_byte_count);
  run_steps(options, model);
  std::uint64_t checksum = hash_values(model.state, hash_elements(model.field));
  CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, model.grid.handle);
  stop_error_recording();
  check_result(MPI_Finalize(), "MPI_Finalize");
  write_record("finish", model.step, checksum);
}

}  // namespace
}  // namespace audit

int main(int argument_count, char** arguments) try {
  audit::Options options;
  CLI::App parser("Runs seeded MPI traffic with checkpoints, and records it for the audit");
  audit::declare_options(parser, options);
  CLI11_PARSE(parser, argument_count, arguments);
  audit::run_workload(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "audit_workload: %s\n", error.what());
  return 4;
}
