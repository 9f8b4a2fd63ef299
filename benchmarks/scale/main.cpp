// Measures what a large job costs apart from its steps; see docs/scale.md. Each case prints one line of JSON.
#include <mpi.h>
#include <mpix.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "bulk_cases.h"
#include "common/payload.h"
#include "common/timing.h"
#include "process_usage.h"

namespace benchmarks {
namespace {

constexpr int kUsageStatus = 2;

double reduce_value(double value, MPI_Op operation, MPI_Comm communicator = MPI_COMM_WORLD) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, operation, communicator);
  return value;
}

// Every method is collective.
class Job {
 public:
  Job() {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }

  // `launch_time_s` is the Unix time at which this host's mpiexec was started.
  void measure_start(double launch_time_s) {
    const double last_launch_time_s = reduce_value(launch_time_s, MPI_MAX);
    const double reduction_time_s = get_unix_time_s();
    metrics_["init_s"] = reduce_value(init_time_s_, MPI_MAX) - last_launch_time_s;
    metrics_["first_reduction_s"] = reduce_value(reduction_time_s, MPI_MAX) - last_launch_time_s;
    metrics_["launch_spread_s"] = last_launch_time_s - reduce_value(launch_time_s, MPI_MIN);
  }

  // With `is_blocked`, rank 0 sleeps and the others wait for it in MPI_Bcast. Otherwise all ranks sleep.
  void measure_idle_job(double duration_s, bool is_blocked) {
    MPI_Comm node = MPI_COMM_NULL;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    int local_rank = 0;
    MPI_Comm_rank(node, &local_rank);
    const bool is_leader = local_rank == 0;
    const std::array pids = {::getpid(), ::getppid(), read_parent_pid(::getppid())};
    std::array<double, pids.size()> percentages{};
    const auto sample_cpu_times = [&] {
      for (std::size_t index = 0; index < (is_leader ? pids.size() : 1); ++index) {
        percentages[index] = 100 * read_cpu_time_s(pids[index]) / duration_s - percentages[index];
      }
    };
    MPI_Barrier(MPI_COMM_WORLD);
    std::this_thread::sleep_for(std::chrono::seconds(1));
    sample_cpu_times();
    if (!is_blocked || rank_ == 0) std::this_thread::sleep_for(std::chrono::duration<double>(duration_s));
    if (is_blocked) MPI_Bcast(&duration_s, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    sample_cpu_times();
    std::this_thread::sleep_for(std::chrono::milliseconds(200));

    const double ranks_percentage = reduce_value(percentages[0], MPI_SUM, node);
    record_statistics("ranks_cpu_percent", ranks_percentage, is_leader);
    record_statistics("agent_cpu_percent", percentages[1], is_leader);
    record_statistics("launcher_cpu_percent", percentages[2], is_leader);
    record_statistics("rank_pss_mib", read_pss_mib(pids[0]), true);
    record_statistics("agent_pss_mib", is_leader ? read_pss_mib(pids[1]) : 0, is_leader);
    record_statistics("agent_sockets", is_leader ? count_sockets(pids[1]) : 0, is_leader);
    MPI_Comm_free(&node);
  }

  // Each rank calls MPI_Send and then MPI_Recv with its mirror image, which is on another node.
  void measure_exchange(double byte_count) {
    constexpr int kRepeatCount = 5;
    const int peer = rank_count_ - 1 - rank_;
    std::vector<double> words(static_cast<std::size_t>(byte_count) / sizeof(double));
    const int word_count = static_cast<int>(words.size());
    for (int index = 0; index < kRepeatCount; ++index) {
      const Step step{index, 1, true};
      Payload(step, rank_).write_words(words);
      MPI_Barrier(MPI_COMM_WORLD);
      const double start_s = get_time_s();
      MPI_Send(words.data(), word_count, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD);
      MPI_Recv(words.data(), word_count, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      metrics_[index == 0 ? "first_ms" : "last_ms"] = 1e3 * reduce_value(get_time_s() - start_s, MPI_MAX);
      error_count_ += reduce_value(static_cast<double>(Payload(step, peer).count_mismatches(words)), MPI_SUM);
    }
  }

  // Each rank receives from its successor. No rank can communicate afterwards, so the time is that of rank 0, and a
  // rank with another result than MPIX_ERR_DEADLOCK ends the job.
  void measure_deadlock() {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_s = get_time_s();
    const int code = MPI_Recv(nullptr, 0, MPI_BYTE, (rank_ + 1) % rank_count_, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    metrics_["error_s"] = get_time_s() - start_s;
    int error_class = MPI_SUCCESS;
    MPI_Error_class(code, &error_class);
    if (error_class != MPIX_ERR_DEADLOCK) MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  }

  void record_measurement(const Measurement& measurement) {
    metrics_ = measurement.metrics;
    error_count_ += reduce_value(static_cast<double>(measurement.error_count), MPI_SUM);
  }

  // Returns whether no rank has counted an error.
  bool report_result(const std::string& name) {
    const double error_count = std::exchange(error_count_, 0);
    if (rank_ == 0) {
      std::printf(R"({"case": "%s", "error_count": %.0f)", name.c_str(), error_count);
      for (const auto& [key, value] : metrics_) std::printf(R"(, "%s": %.3f)", key.c_str(), value);
      std::puts("}");
      std::fflush(stdout);
    }
    metrics_.clear();
    return error_count == 0;
  }

 private:
  // Records the mean and the maximum over the ranks with `is_included`.
  void record_statistics(const std::string& name, double value, bool is_included) {
    const double sample = is_included ? value : 0;
    const double sum = reduce_value(sample, MPI_SUM);
    metrics_["mean_" + name] = sum / reduce_value(is_included, MPI_SUM);
    metrics_["max_" + name] = reduce_value(sample, MPI_MAX);
  }

  const double init_time_s_ = get_unix_time_s();
  int rank_ = 0;
  int rank_count_ = 0;
  double error_count_ = 0;
  std::map<std::string, double> metrics_;
};

int run_cases(const std::vector<std::string>& specifications) {
  Job job;
  const std::map<std::string, std::function<void(double)>> cases = {
      {"start", [&](double launch_time_s) { job.measure_start(launch_time_s); }},
      {"idle", [&](double duration_s) { job.measure_idle_job(duration_s, false); }},
      {"blocked", [&](double duration_s) { job.measure_idle_job(duration_s, true); }},
      {"exchange", [&](double byte_count) { job.measure_exchange(byte_count); }},
      {"incast", [&](double byte_count) { job.record_measurement(measure_incast(byte_count)); }},
      {"gatherv", [&](double byte_count) { job.record_measurement(measure_gatherv(byte_count)); }},
      {"scatterv", [&](double byte_count) { job.record_measurement(measure_scatterv(byte_count)); }},
      {"alltoall", [&](double byte_count) { job.record_measurement(measure_alltoall(byte_count)); }},
      {"sum", [&](double call_count) { job.record_measurement(measure_sum(call_count)); }},
      {"crash", [&](double delay_s) { job.record_measurement(measure_crash(delay_s)); }},
      {"constructors", [&](double) { job.record_measurement(measure_constructors()); }},
      {"deadlock", [&](double) { job.measure_deadlock(); }}};
  int status = EXIT_SUCCESS;
  for (const std::string& specification : specifications) {
    const std::string name = specification.substr(0, specification.find(':'));
    const double parameter = name == specification ? 0 : std::strtod(&specification[name.size() + 1], nullptr);
    if (!cases.contains(name) || (name != "deadlock" && name != "constructors" && !(parameter > 0))) {
      std::fprintf(
          stderr,
          "scale_benchmark: case '%s' is not start:UNIX_TIME, idle:SECONDS, blocked:SECONDS, exchange:BYTES, "
          "incast:BYTES, gatherv:BYTES, scatterv:BYTES, alltoall:BYTES, sum:CALLS, crash:SECONDS, constructors "
          "or deadlock\n",
          specification.c_str());
      return kUsageStatus;
    }
    cases.at(name)(parameter);
    if (!job.report_result(name)) status = EXIT_FAILURE;
    if (name == "deadlock") break;
  }
  return status;
}

}  // namespace
}  // namespace benchmarks

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  MPI_Init(&argument_count, &arguments);
  const int status = benchmarks::run_cases({arguments + 1, arguments + argument_count});
  MPI_Finalize();
  return status;
}
