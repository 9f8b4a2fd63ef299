#include "program_faults.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <numeric>
#include <thread>

#include "errors.h"
#include "record_log.h"

namespace audit {
namespace {

std::atomic<bool> has_compute_request = false;
std::atomic<bool> has_deadlock_request = false;
std::atomic<bool> has_delay_request = false;

std::vector<int> draw_cycle(const Model& model) {
  std::vector<int> ranks(model.grid.get_size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, {}, [&](int rank) { return model.draw_number(rank); });
  ranks.resize(std::min<std::size_t>(ranks.size(), 2 + model.draw_number() % 11));
  return ranks;
}

}  // namespace

void install_signal_handlers() {
  std::signal(SIGUSR1, [](int) { has_compute_request = true; });
  std::signal(SIGUSR2, [](int) { _exit(0); });
  std::signal(SIGURG, [](int) { has_deadlock_request = true; });
  std::signal(SIGWINCH, [](int) { has_delay_request = true; });
}

void compute_if_requested(std::chrono::seconds duration) {
  if (!has_compute_request.exchange(false)) return;
  std::this_thread::sleep_for(duration);
  write_record("compute_end");
}

void delay_step_on_slow_host(const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory / ("slow-" + get_host_name())))
    std::this_thread::sleep_for(std::chrono::seconds(3));
}

void delay_exit_if_requested() {
  if (has_delay_request) std::this_thread::sleep_for(std::chrono::seconds(60));
}

bool is_deadlock_requested() { return has_deadlock_request; }

void enter_deadlock(const Model& model) {
  int rank = 0;
  CALL_MPI(MPI_Comm_rank, MPI_COMM_WORLD, &rank);
  const std::vector<int> cycle = draw_cycle(model);
  if (const auto member = std::ranges::find(cycle, rank); member != cycle.end()) {
    const int source = member + 1 == cycle.end() ? cycle.front() : member[1];
    write_record("deadlock", format_ranks(cycle));
    CALL_MPI(MPI_Recv, nullptr, 0, MPI_BYTE, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  for (int flag = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    CALL_MPI(MPI_Iprobe, rank, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
  }
}

}  // namespace audit
