#include "storage/recovery_protocol.h"

namespace libra::storage {

void RecoveryProtocol::start(Outcome local_failure, OutcomeHandler handler) {
  handler_ = std::move(handler);
  Outcome failure = name_node(std::move(local_failure), options_.node_index);
  if (!failure) {
    capture_failure([this] { context_.store.remove_stale_temporary_files(); });
    failure = context_.run_locally([this] { context_.store.claim_directory(); });
  }
  context_.reducer.start_round(std::move(failure), [this](const Outcome& result) { survey_directories(result); });
}

void RecoveryProtocol::survey_directories(const Outcome& claim_failure) {
  if (claim_failure) return handler_(add_prefix(claim_failure, "cannot use --checkpoint-dir " + options_.directory));
  const JobMemory& memory = context_.store.get_memory();
  Survey survey{.modes = {options_.mode}, .confirmed_version = memory.confirmed_version};
  survey.failure = context_.run_locally([&] {
    context_.store.adopt_unclaimed_directories();
    for (const std::string& directory : context_.store.get_directories()) {
      survey.inventory.scan_node_directory(context_.environment.disk, directory);
    }
  });
  if (memory.attempt) survey.inventory.series[memory.attempt->series].add_attempt(*memory.attempt);
  context_.reducer.start_round(std::move(survey), [this](const Survey& result) { apply_survey(result); });
}

void RecoveryProtocol::apply_survey(const Survey& survey) {
  if (const Outcome refusal = capture_failure([&] { plan_ = create_recovery_plan(survey, options_); }))
    return handler_(refusal);
  local_copies_.failure = context_.run_locally([this] {
    context_.store.write_attempt_record(plan_.attempt);
    if (plan_.checkpoint) list_stored_copies();
  });
  verify_next_block();
}

void RecoveryProtocol::list_stored_copies() {
  const std::vector<std::string>& directories = context_.store.get_directories();
  for (const std::string& directory : directories) {
    const std::string path = get_checkpoint_path(directory, plan_.attempt.series, plan_.checkpoint->version);
    for (const int rank : list_stored_ranks(context_.environment.disk, path, plan_.checkpoint->get_rank_count())) {
      unverified_copies_.push_back({rank, join_path(path, format_shard_name(rank)), directory == directories.front()});
    }
  }
}

void RecoveryProtocol::verify_next_block() {
  if (unverified_copies_.empty()) {
    return context_.reducer.start_round(std::move(local_copies_),
                                        [this](const CopyMap& result) { repair_shards(result); });
  }
  const StoredCopy& copy = unverified_copies_.front();
  Outcome damage = context_.run_locally([&] {
    if (!reader_) reader_ = open_copy(copy.rank, copy.path);
    reader_->read_block();
  });
  if (damage || reader_->is_at_end()) {
    record_copy(copy, std::move(damage));
    reader_.reset();
    unverified_copies_.pop_front();
  }
  context_.environment.scheduler.post_task([this] { verify_next_block(); });
}

void RecoveryProtocol::record_copy(const StoredCopy& copy, Outcome damage) {
  if (damage) return local_copies_.add_copies(copy.rank, {.damage = std::move(damage)});
  intact_paths_.emplace(copy.rank, copy.path);
  const int rank_node = options_.placement.get_node_index(copy.rank);
  local_copies_.add_copies(
      copy.rank, {.source = options_.node_index,
                  .has_primary = copy.is_in_own_directory && options_.node_index == rank_node,
                  .has_replica = copy.is_in_own_directory && options_.node_index == options_.get_partner(rank_node)});
}

void RecoveryProtocol::repair_shards(const CopyMap& copies) {
  const CommitRecord no_checkpoint;
  const CommitRecord& checkpoint = plan_.checkpoint ? *plan_.checkpoint : no_checkpoint;
  if (const Outcome refusal =
          capture_failure([&] { copies.check_is_complete(checkpoint.get_rank_count(), checkpoint.step); })) {
    return handler_(refusal);
  }
  // With another rank count the program gets an error from every checkpoint call, so the directory stays as it is.
  if (plan_.checkpoint && checkpoint.get_rank_count() != options_.placement.get_rank_count()) {
    context_.checkpoint = checkpoint;
    return handler_(std::nullopt);
  }
  std::deque<ShardTransfer> transfers;
  for (const auto& [rank, shard] : copies.shards) {
    if (shard.source != options_.node_index || (shard.has_primary && shard.has_replica)) continue;
    transfers.push_back({rank, [this, rank = rank] { return open_copy(rank, intact_paths_.at(rank)); },
                         list_destinations(rank, shard)});
  }
  context_.sender.start_batch(checkpoint.version, std::move(transfers),
                              [this](TransferResult result) { write_decision(std::move(result.failure)); });
}

std::set<int> RecoveryProtocol::list_destinations(int rank, const ShardCopies& copies) const {
  const int rank_node = options_.placement.get_node_index(rank);
  std::set<int> destinations;
  if (!copies.has_primary) destinations.insert(rank_node);
  if (!copies.has_replica) destinations.insert(options_.get_partner(rank_node));
  return destinations;
}

void RecoveryProtocol::write_decision(Outcome repair_failure) {
  Outcome failure = context_.run_locally([this] {
    if (plan_.checkpoint) context_.store.write_commit_record(*plan_.checkpoint);
    context_.store.write_void_range({plan_.checkpoint ? plan_.checkpoint->version : 0, get_horizon()});
  });
  merge(failure, std::move(repair_failure));
  context_.reducer.start_round(std::move(failure), [this](const Outcome& result) { finish_recovery(result); });
}

// The decision is reported as soon as it binds later attempts, and the ranks start during the deletions.
void RecoveryProtocol::finish_recovery(const Outcome& failure) {
  if (failure) return handler_(add_prefix(failure, "cannot repair --checkpoint-dir " + options_.directory));
  context_.checkpoint = plan_.checkpoint;
  context_.writer.enable_caching();
  if (plan_.checkpoint) context_.store.get_memory().confirmed_version = plan_.checkpoint->version;
  handler_(std::nullopt);
  context_.store.remove_obsolete_files(get_horizon(), plan_.kept_versions);
  context_.store.remove_series(plan_.obsolete_series);
}

BlockReader RecoveryProtocol::open_copy(int rank, const std::string& path) const {
  return {context_.environment.disk.open_file(path), plan_.checkpoint->shards[rank], plan_.checkpoint->block_size};
}

}  // namespace libra::storage
