#include "storage/save_protocol.h"

namespace libra::storage {
namespace {

std::vector<int> list_rank_counts(const Placement& placement) {
  std::vector<int> rank_counts(placement.get_node_count());
  for (int index = 0; index < placement.get_node_count(); ++index)
    rank_counts[index] = placement.get_local_rank_count(index);
  return rank_counts;
}

}  // namespace

void merge(StoreReport& report, StoreReport other) {
  merge(report.vote, std::move(other.vote));
  merge(report.failure, std::move(other.failure));
  report.digests.merge(other.digests);
}

void SaveProtocol::start(std::vector<RankShard> shards, VerdictHandler handler) {
  handler_ = std::move(handler);
  ++sequence_;
  SaveVote vote;
  std::deque<ShardTransfer> transfers;
  int rank = options_.placement.get_first_rank(options_.node_index);
  for (RankShard& shard : shards) {
    merge(vote, std::move(shard.vote));
    const auto open_reader = [this, shard] { return BlockReader(shard.file, shard.byte_count, options_.block_size); };
    transfers.push_back({rank++, open_reader, {options_.node_index, options_.get_partner(options_.node_index)}});
  }
  if (vote.failure) transfers.clear();
  context_.sender.start_batch(get_version(), std::move(transfers), [this, vote](TransferResult result) {
    context_.reducer.start_round(StoreReport{vote, std::move(result.failure), std::move(result.digests)},
                                 [this](const StoreReport& report) { commit_shards(report); });
  });
}

void SaveProtocol::commit_shards(const StoreReport& report) {
  SaveVerdict verdict = evaluate_vote(report.vote);
  merge(verdict.failure, report.failure);
  if (verdict.failure) return abort_save(verdict);
  record_ = create_commit_record(report);
  context_.reducer.start_round(context_.run_locally([this] { context_.store.write_commit_record(record_); }),
                               [this](const Outcome& failure) { failure ? revoke_commit(*failure) : confirm_save(); });
}

// The mapping is that of the series' first checkpoint, since every rank has kept its block since then.
CommitRecord SaveProtocol::create_commit_record(const StoreReport& report) const {
  LIBRA_ASSERT(static_cast<int>(report.digests.size()) == options_.placement.get_rank_count());
  CommitRecord record{.series = context_.store.get_attempt().series,
                      .version = get_version(),
                      .job_id = options_.job_id,
                      .step = report.vote.step_ranks.begin()->first,
                      .block_size = options_.block_size};
  record.mapping_rank_counts =
      context_.checkpoint ? context_.checkpoint->mapping_rank_counts : list_rank_counts(options_.placement);
  for (const auto& [rank, digest] : report.digests) record.shards.push_back(digest);
  return record;
}

// The ranks get the verdict first, so they do not wait for the deletions.
void SaveProtocol::confirm_save() {
  const Version version = get_version();
  const Version previous_version = get_confirmed_version();
  context_.checkpoint = std::move(record_);
  context_.store.get_memory().confirmed_version = version;
  std::exchange(handler_, nullptr)({});
  context_.store.remove_obsolete_files(version, {previous_version});
}

// The range also covers a record that returns on an old disk, but a full disk may have no space for it. If a faulty
// disk keeps its record, the shards stay too, so that a restart which finds that record can use it.
void SaveProtocol::revoke_commit(const Failure& failure) {
  const Outcome removal_failure = capture_failure([this] { context_.store.remove_commit_record(get_version()); });
  capture_failure([this] { context_.store.write_void_range({get_confirmed_version(), get_version() + 1}); });
  context_.reducer.start_round(removal_failure, [this, failure](const Outcome& result) {
    result ? std::exchange(handler_, nullptr)({failure}) : abort_save({failure});
  });
}

void SaveProtocol::abort_save(const SaveVerdict& verdict) {
  context_.store.remove_checkpoint(get_version());
  std::exchange(handler_, nullptr)(verdict);
}

}  // namespace libra::storage
