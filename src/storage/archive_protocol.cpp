#include "storage/archive_protocol.h"

namespace libra::storage {
namespace {

Version get_version(const std::optional<CommitRecord>& checkpoint) { return checkpoint ? checkpoint->version : 0; }

AttemptRecord create_archive_record(ArchiveStore& store, const AttemptRecord& attempt, StartMode mode) {
  return mode == StartMode::kDiscard ? attempt : store.remove_foreign_discards(attempt);
}

}  // namespace

void merge(ArchiveProtocol::Selection& selection, ArchiveProtocol::Selection other) {
  if (get_version(other.checkpoint) > get_version(selection.checkpoint))
    selection.checkpoint = std::move(other.checkpoint);
  selection.is_final &= other.is_final;
}

void merge(ArchiveProtocol::StepStatus& status, ArchiveProtocol::StepStatus other) {
  status.is_running |= other.is_running;
  merge(status.failure, std::move(other.failure));
}

void ArchiveProtocol::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  is_idle_ = true;
  select_if_ready();
}

void ArchiveProtocol::finish(Version finished_version) {
  finished_version_ = finished_version;
  is_finishing_ = true;
  select_if_ready();
}

void ArchiveProtocol::report_liveness() {
  if (continuation_) send_step_status();
}

void ArchiveProtocol::read_final_outcome() {
  const ArchiveTask task = [attempt = context_.store.get_attempt(), version = finished_version_](ArchiveStore& store) {
    const SeriesInventory series = store.scan_records().series[attempt.series];
    if (!series.is_sealed() || series.max_generation != attempt.generation ||
        !series.attempts.contains({attempt.generation, attempt.job_id}) || series.finished_version < version)
      throw_error(ErrorClass::kIo, "generation {} has not completed its last copy", attempt.generation);
  };
  context_.run_archive_task(options_.archive_directory, task, [this](const Outcome& failure) {
    if (!failure) handlers_.on_finished(std::nullopt);
    handlers_.on_released();
  });
}

void ArchiveProtocol::select_if_ready() {
  if (!is_idle_ || (!is_finishing_ && get_version(context_.checkpoint) <= get_version(selection_.checkpoint))) return;
  is_idle_ = false;
  Selection selection{context_.checkpoint, is_finishing_};
  if (selection.checkpoint) {
    selection.checkpoint->revision = 0;
    selection.checkpoint->remove_fragment_sets([](int) { return true; });
  }
  reducer_.start_round(std::move(selection), std::bind_front(&ArchiveProtocol::prepare_copy, this));
}

void ArchiveProtocol::prepare_copy(const Selection& selection) {
  handlers_.on_round();
  selection_ = selection;
  if (!selection.checkpoint || selection.checkpoint->version == archived_version_) return commit_copy(std::nullopt);
  const CommitRecord& checkpoint = *selection.checkpoint;
  ShardFiles shards;
  const Outcome failure = context_.run_locally([&] {
    const std::string path = context_.store.get_version_path(checkpoint.version);
    for (const FileId& shard : checkpoint.list_shard_files(options_.get_first_rank(), options_.get_end_rank()))
      shards[shard] = context_.environment.disk.open_file(join_path(path, checkpoint.get_file_name(shard)));
  });
  const ArchiveTask task = [attempt = context_.store.get_attempt(), version = checkpoint.version,
                            is_image = checkpoint.is_image, directory = options_.get_node_directory(),
                            mode = options_.mode](ArchiveStore& store) {
    store.check_is_current(attempt);
    capture_failure([&] { store.free_space(create_archive_record(store, attempt, mode), version); });
    if (is_image) store.store_program_files(attempt, directory, 0);  // so that the other nodes find most of theirs
  };
  run_step(options_.node_index == 0 && !failure ? task : ArchiveTask(), failure,
           [this, shards = std::move(shards)](const Outcome& result) mutable {
             result ? commit_copy(result) : copy_shards(std::move(shards));
           });
}

// The copy that the commit of this one deletes. Copies thus form two alternating chains, which share no file. A second
// save of one step would delete the last copy instead; see select_previous_checkpoint.
std::optional<CommitRecord> ArchiveProtocol::select_link_source() const {
  if (recent_copies_.size() < 2 || recent_copies_.back().step == selection_.checkpoint->step) return std::nullopt;
  return recent_copies_.front();
}

