#include "agent/checkpoints/checkpoint_attempt.h"

#include <algorithm>
#include <ctime>

#include "agent/checkpoints/survivor_capacity.h"
#include "base/phase_log.h"
#include "base/usable_cores.h"
#include "membership/logical_placement.h"
#include "storage/space_reserve.h"

namespace libra {
namespace {

constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(500);

std::uint64_t compute_median_size(std::vector<storage::ShardDigest> shards) {
  const auto median = shards.begin() + (std::ssize(shards) - 1) / 2;
  std::ranges::nth_element(shards, median, {}, &storage::ShardDigest::byte_count);
  return median->byte_count;
}

std::string describe_resume(const storage::CommitRecord& checkpoint) {
  std::string text = format_text("resuming from {}", checkpoint.describe());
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
      handlers_(std::move(handlers)),
      disk_(disk),
      disk_error_policy_(options.disk_error_policy),
      is_move_(options.is_move),
      transport_(
          loop, options.links, static_cast<int>(count_usable_cores() * options.memory_share),
          {[this](int source, ByteView message) { node_.handle_peer_message(source, message); }, handlers_.on_linked}),
      lane_threads_(loop, options.links),
      node_({disk, transport_, transport_, std::move(options.node), options.archive_executor,
             std::move(options.adoption_checks), std::move(options.get_busy_percent), &lane_threads_},
            cache),
      prober_(loop, disk, node_.get_options().get_node_directory()),
      finisher_(loop, node_, handlers_.on_message),
      captures_(std::move(options.captures)),
      output_recovery_(node_, disk, options.has_several_hosts),
      images_(node_),
      call_server_({node_, disk, prober_, staging_files, output_recovery_, handlers_,
                    std::bind_front(&CheckpointAttempt::start_save, this), disk_error_policy_.can_restart}) {
  program_files_.emplace(loop, options.links, disk, node_, options.archive_executor);
  node_.start_recovery(std::move(local_failure),
                       {std::bind_front(&CheckpointAttempt::handle_recovery, this),
                        std::bind_front(&CheckpointAttempt::handle_repair, this), handlers_.on_message});
}

CheckpointAttempt::~CheckpointAttempt() {
  lane_threads_.stop();
  if (has_snapshots_)
    storage::capture_failure([this] { disk_.remove_path(output_recovery_.get_carry_policy().snapshot_directory); });
}

void CheckpointAttempt::handle_rank_message(int local_index, ControlMessage message) {
  if (!is_stopped_) call_server_.handle_message(local_index, std::move(message));
}

void CheckpointAttempt::set_pace(storage::Pace pace, int thread_limit) {
  lane_threads_.set_thread_limit(thread_limit);
  node_.set_pace(pace);
}

void CheckpointAttempt::abandon_save() {
  if (is_saving_image_) node_.abandon_save();
}

void CheckpointAttempt::stop() {
  is_stopped_ = true;
  lane_threads_.stop();
  transport_.stop_tasks();
  node_.stop_saving();
  program_files_.reset();
  call_server_.drop_submissions();
  prober_.stop_periodic_probes();
  if (!finisher_.is_archiving()) transport_.close_links();
}

void CheckpointAttempt::handle_recovery(const std::optional<storage::Refusal>& refusal) {
  if (refusal && handle_disk_errors(refusal->failure, true)) return;
  has_space_reserve_ = storage::create_space_reserve(disk_, node_.get_options());
  if (refusal) return handlers_.on_prepared({refusal->failure.text, refusal->incomplete_nodes});
  if (node_.get_checkpoint()) {
    if (!is_move_) handlers_.on_message(describe_resume(*node_.get_checkpoint()));
    report_redundancy();
  } else if (const storage::NodeOptions& options = node_.get_options();
             options.mode == StartMode::kResumeOrStart && options.epoch == 1) {
    handlers_.on_message(
        format_text("--checkpoint-dir {} holds no checkpoint; starting from the beginning", options.directory));
  }
  if (node_.is_rank_count_compatible()) handlers_.on_journal_position(journal_tracker_.compute_position());
  if (node_.is_repairing()) report_repair_start();
  const AttemptPreparation preparation = create_preparation();
  const auto report_preparation = [this, preparation] {
    record_phase("loaded");
    handlers_.on_prepared(preparation);
  };
  preparation.image&& program_files_ ? program_files_->fetch_files(*preparation.image, report_preparation)
                                     : report_preparation();
  finisher_.start_archiving();
}

AttemptPreparation CheckpointAttempt::create_preparation() const {
  AttemptPreparation preparation{.checkpoint = summarize_checkpoint()};
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  if (!checkpoint || !checkpoint->is_image || is_move_) return preparation;
  const Placement& placement = node_.get_options().placement;
  if (!node_.is_rank_count_compatible()) {
    return {format_text("{} has {} ranks, but this job has {}", checkpoint->describe(), checkpoint->get_rank_count(),
                        placement.get_rank_count())};
  }
  preparation.image_failure = storage::capture_failure([&] {
    images_.check_command();
    if (membership::are_nodes_whole(*preparation.checkpoint->image_nodes, placement))
      preparation.image = std::make_shared<LoadedImage>(images_.load_image());
  });
  return preparation;
}

void CheckpointAttempt::recover_output(OutputRecovery::Handler handler,
                                       const OutputRecovery::Sections& moved_sections) {
  record_phase("rolled_back");
  output_recovery_.start(
      [this, handler = std::move(handler)](const OutputRecoveryResult& result) {
        record_phase("output_restored");
        captures_->files.set_directory(node_.get_store().get_attempt_path());
        captures_->output.start_tracking(output_recovery_, node_.get_options().get_first_rank(),
                                         node_.get_options().get_end_rank());
        handler(result);
      },
      moved_sections);
}

std::vector<CapturedOutput> CheckpointAttempt::take_captured_output() {
  const storage::NodeOptions& options = node_.get_options();
  std::vector<CapturedOutput> outputs(options.placement.get_local_rank_count(options.node_index));
  int rank = options.placement.get_first_rank(options.node_index);
  for (CapturedOutput& output : outputs) output = captures_->output.take_output(rank++);
  return outputs;
}

void CheckpointAttempt::save_image(CapturedImage image, std::function<void(const storage::Outcome&)> handler) {
  if (is_stopped_) return;
  is_saving_image_ = true;
  node_.try_apply_pending_discards();
  const auto stored_image = std::make_shared<CapturedImage>(std::move(image));
  program_files_->store_files(*stored_image, [this, stored_image, handler = std::move(handler)] {
    start_image_save(std::move(*stored_image), handler);
  });
}

void CheckpointAttempt::start_image_save(CapturedImage image, std::function<void(const storage::Outcome&)> handler) {
  start_save(images_.create_shards(std::move(image), captures_->output),
             [this, handler = std::move(handler)](const storage::SaveVerdict& verdict) {
               is_saving_image_ = false;
               if (!verdict.failure) {
                 handle_image_stored();
                 call_server_.print_save_warnings();
               }
               handler(verdict.failure);
             });
}

void CheckpointAttempt::report_repair_start() const {
  const storage::NodeOptions& options = node_.get_options();
  const int rank_count = options.placement.get_local_rank_count(options.node_index);
  handlers_.on_transfer(Transfer{rank_count * compute_median_size(node_.get_checkpoint()->shards), true});
}

void CheckpointAttempt::handle_repair(const storage::Outcome& failure) {
  if (!is_saving_) handlers_.on_transfer(std::nullopt);
  if (failure && !handle_disk_errors(*failure, false)) {
    handlers_.on_message(format_text("warning: cannot restore the redundancy of the checkpoint ({}): {}",
                                     storage::describe_redundancy(node_.get_tolerated_loss_count()), failure->text));
  }
  report_redundancy();
}

void CheckpointAttempt::start_save(std::vector<storage::RankShard> shards,
                                   storage::SaveProtocol::VerdictHandler handler) {
  std::set<std::string> output_paths;
  Transfer transfer{.is_periodic = !is_saving_image_ && (!is_move_ || node_.get_save_number() > 0)};
  for (const storage::RankShard& shard : shards) {
    output_paths.insert(shard.output_paths.begin(), shard.output_paths.end());
    transfer.byte_count += shard.byte_count;
  }
  is_saving_ = true;
  handlers_.on_transfer(transfer);
  output_outcome_.reset();
  storage::capture_failure([this] {
    has_snapshots_ |= !disk_.list_directory(output_recovery_.get_carry_policy().snapshot_directory).empty();
  });
  handlers_.on_save_started(std::move(output_paths));
  const auto handle_verdict = [this, transfer, handler = std::move(handler)](const storage::SaveVerdict& verdict) {
    is_saving_ = false;
    handlers_.on_transfer(std::nullopt);
    if (node_.is_rank_count_compatible()) handlers_.on_journal_position(journal_tracker_.compute_position());
    if (verdict.failure)
      return handle_save_failure(*verdict.failure, transfer.byte_count, std::bind_front(handler, verdict));
    handlers_.on_confirmed(*summarize_checkpoint());
    report_redundancy();
    handler(verdict);
    if (!has_space_reserve_) has_space_reserve_ = storage::create_space_reserve(disk_, node_.get_options());
  };
  node_.start_save(std::move(shards), handle_verdict, std::bind_front(&CheckpointAttempt::wait_for_output, this));
}

void CheckpointAttempt::wait_for_output(std::function<void(const storage::Outcome&)> on_synced) {
  if (output_outcome_) return on_synced(*output_outcome_);
  on_output_synced_ = std::move(on_synced);
}

// The error concerns a file system of the program, so it does not count against the disk of this node.
void CheckpointAttempt::handle_output_synced(const storage::Outcome& failure) {
  output_outcome_ = storage::add_prefix(failure, format_text("node {}", node_.get_options().get_node_number()));
  if (on_output_synced_ && !is_stopped_) std::exchange(on_output_synced_, nullptr)(*output_outcome_);
}

void CheckpointAttempt::handle_save_failure(const storage::Failure& failure, std::uint64_t shard_byte_count,
                                            std::function<void()> report_verdict) {
  const auto apply_policy = [this, failure, report_verdict = std::move(report_verdict)](bool have_survivors_capacity) {
    if (!handle_disk_errors(failure, false, have_survivors_capacity)) report_verdict();
  };
  if (!disk_error_policy_.depends_on_survivors(failure)) return apply_policy(false);
  node_.get_save_reducer().start_round(
      measure_survivor_capacity(disk_, node_.get_options(), node_.get_store().get_attempt(), failure, shard_byte_count),
      [apply_policy](const SurvivorCapacity& capacity) { apply_policy(capacity.is_sufficient()); });
}

// Returns whether the errors are failures of their nodes.
bool CheckpointAttempt::handle_disk_errors(const storage::Failure& failure, bool is_recovery,
                                           bool have_survivors_capacity) const {
  const std::map<int, storage::DiskError> errors =
      disk_error_policy_.list_failed_disks(failure, is_recovery, have_survivors_capacity);
  const auto own_error = errors.find(node_.get_options().get_node_number());
  if (own_error != errors.end()) handlers_.on_disk_failed(own_error->second.text);
  return !errors.empty();
}

void CheckpointAttempt::handle_image_stored() {
  captures_->output.handle_confirmation();
  captures_->files.handle_image_stored();
  captures_->files.free_memory_if_scarce();
  memory_timer_.emplace(loop_, kMemoryCheckInterval, [this](Duration) { captures_->files.free_memory_if_scarce(); });
}

void CheckpointAttempt::report_redundancy() const {
  handlers_.on_redundancy_changed(
      {node_.get_tolerated_loss_count(), node_.is_repairing(), node_.is_checkpoint_incomplete()});
}

std::optional<CheckpointSummary> CheckpointAttempt::summarize_checkpoint() const {
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  if (!checkpoint) return std::nullopt;
  return CheckpointSummary{
      checkpoint->version, checkpoint->step,
      node_.is_rank_count_compatible() ? compute_median_size(checkpoint->shards) : 0,
      checkpoint->is_image ? std::optional(Placement(checkpoint->mapping_rank_counts)) : std::nullopt};
}

}  // namespace libra
