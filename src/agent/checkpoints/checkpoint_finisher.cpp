#include "agent/checkpoints/checkpoint_finisher.h"

namespace libra {
namespace {

constexpr Duration kLivenessInterval = std::chrono::milliseconds(100);

}  // namespace

// With another rank count the job saves nothing, and has left the seal in place.
void CheckpointFinisher::start_archiving() {
  is_archiving_ = !node_.get_options().archive_directory.empty() && node_.is_rank_count_compatible();
  if (!is_archiving_) return;
  const auto warn_once = [this](const storage::Failure& failure) {
    if (std::exchange(has_warned_, true)) return;
    on_warning_(format_text("warning: cannot copy a checkpoint to --archive-dir {}; the job continues: {}",
                            node_.get_options().archive_directory, failure.text));
  };
  node_.get_archive().start({warn_once,
                             [this] { final_copy_handlers_.on_round ? final_copy_handlers_.on_round() : void(); },
                             [this](const storage::Outcome& failure) {
                               if (!failure) record_job_finish();
                               final_copy_handlers_.on_finished(failure ? failure->text : "");
                             },
                             [this] { final_copy_handlers_.on_released(); }});
}

// A job with another command or rank count that has saved nothing has not finished the job of the checkpoint.
void CheckpointFinisher::record_job_success() {
  node_.try_apply_pending_discards();
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  const storage::NodeOptions& options = node_.get_options();
  if (!checkpoint || !node_.is_rank_count_compatible()) return;
  if (checkpoint->command.empty() || storage::is_same_command(checkpoint->command, checkpoint->argument_targets,
                                                              options.command, options.argument_paths))
    finished_version_ = checkpoint->version;
  // A job whose last copy fails ends with status 1, and --resume-or-start must continue it.
  if (!is_archiving_) record_job_finish();
}

void CheckpointFinisher::start_final_copy(FinalCopyHandlers handlers) {
  final_copy_handlers_ = std::move(handlers);
  if (!is_archiving_) {
    final_copy_handlers_.on_finished("");
    return final_copy_handlers_.on_released();
  }
  node_.get_archive().finish(finished_version_);
  liveness_timer_.emplace(loop_, kLivenessInterval, [this](Duration) { node_.get_archive().report_liveness(); });
}

void CheckpointFinisher::read_final_copy_outcome() {
  if (is_archiving_) node_.get_archive().read_final_outcome();
}

void CheckpointFinisher::record_job_finish() {
  if (finished_version_ != 0)
    storage::capture_failure([&] { node_.get_store().record_job_finish(*node_.get_checkpoint()); });
}

}  // namespace libra
