#include "storage/save_protocol.h"

#include "storage/redundancy_state.h"

namespace libra::storage {
namespace {

// One more repetition leaves the 32 bits of a sequence room for further saves.
constexpr std::uint32_t kMaxRepeatableSequence = 3 * kRepetitionStride;

std::vector<int> list_rank_counts(const Placement& placement) {
  std::vector<int> rank_counts(placement.get_node_count());
  for (int index = 0; index < placement.get_node_count(); ++index)
    rank_counts[index] = placement.get_local_rank_count(index);
  return rank_counts;
}

}  // namespace

void merge(StoreReport& report, StoreReport other) {
  merge(report.vote, std::move(other.vote));
  merge(report.files, std::move(other.files));
  merge(report.layering, std::move(other.layering));
}

void merge(RevocationReport& report, RevocationReport other) {
  report.may_have_commit_record |= other.may_have_commit_record;
  report.has_void_range |= other.has_void_range;
}

void SaveProtocol::start(const std::vector<RankShard>& shards, VerdictHandler handler, Precondition precondition) {
  precondition_ = std::move(precondition);
  store_shards(shards, [this, shards, handler = std::move(handler)](const SaveVerdict& verdict) {
    const bool lacks_space = verdict.failure && verdict.failure->error_class == ErrorClass::kNoSpace &&
                             !verdict.failure->disk_errors.empty();
    const bool has_excess = has_skipped_holders_ || !context_.evictable_versions.empty() || has_evictable_files();
    if (!lacks_space || !has_excess || verdict.may_be_committed) return handler(verdict);
    context_.selector.disable_skipping();
    if (context_.evictable_versions.contains(context_.previous_checkpoint.value_or(KeptCheckpoint()).version))
      context_.previous_checkpoint.reset();
    context_.store.evict_checkpoints(std::exchange(context_.evictable_versions, {}));
    if (has_evictable_files()) evict_misplaced_files(*context_.checkpoint);
    sequence_ += kRepetitionStride - 1;
    context_.reducer.start_round(Outcome(), [this, shards, handler](const Outcome&) { store_shards(shards, handler); });
  });
}

// With its full redundancy, the checkpoint has every file in the directory of the assigned node.
bool SaveProtocol::has_evictable_files() const {
  return context_.has_misplaced_files && context_.tolerated_loss_count == options_.get_layout().get_loss_count();
}

void SaveProtocol::evict_misplaced_files(const CommitRecord& checkpoint) {
  context_.has_misplaced_files = false;
  context_.store.remove_checkpoint_files(checkpoint.version, [&](const std::string& name) {
    const std::optional<FileId> file = checkpoint.find_file(name);
    return file && find_assigned_node(checkpoint, options_, *file) != options_.node_index;
  });
  context_.store.remove_adopted_files(checkpoint.version);
}

void SaveProtocol::store_shards(std::vector<RankShard> shards, VerdictHandler handler) {
  handler_ = std::move(handler);
  if (needs_void_range_) void_save();
  ++sequence_;
  SaveVote vote;
  std::vector<FilePart> contents;
  for (RankShard& shard : shards) {
    merge(vote, std::move(shard.vote));
    contents.push_back({shard.file, 0, shard.byte_count});
  }
  if (vote.failure) contents.clear();
  const StoreReport report{vote,
                           {},
                           context_.environment.scheduler.get_unix_time_s(),
                           resolve_arguments(options_.command, options_.argument_paths),
                           list_argument_targets(options_.argument_paths)};
  context_.layers.start_save(get_version(), std::move(contents), [this, report](BatchReport files, Layering layering) {
    StoreReport own_report = report;
    own_report.files = std::move(files);
    own_report.layering = std::move(layering);
    precondition_([this, own_report](const Outcome& failure) mutable {
      merge(own_report.vote.failure, failure);
      context_.reducer.start_round(std::move(own_report), [this](const StoreReport& result) { commit_shards(result); });
    });
  });
}

void SaveProtocol::commit_shards(const StoreReport& report) {
  has_skipped_holders_ = report.files.has_skipped_holders;
  SaveVerdict verdict = evaluate_vote(report.vote);
  merge(verdict.failure, report.files.failure);
  if (verdict.failure) return abort_save(verdict);
  vote_ = report.vote;
  record_ = create_commit_record(report);
  context_.reducer.start_round(context_.run_locally([this] { write_commit_record(); }),
                               [this](const Outcome& failure) { failure ? revoke_commit(*failure) : confirm_save(); });
}

void SaveProtocol::write_commit_record() {
  context_.store.write_commit_record(record_);
  context_.store.record_possible_confirmation();
}

// The mapping is that of the series' first checkpoint, since every rank has kept its block since then.
CommitRecord SaveProtocol::create_commit_record(const StoreReport& report) const {
  LIBRA_ASSERT(static_cast<int>(report.files.digests.size()) == options_.placement.get_rank_count());
  CommitRecord record{.series = context_.store.get_attempt().series,
                      .version = get_version(),
                      .job_id = options_.job_id,
                      .step = report.vote.step_ranks.begin()->first,
                      .block_size = options_.block_size,
                      .unix_time_s = report.unix_time_s,
                      .command = report.command,
                      .fragment_sets = report.files.fragment_sets,
                      .argument_targets = report.argument_targets,
                      .is_image = report.vote.is_image,
                      .layering = report.layering};
  record.mapping_rank_counts = context_.checkpoint
                                   ? context_.checkpoint->mapping_rank_counts
                                   : list_rank_counts(options_.logical_placement.value_or(options_.placement));
  if (context_.checkpoint) {
    record.inherit_ancestors(*context_.checkpoint, options_.continued_generations);
  } else if (record.is_image) {
    record.add_continued_ancestors(options_.continued_generations);
  }
  for (const auto& [rank, digest] : report.files.digests) record.shards.push_back(digest);
  return record;
}

// The ranks get the verdict first, so they do not wait for the deletions.
void SaveProtocol::confirm_save() {
  const Version version = get_version();
  std::vector<KeptCheckpoint> earlier_checkpoints;
  if (context_.checkpoint) earlier_checkpoints.push_back({context_.checkpoint->version, context_.checkpoint->step});
  if (context_.previous_checkpoint) earlier_checkpoints.push_back(*context_.previous_checkpoint);
  context_.previous_checkpoint = select_previous_checkpoint(record_.step, earlier_checkpoints);
  // No later save or job looks for the misplaced files of the previous checkpoint.
  const std::optional<CommitRecord> moved_checkpoint = has_evictable_files() ? context_.checkpoint : std::nullopt;
  context_.evictable_versions.clear();
  if (context_.previous_checkpoint && context_.checkpoint && sequence_ <= kMaxRepeatableSequence &&
      has_excess_bytes(*context_.checkpoint, record_, options_.placement))
    context_.evictable_versions = {context_.previous_checkpoint->version};
  context_.checkpoint = std::move(record_);
  context_.has_misplaced_files = false;
  context_.is_checkpoint_incomplete = false;
  needs_void_range_ = false;
  context_.tolerated_loss_count = options_.get_layout().get_loss_count();
  context_.store.get_cache().confirmed_version = version;
  context_.store.mark_confirmed(version);
  context_.layers.handle_confirmation(*context_.checkpoint);
  std::exchange(handler_, nullptr)({});
  context_.store.remove_obsolete_files(version, {context_.previous_checkpoint.value_or(KeptCheckpoint()).version});
  if (moved_checkpoint) evict_misplaced_files(*moved_checkpoint);
}

// The range also covers a record that returns on an old disk, and a full disk has space for it once the shards are
// gone. If a faulty disk keeps its record, the shards stay too, so that a restart which finds that record can use it.
void SaveProtocol::revoke_commit(const Failure& failure) {
  const bool has_void_range = void_save();  // first, or an interruption would leave what looks like a lost record
  const Outcome removal_failure = capture_failure([this] { context_.store.remove_commit_record(get_version()); });
  const RevocationReport report{removal_failure.has_value(), has_void_range || void_save()};
  context_.reducer.start_round(report, [this, failure, report](const RevocationReport& result) {
    if (!result.may_have_commit_record) {
      context_.store.remove_checkpoint(get_version());
      if (!report.has_void_range) void_save();
    }
    std::exchange(handler_, nullptr)(
        {.failure = failure, .may_be_committed = result.may_have_commit_record && !result.has_void_range});
  });
}

bool SaveProtocol::void_save() {
  const VoidRange range{get_confirmed_version(), get_version() + 1};
  needs_void_range_ = capture_failure([&] { context_.store.write_void_range(range); }).has_value();
  return !needs_void_range_;
}

void SaveProtocol::abort_save(const SaveVerdict& verdict) {
  context_.store.remove_checkpoint(get_version());
  std::exchange(handler_, nullptr)(verdict);
}

}  // namespace libra::storage
