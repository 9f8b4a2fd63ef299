#include "simulation.h"

#include <algorithm>
#include <cinttypes>

#include "coast.h"
#include "diagnostics.h"
#include "log.h"
#include "transport.h"

namespace coastal {
namespace {

// The fraction of the longest time step that creates no new extremes.
constexpr double kCourantNumber = 0.9;
constexpr double kMaxReportIntervalS = 10;

template <typename Value>
Value sum_on_root(Value value, MPI_Datatype type) {
  Value sum = 0;
  MPI_Reduce(&value, &sum, 1, type, MPI_SUM, 0, MPI_COMM_WORLD);
  return sum;
}

}  // namespace

Simulation::Simulation(const Options& options)
    : options_(options),
      timeline_(options.should_print_timeline),
      communicator_(options.grid, options.dims),
      flow_(create_coastal_flow(communicator_.get_block())),
      tracers_(communicator_.get_block(), options.field_count),
      halo_exchange_(communicator_.get_handle(), tracers_),
      checkpoints_(timeline_) {
  COASTAL_LOG("grid=%s dims=%s fields=%d", format_triple(options.grid).c_str(), format_triple(options.dims).c_str(),
              options.field_count);
}

std::optional<std::int64_t> Simulation::restore_checkpoint() {
  // The name holds the layout, so that Libra refuses a checkpoint of the same size from another grid or decomposition.
  const std::string name = "tracers_grid_" + format_triple(options_.grid) + "_dims_" + format_triple(options_.dims);
  checkpoints_.register_region(name, tracers_.values.data(), tracers_.values.size() * sizeof(double));
  checkpoints_.register_region("model_time", &model_time_s_, sizeof model_time_s_);
  checkpoints_.register_region("initial_inventory", &initial_inventory_, sizeof initial_inventory_);
  return checkpoints_.restore_regions();
}

void Simulation::load_state() {
  const std::optional<std::int64_t> restored_step = options_.has_checkpoint_calls ? restore_checkpoint() : std::nullopt;
  if (!restored_step) {
    initialize_tracers(tracers_);
    initial_inventory_ = compute_inventory(flow_, tracers_);
  }
  first_step_ = step_ = restored_step.value_or(0);
  if (step_ > options_.step_count) {
    throw UsageError("--steps " + std::to_string(options_.step_count) + " is before the checkpoint of step " +
                     std::to_string(step_));
  }
  if (!options_.output_path.empty()) history_.emplace(options_, tracers_.block, step_, restored_step.has_value());
  if (!restored_step) write_history();
}

void Simulation::run_steps() {
  load_state();
  MPI_Barrier(communicator_.get_handle());
  timeline_.start_stepping(step_);
  const double start_time_s = last_report_time_s_ = MPI_Wtime();
  while (step_ < options_.step_count) {
    advance_step();
    report_progress();
    checkpoints_.poll_save();
    write_history();
    if (options_.checkpoint_interval > 0 && step_ % options_.checkpoint_interval == 0) {
      if (history_) history_->finish_record();
      checkpoints_.start_save(step_);
    }
  }
  history_.reset();
  elapsed_s_ = MPI_Wtime() - start_time_s;
  timeline_.record_rank_event("end");
  checkpoints_.wait_for_save();
}

void Simulation::advance_step() {
  flow_.set_forcing(compute_forcing(model_time_s_));
  double max_rate = compute_max_exchange_rate(flow_, tracers_.block);

  timeline_.begin_communication();
  halo_exchange_.start_transfers();
  MPI_Allreduce(MPI_IN_PLACE, &max_rate, 1, MPI_DOUBLE, MPI_MAX, communicator_.get_handle());
  halo_exchange_.wait_for_transfers();
  timeline_.end_communication();

  time_step_s_ = kCourantNumber / max_rate;
  advance_tracers(flow_, time_step_s_, tracers_);
  model_time_s_ += time_step_s_;
  timeline_.set_step(++step_);
}

void Simulation::write_history() {
  if (history_ && step_ % options_.output_interval == 0) history_->start_record(tracers_, model_time_s_, step_);
}

void Simulation::report_progress() {
  // A step ends only after every rank has returned from the save before it, so this event includes the longest stall.
  const std::int64_t interval = options_.checkpoint_interval;
  if (interval > 0 && (step_ - 1) % interval == 0 && step_ - 1 > first_step_) timeline_.record_job_event("after_save");
  const bool is_tenth = step_ % std::max<std::int64_t>(options_.step_count / 10, 1) == 0;
  if (!is_tenth && MPI_Wtime() - last_report_time_s_ < kMaxReportIntervalS) return;
  last_report_time_s_ = MPI_Wtime();
  timeline_.record_job_event("progress");
  COASTAL_LOG("step %" PRId64 "/%" PRId64 " model_time_h=%.2f time_step_s=%.2f", step_, options_.step_count,
              model_time_s_ / 3600, time_step_s_);
}

void Simulation::print_summary() const {
  const std::uint64_t checksum = sum_on_root(compute_checksum(tracers_), MPI_UINT64_T);
  const double initial_inventory = sum_on_root(initial_inventory_, MPI_DOUBLE);
  const double inventory = sum_on_root(compute_inventory(flow_, tracers_), MPI_DOUBLE);
  const double communication_s =
      sum_on_root(timeline_.get_communication_s(), MPI_DOUBLE) / compute_product(options_.dims);
  if (!is_root()) return;
  COASTAL_LOG("relative_inventory_change=%.1e", inventory / initial_inventory - 1);
  const double scale = step_ > first_step_ ? 1e6 / static_cast<double>(step_ - first_step_) : 0;
  std::printf("steps=%" PRId64 " checksum=%016" PRIx64 " mean_step_us=%.1f communication_us=%.1f\n", step_, checksum,
              elapsed_s_ * scale, communication_s * scale);
}

}  // namespace coastal
