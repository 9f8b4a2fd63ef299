#include "agent/checkpoint_attempt.h"

#include <algorithm>
#include <ctime>

#include "storage/space_reserve.h"

namespace libra {
namespace {

constexpr Duration kLivenessInterval = std::chrono::milliseconds(100);
constexpr Duration kDiskProbeInterval = std::chrono::seconds(1);

std::uint64_t compute_median_size(std::vector<storage::ShardDigest> shards) {
  const auto median = shards.begin() + (std::ssize(shards) - 1) / 2;
  std::ranges::nth_element(shards, median, {}, &storage::ShardDigest::byte_count);
  return median->byte_count;
}

std::string describe_resume(const storage::CommitRecord& checkpoint) {
  std::string text = format_text("resuming from step {}", checkpoint.step);
  if (!checkpoint.unix_time_s)
    return text + "; this checkpoint does not record its time, its job's command or whether that job finished";
  const std::time_t time = *checkpoint.unix_time_s;
  std::tm fields{};
  std::array<char, 64> time_text{};
  if (::gmtime_r(&time, &fields) != nullptr) std::strftime(time_text.data(), time_text.size(), "%F %T UTC", &fields);
  text += format_text(", saved at {}", time_text.data());
  return checkpoint.command.empty() ? text + "; this checkpoint does not record its job's command" : text;
}

}  // namespace

CheckpointAttempt::CheckpointAttempt(EventLoop& loop, storage::Disk& disk, Options options, storage::AgentCache& cache,
                                     StagingFiles& staging_files, storage::Outcome local_failure,
                                     StorageHandlers handlers)
    : loop_(loop),
      staging_files_(staging_files),
      handlers_(std::move(handlers)),
      disk_(disk),
      disk_error_policy_(options.disk_error_policy),
      node_({disk, *this, *this, std::move(options.node), options.archive_executor, std::move(options.adoption_checks)},
            cache),
      links_(std::in_place, loop, std::move(options.links),
             [this](int source, ByteView message) { node_.handle_peer_message(source, message); }) {
  node_.start_recovery(std::move(local_failure),
                       {std::bind_front(&CheckpointAttempt::handle_recovery, this),
                        std::bind_front(&CheckpointAttempt::handle_repair, this), handlers_.on_message});
}

void CheckpointAttempt::handle_rank_message(int local_index, ControlMessage message) {
  if (is_stopped_) return;
  storage::RankRequest request;
  // Only memory corruption in the rank can cause a malformed request, and the agent must outlive that.
  if (storage::capture_failure([&] { request = decode<storage::RankRequest>(message.body); })) return;
  if (const auto* query = std::get_if<storage::CheckpointQuery>(&request.body))
    return answer_query(local_index, request.id, *query);
  if (std::holds_alternative<storage::StagingQuery>(request.body))
    return send_reply(local_index, {request.id, storage::StagingQuery()}, staging_files_.open_file(local_index));
  if (const auto* activity = std::get_if<storage::DiskActivity>(&request.body))
    return handle_disk_activity(local_index, activity->is_active);
  if (std::holds_alternative<storage::DiskCheck>(request.body)) return check_disk_for_rank(local_index, request.id);
  auto& submission = std::get<storage::SaveSubmission>(request.body);
  auto file = storage::adopt_file(std::move(message.attachment), format_text("the state of local rank {}", local_index),
                                  storage::ReadMode::kCached);
  add_submission(local_index, {request.id, {std::move(submission.vote), std::move(file), submission.shard_size}});
}

void CheckpointAttempt::stop() {
  is_stopped_ = true;
  node_.stop_saving();
  submissions_.clear();
  probe_timer_.reset();
  if (!is_archiving_) links_.reset();
}

void CheckpointAttempt::start_final_copy(FinalCopyHandlers handlers) {
  final_copy_handlers_ = std::move(handlers);
  if (!is_archiving_) {
    final_copy_handlers_.on_finished("");
    return final_copy_handlers_.on_released();
  }
  node_.get_archive().finish(finished_version_);
  liveness_timer_.emplace(loop_, kLivenessInterval, [this](Duration) { node_.get_archive().report_liveness(); });
}

// With another rank count the job saves nothing, and has left the seal in place.
void CheckpointAttempt::start_archiving() {
  const storage::NodeOptions& options = node_.get_options();
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  is_archiving_ = !options.archive_directory.empty() &&
                  (!checkpoint || checkpoint->get_rank_count() == options.placement.get_rank_count());
  if (!is_archiving_) return;
  const auto warn_once = [this](const storage::Failure& failure) {
    if (std::exchange(has_warned_of_archive_, true)) return;
    handlers_.on_message(format_text("warning: cannot copy a checkpoint to --archive-dir {}; the job continues: {}",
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
void CheckpointAttempt::record_job_success() {
  apply_pending_discards();
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  const storage::NodeOptions& options = node_.get_options();
  if (!checkpoint || checkpoint->get_rank_count() != options.placement.get_rank_count()) return;
  if (checkpoint->command.empty() || storage::is_same_command(checkpoint->command, checkpoint->argument_targets,
                                                              options.command, options.argument_paths))
    finished_version_ = checkpoint->version;
  // A job whose last copy fails ends with status 1, and --resume-or-start must continue it.
  if (!is_archiving_) record_job_finish();
}

void CheckpointAttempt::record_job_finish() {
  if (finished_version_ != 0)
    storage::capture_failure([&] { node_.get_store().record_job_finish(*node_.get_checkpoint()); });
}

storage::Outcome CheckpointAttempt::probe_disk() {
  const std::string path = storage::join_path(node_.get_options().get_node_directory(), storage::kProbeFileName);
  const storage::Outcome failure = storage::capture_failure([&] {
    disk_.write_file(path, encode(get_unix_time_s()), storage::Durability::kDurable);
    disk_.remove_path(path);
  });
  return failure && failure->error_class != ErrorClass::kNoSpace ? failure : std::nullopt;
}

// A probe of a stalled disk stalls this thread, which the DiskWatchdog measures.
void CheckpointAttempt::handle_disk_activity(int local_index, bool is_active) {
  if (is_active) {
    ranks_in_disk_io_.insert(local_index);
    if (!probe_timer_) probe_timer_.emplace(loop_, kDiskProbeInterval, [this](Duration) { probe_disk(); });
  } else if (ranks_in_disk_io_.erase(local_index) > 0 && ranks_in_disk_io_.empty()) {
    probe_timer_.reset();
  }
}

// The recovery of the next attempt rebuilds a lost shard, and decides whether errors are a failure of this node.
void CheckpointAttempt::check_disk_for_rank(int local_index, std::uint64_t request_id) {
  storage::Outcome failure;
  if (disk_error_policy_.can_restart) {
    failure = probe_disk();
    if (!failure) failure = storage::capture_failure([&] { verify_shard(get_rank(local_index)); });
  }
  if (failure && failure->error_class == ErrorClass::kIo)
    return handlers_.on_rank_disk_error(get_rank(local_index), failure->text);
  send_reply(local_index, {request_id, storage::DiskCheck()});
}

void CheckpointAttempt::verify_shard(int rank) {
  storage::QueryResult result;
  if (node_.get_checkpoint()) locate_shard(rank, result);
  if (!result.shard) return;
  storage::BlockReader reader(disk_.open_file(result.shard->path), result.shard->digest, result.shard->block_size);
  while (!reader.is_at_end()) reader.read_block();
}

int CheckpointAttempt::get_rank(int local_index) const {
  return node_.get_options().placement.get_first_rank(node_.get_options().node_index) + local_index;
}

std::int64_t CheckpointAttempt::get_unix_time_s() const { return std::time(nullptr); }

std::int64_t CheckpointAttempt::get_unix_time_ns() const {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void CheckpointAttempt::handle_recovery(const std::optional<storage::Refusal>& refusal) {
  if (refusal && handle_disk_errors(refusal->failure, true)) return;
  has_space_reserve_ = storage::create_space_reserve(disk_, node_.get_options());
  if (refusal) return handlers_.on_prepared({refusal->failure.text, refusal->incomplete_nodes});
  if (node_.get_checkpoint()) {
    handlers_.on_message(describe_resume(*node_.get_checkpoint()));
    report_redundancy();
  } else if (const storage::NodeOptions& options = node_.get_options();
             options.mode == StartMode::kResumeOrStart && options.epoch == 1) {
    handlers_.on_message(
        format_text("--checkpoint-dir {} holds no checkpoint; starting from the beginning", options.directory));
  }
  handlers_.on_prepared({.checkpoint = summarize_checkpoint()});
  start_archiving();
}

void CheckpointAttempt::handle_repair(const storage::Outcome& failure) {
  if (failure && !handle_disk_errors(*failure, false)) {
    handlers_.on_message(format_text("warning: cannot restore the redundancy of the checkpoint ({}): {}",
                                     storage::describe_redundancy(node_.get_tolerated_loss_count()), failure->text));
  }
  report_redundancy();
}

// Returns whether the errors are failures of their nodes.
bool CheckpointAttempt::handle_disk_errors(const storage::Failure& failure, bool is_recovery) const {
  const std::map<int, storage::DiskError> errors = disk_error_policy_.list_failed_disks(failure, is_recovery);
  const auto own_error = errors.find(node_.get_options().get_node_number());
  if (own_error != errors.end()) handlers_.on_disk_failed(own_error->second.text);
  return !errors.empty();
}

void CheckpointAttempt::report_redundancy() const {
  handlers_.on_redundancy_changed({node_.get_tolerated_loss_count(), node_.is_repairing()});
}

// If the discard fails, the next save repeats it and reports the error.
void CheckpointAttempt::apply_pending_discards() {
  storage::NodeStore& store = node_.get_store();
  if (store.get_cache().attempt) storage::capture_failure([&] { store.apply_pending_discards(); });
}

void CheckpointAttempt::send_message(int node_index, ByteView header, ByteView payload) {
  if (linked_nodes_.insert(node_index).second) handlers_.on_linked(node_index);
  links_->send(node_index, header, payload);
  links_->flush();
}

void CheckpointAttempt::post_task(std::function<void()> task) {
  post_archive_task([this, task = std::move(task)] {
    if (!is_stopped_) task();
  });
}

void CheckpointAttempt::post_archive_task(std::function<void()> task) {
  loop_.post([lifetime = std::weak_ptr(lifetime_), task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

void CheckpointAttempt::answer_query(int local_index, std::uint64_t request_id, const storage::CheckpointQuery& query) {
  const int rank = get_rank(local_index);
  if (query.is_restore) apply_pending_discards();
  storage::QueryResult result{storage::join_path(node_.get_store().get_attempt_path(), format_text("files-{}", rank))};
  FileDescriptor shard;
  if (node_.get_checkpoint()) result.failure = storage::capture_failure([&] { shard = locate_shard(rank, result); });
  send_reply(local_index, {request_id, std::move(result)}, std::move(shard));
}

FileDescriptor CheckpointAttempt::locate_shard(int rank, storage::QueryResult& result) {
  const storage::CommitRecord& checkpoint = *node_.get_checkpoint();
  const int rank_count = node_.get_options().placement.get_rank_count();
  if (checkpoint.get_rank_count() != rank_count) {
    throw_error(ErrorClass::kArgument, "the checkpoint of step {} has {} ranks, but this job has {}", checkpoint.step,
                checkpoint.get_rank_count(), rank_count);
  }
  result.mapping_rank_counts = checkpoint.mapping_rank_counts;
  result.shard = {checkpoint.step, node_.get_store().get_shard_path(checkpoint.version, rank), checkpoint.shards[rank],
                  checkpoint.block_size};
  return storage::open_regular_file(result.shard->path);
}

void CheckpointAttempt::add_submission(int local_index, Submission submission) {
  submissions_.emplace(local_index, std::move(submission));
  const storage::NodeOptions& options = node_.get_options();
  if (static_cast<int>(submissions_.size()) < options.placement.get_local_rank_count(options.node_index)) return;
  std::vector<storage::RankShard> shards;
  shards.reserve(submissions_.size());
  for (auto& [index, entry] : submissions_) shards.push_back(std::move(entry.shard));
  node_.start_save(std::move(shards), [this](const storage::SaveVerdict& verdict) { send_verdict(verdict); });
}

void CheckpointAttempt::send_verdict(const storage::SaveVerdict& verdict) {
  if (verdict.failure && handle_disk_errors(*verdict.failure, false)) return;
  if (!verdict.failure) handle_confirmation();
  for (const auto& [local_index, submission] : submissions_) send_reply(local_index, {submission.request_id, verdict});
  submissions_.clear();
  if (!verdict.failure && !has_space_reserve_)
    has_space_reserve_ = storage::create_space_reserve(disk_, node_.get_options());
}

void CheckpointAttempt::handle_confirmation() {
  handlers_.on_confirmed(*summarize_checkpoint());
  report_redundancy();
  const storage::SaveVote& vote = node_.get_save_vote();
  if (!vote.warning.empty() && !std::exchange(has_printed_rank_warning_, true))
    handlers_.on_message("warning: " + vote.warning);
  if (vote.has_state || std::exchange(has_warned_of_empty_save_, true)) return;
  handlers_.on_message(
      format_text("warning: the save of step {} holds no region and no file, so a restart restores only its step "
                  "number; call MPIX_Checkpoint_register first",
                  node_.get_checkpoint()->step));
}

void CheckpointAttempt::send_reply(int local_index, const storage::RankReply& reply, FileDescriptor attachment) const {
  handlers_.on_reply(local_index, {ControlService::kCheckpoint, encode(reply), std::move(attachment)});
}

std::optional<CheckpointSummary> CheckpointAttempt::summarize_checkpoint() const {
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  if (!checkpoint) return std::nullopt;
  const bool is_usable = checkpoint->get_rank_count() == node_.get_options().placement.get_rank_count();
  return CheckpointSummary{checkpoint->version, checkpoint->step,
                           is_usable ? compute_median_size(checkpoint->shards) : 0};
}

}  // namespace libra