void ArchiveProtocol::copy_shards(ShardFiles shards) {
  auto task = [attempt = context_.store.get_attempt(), checkpoint = *selection_.checkpoint,
               link_source = select_link_source(), directory = options_.get_node_directory(),
               node_index = options_.node_index, shards = std::move(shards)](ArchiveStore& store) mutable {
    if (checkpoint.is_image && node_index != 0) store.store_program_files(attempt, directory, node_index);
    for (auto& [shard, contents] : shards)
      store.store_shard(attempt, checkpoint, shard, std::move(contents), link_source);
  };
  run_step(std::move(task), std::nullopt, std::bind_front(&ArchiveProtocol::commit_copy, this));
}

void ArchiveProtocol::commit_copy(const Outcome& copy_failure) {
  const AttemptRecord& attempt = context_.store.get_attempt();
  const Version version = get_version(selection_.checkpoint);
  ArchiveTask task;
  if (copy_failure && !selection_.is_final) {
    task = [attempt, version](ArchiveStore& store) { store.remove_incomplete_copies(attempt, version); };
  } else if (!copy_failure && (version != 0 || !attempt.discarded_series.empty())) {
    task = [attempt, checkpoint = selection_.checkpoint, mode = options_.mode](ArchiveStore& store) {
      store.check_is_current(attempt);
      const AttemptRecord record = create_archive_record(store, attempt, mode);
      store.write_attempt_record(record);
      if (checkpoint) store.write_commit_record(record, *checkpoint);
      capture_failure([&] { store.remove_obsolete_files(record, checkpoint); });
    };
  }
  run_step(options_.node_index == 0 ? task : ArchiveTask(), std::nullopt, [this, copy_failure](Outcome failure) {
    if (copy_failure) failure = copy_failure;
    // The archive may have lost the shards that were copied earlier.
    if (failure && selection_.checkpoint && std::exchange(archived_version_, 0) == selection_.checkpoint->version)
      return prepare_copy(selection_);
    if (failure || !selection_.is_final || !selection_.checkpoint) return end_copy(failure);
    run_step({},
             context_.run_locally([this] { context_.store.record_possible_seal(context_.recorded_archive_directory); }),
             std::bind_front(&ArchiveProtocol::write_seal, this));
  });
}

// Only D's record lets a later job without this archive find the seal. A few failing disks do not prevent that.
void ArchiveProtocol::write_seal(const Outcome& record_failure) {
  if (record_failure && (record_failure->disk_errors.empty() ||
                         2 * std::ssize(record_failure->disk_errors) > options_.placement.get_node_count()))
    return end_copy(add_prefix(record_failure, "cannot record the seal in --checkpoint-dir"));
  const ArchiveTask task = [attempt = context_.store.get_attempt(), version = selection_.checkpoint->version,
                            finished_version = finished_version_, mode = options_.mode](ArchiveStore& store) {
    store.write_seal(attempt, version);
    if (finished_version == 0) return;
    capture_failure([&] {
      AttemptRecord record = create_archive_record(store, attempt, mode);
      record.finished_version = finished_version;
      store.write_attempt_record(record);
    });
  };
  run_step(options_.node_index == 0 ? task : ArchiveTask(), std::nullopt,
           std::bind_front(&ArchiveProtocol::end_copy, this));
}

void ArchiveProtocol::end_copy(const Outcome& failure) {
  if (selection_.is_final) {
    handlers_.on_finished(failure);
    return reducer_.start_round(Outcome(), [this](const Outcome&) { handlers_.on_released(); });
  }
  if (failure) handlers_.on_copy_failed(*failure);
  archived_version_ = failure ? 0 : get_version(selection_.checkpoint);
  // A failed copy may have been committed all the same.
  failure ? recent_copies_.clear() : recent_copies_.push_back(*selection_.checkpoint);
  if (recent_copies_.size() > 2) recent_copies_.pop_front();
  is_idle_ = true;
  select_if_ready();
}

void ArchiveProtocol::run_step(ArchiveTask task, Outcome local_failure, Continuation continuation) {
  continuation_ = std::move(continuation);
  step_status_ = {task != nullptr, std::move(local_failure)};
  if (!task) return send_step_status();
  context_.run_archive_task(options_.archive_directory, std::move(task), [this](const Outcome& failure) {
    step_status_ = {false, failure};
    send_step_status();
  });
}

// A node whose task has ended joins each round at once, so the running ones set the pace.
void ArchiveProtocol::send_step_status() {
  if (std::exchange(is_in_round_, true)) return;
  reducer_.start_round(step_status_, [this](const StepStatus& status) {
    is_in_round_ = false;
    handlers_.on_round();
    if (!status.is_running) return std::exchange(continuation_, nullptr)(status.failure);
    if (!step_status_.is_running) send_step_status();
  });
}

}  // namespace libra::storage
