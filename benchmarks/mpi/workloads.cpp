// Timesteps of four kinds of model, each with computation and uneven traffic.
#include <optional>

#include "cases.h"
#include "model.h"
#include "output_traffic.h"

namespace benchmarks {
namespace {

constexpr ModelShape kMaskedTiles{.domain = {.minimum_width = 8, .maximum_width = 32, .land_fraction = 0.3},
                                  .field_count = 2,
                                  .level_count = 30,
                                  .direction_count = kSideCount,
                                  .uses_datatypes = false};

constexpr ModelShape kSurfaceSolver{.domain = {.minimum_width = 16, .maximum_width = 32, .land_fraction = 0.1},
                                    .field_count = 1,
                                    .level_count = 1,
                                    .direction_count = kDirectionCount,
                                    .uses_datatypes = false};
constexpr int kSolverIterationCount = 30;

constexpr ModelShape kStridedFields{.domain = {.minimum_width = 12, .maximum_width = 20, .land_fraction = 0},
                                    .field_count = 6,
                                    .level_count = 40,
                                    .direction_count = kSideCount,
                                    .uses_datatypes = true};

constexpr ModelShape kOutputClients{.domain = {.minimum_width = 16, .maximum_width = 24, .land_fraction = 0},
                                    .field_count = 1,
                                    .level_count = 30,
                                    .direction_count = kSideCount,
                                    .uses_datatypes = false};

// Each iteration is a halo exchange, a stencil and a global sum.
void run_iterations(Trial& trial, Model& model, const Step& step, int iteration_count) {
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    model.advance_step();
    trial.add_errors(!model.verify_global_sum());
  }
  if (step.is_exhaustive) trial.add_errors(model.count_mismatches());
}

template <const ModelShape& kShape, int kIterationCount>
void run_model(Trial& trial) {
  Model model(kShape, MPI_COMM_WORLD, trial.get_seed());
  trial.record_step_times([&](const Step& step) { run_iterations(trial, model, step, kIterationCount); });
}

void run_output_servers(Trial& trial) {
  trial.require_rank_count(2);
  OutputTraffic traffic(trial);
  MPI_Comm role = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, traffic.is_server(), 0, &role);
  std::optional<Model> model;
  if (!traffic.is_server()) model.emplace(kOutputClients, role, trial.get_seed());
  trial.record_step_times([&](const Step& step) {
    if (!model) return trial.add_errors(traffic.receive_records(step));
    traffic.start_sends(step);
    run_iterations(trial, *model, step, 1);
    traffic.finish_sends();
  });
  MPI_Comm_free(&role);
}

}  // namespace

CaseTable get_workload_cases() {
  return {{"tiles", run_model<kMaskedTiles, 1>},
          {"solver", run_model<kSurfaceSolver, kSolverIterationCount>},
          {"fields", run_model<kStridedFields, 1>},
          {"output", run_output_servers}};
}

}  // namespace benchmarks
