#include "storage/recovery_protocol.h"

#include "base/phase_log.h"
#include "base/rank_list.h"
#include "storage/early_recovery.h"
#include "storage/redundancy_state.h"

namespace libra::storage {
namespace {

constexpr const char* kStaleSealText = "it may stay sealed although this job continues";

struct ArchiveInspection {
  Outcome failure;
  Generation max_generation = 0;

  LIBRA_FIELDS(failure, max_generation)
};

void merge(ArchiveInspection& inspection, ArchiveInspection other) {
  storage::merge(inspection.failure, std::move(other.failure));
  inspection.max_generation = std::max(inspection.max_generation, other.max_generation);
}

}  // namespace

void RecoveryProtocol::start(Outcome local_failure, ResultHandler handler) {
  handler_ = std::move(handler);
  if (context_.store.is_replaced()) return;  // Membership ends this attempt.
  Outcome failure = name_node(std::move(local_failure), options_.get_node_number());
  if (!failure) failure = context_.run_locally([this] { context_.store.take_over_directory(); });
  context_.reducer.start_round(std::move(failure), [this](const Outcome& result) { scan_directories(result); });
}

void RecoveryProtocol::scan_directories(const Outcome& claim_failure) {
  record_phase("claimed");
  if (claim_failure)
    return refuse_attempt(add_prefix(claim_failure, "cannot use --checkpoint-dir " + options_.directory));
  const AgentCache& cache = context_.store.get_cache();
  ScanResult scan{.modes = {options_.mode},
                  .rollback_requests = {options_.rollback},
                  .commands = {{options_.command, options_.argument_paths}},
                  .confirmed_version = cache.confirmed_version};
  if (options_.node_index == 0) {
    scan.archive_directory = options_.archive_directory;
    scan.unix_time_ns = context_.environment.scheduler.get_unix_time_ns();
  }
  scan.failure = context_.run_locally([this] { context_.store.adopt_unclaimed_directories(); });
  merge(scan.failure, read_directories([&](const std::string& directory) {
          scan.inventory.scan_node_directory(context_.environment.disk, directory);
        }));
  if (cache.attempt) scan.inventory.series[cache.attempt->series].add_attempt(*cache.attempt);
  context_.reducer.start_round(std::move(scan), [this](const ScanResult& result) { scan_archive(result); });
}

void RecoveryProtocol::scan_archive(ScanResult scan) {
  add_resume_evidence(scan, options_);
  if (scan.failure || !needs_archive_scan(scan, options_)) return apply_scan(scan);
  const auto handle_result = [this, scan](const ScanResult& result) {
    ScanResult complete_scan = scan;
    complete_scan.archive = result.archive;
    const bool is_allowed = get_rollback_request(scan, options_).is_set() || !is_new_job(scan, options_);
    if (!result.failure || tolerate_archive_failure(options_.archive_directory, *result.failure, is_allowed,
                                                    "its checkpoints are unknown"))
      apply_scan(complete_scan);
  };
  if (options_.node_index != 0) return context_.reducer.start_round(ScanResult(), handle_result);
  const auto archive = std::make_shared<Inventory>();
  context_.run_archive_task(
      options_.archive_directory, [archive](ArchiveStore& store) { *archive = store.scan_records(); },
      [this, archive, handle_result](const Outcome& failure) {
        context_.reducer.start_round(failure ? ScanResult{failure} : ScanResult{.archive = *archive}, handle_result);
      });
}

// Refuses the attempt unless `is_allowed`, which it returns.
bool RecoveryProtocol::tolerate_archive_failure(const std::string& directory, const Failure& failure, bool is_allowed,
                                                const char* consequence) {
  const std::string text = format_text("cannot use --archive-dir {}, so {}: {}", directory, consequence, failure.text);
  has_skipped_archive_ = true;
  if (is_allowed) warnings_.push_back("warning: " + text);
  const bool may_resume = options_.mode == StartMode::kResume || options_.mode == StartMode::kResumeOrStart;
  if (!is_allowed)
    refuse_attempt(
        Failure{ErrorClass::kIo, text + (may_resume ? "; to resume without it, pass --allow-older-checkpoint" : "")});
  return is_allowed;
}

void RecoveryProtocol::apply_scan(const ScanResult& scan) {
  if (scan.failure) return refuse_attempt(scan.failure);
  // Hosts may mount the archive under different paths, but all must compute the same plan.
  NodeOptions plan_options = options_;
  plan_options.archive_directory = context_.recorded_archive_directory = scan.archive_directory;
  if (const Outcome refusal = capture_failure([&] { plan_ = create_recovery_plan(scan, plan_options); })) {
    const auto has_lost_commit = [](const auto& entry) { return entry.second.find_lost_commit().has_value(); };
    if (!is_confirmed_checkpoint_missing(scan, options_) &&
        std::ranges::none_of(scan.inventory.series, has_lost_commit))
      return refuse_attempt(refusal);
    std::map<int, int> empty_nodes;
    for (int index = 0; index < options_.placement.get_node_count(); ++index) empty_nodes[index] = 0;
    return refuse_attempt(refusal, std::move(empty_nodes));
  }
  inspect_next_archive(plan_.unscanned_archives);
}

// A job on other hosts may have continued from such an archive, and this job's saves must sort after that job's.
void RecoveryProtocol::inspect_next_archive(std::set<std::string> directories) {
  if (directories.empty()) {
    const Outcome failure = capture_failure([this] {
      if (has_skipped_archive_ && plan_.rollback.is_set()) plan_.skip_unknown_generations();
    });
    return failure ? refuse_attempt(failure) : verify_checkpoint();
  }
  const std::string directory = directories.extract(directories.begin()).value();
  const auto handle_result = [this, directory, directories](ArchiveInspection result) {
    merge(result.failure, capture_failure([&] { plan_.raise_generation(result.max_generation); }));
    if (!result.failure) plan_.archives_to_unseal.insert(directory);
    if (result.failure && result.failure->is_damage) plan_.attempt.missing_archives.insert(directory);
    if (!result.failure ||
        tolerate_archive_failure(directory, *result.failure, plan_.rollback.is_set(), kStaleSealText))
      inspect_next_archive(directories);
  };
  if (options_.node_index != 0) return context_.reducer.start_round(ArchiveInspection(), handle_result);
  const auto generation = std::make_shared<Generation>();
  context_.run_archive_task(
      directory,
      [generation, attempt = plan_.create_decision(), may_go_back = plan_.rollback.is_set(),
       is_required = plan_.required_archives.contains(directory)](ArchiveStore& store) {
        if (is_required) store.check_exists();
        if (!may_go_back) store.check_has_no_later_checkpoint(attempt);
        *generation = store.scan_records().series[attempt.series].max_generation;
      },
      [this, generation, handle_result](const Outcome& failure) {
        context_.reducer.start_round(ArchiveInspection{failure, failure ? 0 : *generation}, handle_result);
      });
}

void RecoveryProtocol::verify_checkpoint() {
  record_phase("scanned");
  context_.server.clear();
  local_copies_ = {};
  has_tried_archive_ = false;
  local_copies_.failure = context_.run_locally([this] { context_.store.write_attempt_record(plan_.attempt); });
  if (!plan_.checkpoint) return reduce_copies();
  std::vector<StoredCopy> copies;
  merge(local_copies_.failure,
        read_directories([&](const std::string& directory) { list_stored_copies(directory, copies); }));
  copy_finder_.start(*plan_.checkpoint, std::move(copies), [this](CopyMap result) {
    merge(local_copies_, std::move(result));
    reduce_copies();
  });
}

// An error in an adopted directory is not one of this node's disk. A restart, which knows the last checkpoint, takes
// that directory for lost. A new job refuses, since the directory may hold a later checkpoint than the others.
Outcome RecoveryProtocol::read_directories(const std::function<void(const std::string&)>& read_directory) const {
  const std::vector<std::string>& directories = context_.store.get_directories();
  Outcome failure = context_.run_locally([&] { read_directory(directories.front()); });
  for (const std::string& directory : std::span(directories).subspan(1)) {
    const Outcome adopted_failure = capture_failure([&] { read_directory(directory); });
    if (options_.epoch <= 1) merge(failure, adopted_failure);
  }
  return failure;
}

void RecoveryProtocol::list_stored_copies(const std::string& directory, std::vector<StoredCopy>& copies) const {
  const std::string path = get_checkpoint_path(directory, plan_.attempt.series, plan_.checkpoint->version);
  for (const FileId& file : list_stored_files(context_.environment.disk, path, *plan_.checkpoint))
    copies.push_back({file, path, directory == context_.store.get_directories().front()});
}

void RecoveryProtocol::reduce_copies() {
  context_.reducer.start_round(local_copies_, [this](const CopyMap& result) { check_copies(result); });
}

void RecoveryProtocol::check_copies(const CopyMap& copies) {
  record_phase("mapped");
  if (copies.failure) return refuse_attempt(copies.failure);
  if (!plan_.checkpoint) return remove_next_seal();
  const CommitRecord& checkpoint = *plan_.checkpoint;
  Outcome loss = capture_failure([&] { copies.check_is_complete(checkpoint); });
  if (!loss) return rebuild_shards(copies);
  context_.fetcher.discard_prefetched_shards();
  // A minority of the disks may be those of nodes that the job went on without. Damaged shards count too.
  // If the other half needed the archive for that, its attempt record there has made these disks stale.
  const auto is_shard = [](const auto& entry) { return entry.first.is_top_shard(); };
  const auto margin = 2 * std::ranges::count_if(copies.files, is_shard) - checkpoint.get_rank_count();
  if (plan_.unsealed_archive_refusal && (margin < 0 || (margin == 0 && copies.can_other_files_decode(checkpoint))))
    return refuse_attempt(plan_.unsealed_archive_refusal);
  if (!options_.archive_directory.empty() && !std::exchange(has_tried_archive_, true)) {
    if (options_.epoch > 1) plan_.archives_to_unseal.insert(options_.archive_directory);
    return fetch_archived_shards(checkpoint, copies.list_lost_files(checkpoint));
  }
  // The ranks of a move are in memory, and a refusal would lose them too.
  if (options_.trusts_stored_files && checkpoint.is_image) {
    context_.is_checkpoint_incomplete = true;
    warnings_.push_back(format_text(
        "warning: until the next image, {} needs the disks of the hosts that the job has left", checkpoint.describe()));
    return write_commit_record(std::nullopt);
  }
  if (copies.fetch_failure) {
    const std::string text =
        format_text("cannot resume: the checkpoint of {} is missing {}, which cannot be copied from --archive-dir",
                    checkpoint.describe(), format_rank_list(copies.list_lost_ranks(checkpoint)));
    return refuse_attempt(add_prefix(copies.fetch_failure, text),
                          assess_redundancy(checkpoint, options_, copies).incomplete_nodes);
  }
  if (plan_.rollback.allows_older && !plan_.older_versions.empty()) {
    warnings_.push_back("warning: going back: " + loss->text);
    plan_.select_version(plan_.older_versions.front());
    return verify_checkpoint();
  }
  const ResumeEvidence& evidence = options_.resume_evidence;
  if (evidence.holder_count > options_.placement.get_node_count() &&
      evidence.summary.last_version == checkpoint.version)
    loss->text += format_text(
        "; {} hosts hold its files, but spares serve none, so resume once with more nodes and fewer --spare-nodes",
        evidence.holder_count);
  loss->text += plan_.format_rollback_hint();
  refuse_attempt(add_prefix(loss, "cannot resume"), assess_redundancy(checkpoint, options_, copies).incomplete_nodes);
}

// After one failure the node's other shards are of no use. An error that is not damage leaves the archive's copy the
// last checkpoint, so that --allow-older-checkpoint does not give it up.
void RecoveryProtocol::fetch_archived_shards(const CommitRecord& checkpoint, std::vector<FileId> shards) {
  std::erase_if(shards, [this](const FileId& shard) {
    return options_.placement.get_node_index(shard.rank % options_.placement.get_rank_count()) != options_.node_index;
  });
  if (shards.empty()) return reduce_copies();
  const std::string path = context_.store.get_version_path(checkpoint.version);
  context_.run_archive_task(
      options_.archive_directory,
      [checkpoint, shards, path, attempt_path = context_.store.get_attempt_path()](ArchiveStore& store) {
        for (const FileId& shard : shards) store.fetch_shard(checkpoint, shard, attempt_path, path);
      },
      [this, shards, path](const Outcome& failure) {
        if (failure && !failure->is_damage &&
            std::ranges::count(plan_.archived_versions, plan_.checkpoint->version) > 0)
          local_copies_.fetch_failure = failure;
        for (const FileId& shard : shards) copy_finder_.record_copy({shard, path, true, failure}, local_copies_);
        reduce_copies();
      });
}

void RecoveryProtocol::rebuild_shards(const CopyMap& copies) {
  const CommitRecord& checkpoint = *plan_.checkpoint;
  RedundancyState state = assess_redundancy(checkpoint, options_, copies);
  // With another rank count the program gets an error from every checkpoint call, so the directory stays as it is.
  if (checkpoint.get_rank_count() != options_.placement.get_rank_count()) {
    context_.checkpoint = checkpoint;
    return handler_({});
  }
  capture_failure([this] { context_.store.remove_stale_rank_files(); });
  context_.tolerated_loss_count = state.tolerated_loss_count;
  // The hosts beyond the nodes of an image become spares, which serve no files. If the code does not tolerate the loss
  // of so many, the files stay together, and the next attempt recalls their holders.
  const std::ptrdiff_t surplus_count = options_.placement.get_node_count() - std::ssize(checkpoint.mapping_rank_counts);
  if (checkpoint.is_image && surplus_count > options_.get_layout().get_loss_count())
    return write_commit_record(std::nullopt);
  unprotected_nodes_ = std::move(state.unprotected_nodes);
  context_.has_misplaced_files = std::ranges::any_of(
      copies.files, [](const auto& entry) { return entry.second.count > (entry.second.is_in_place ? 1 : 0); });
  copies_ = copies;
  std::vector<FileId> shards = checkpoint.list_shard_files(options_.get_first_rank(), options_.get_end_rank());
  std::erase_if(shards, [&](const FileId& shard) { return copies.is_in_place(shard); });
  context_.fetcher.start(checkpoint, copies, adopt_early_shards(shards),
                         std::bind_front(&RecoveryProtocol::write_commit_record, this));
}

// Returns the shards that are still missing.
std::vector<FileId> RecoveryProtocol::adopt_early_shards(const std::vector<FileId>& shards) {
  const CommitRecord& checkpoint = *plan_.checkpoint;
  std::map<std::string, std::string> paths;
  std::vector<FileId> missing_shards;
  for (const FileId& shard : shards) {
    const auto path = find_early_shard(context_.environment, context_.store.get_cache(), checkpoint, shard);
    path ? void(paths.emplace(checkpoint.get_file_name(shard), *path)) : missing_shards.push_back(shard);
  }
  const bool has_failed =
      !paths.empty() && capture_failure([&] { context_.store.adopt_files(checkpoint.version, paths); });
  return has_failed ? shards : missing_shards;
}

// The decision is evidence that the checkpoint counts, so every node has its commit record first.
void RecoveryProtocol::write_commit_record(Outcome rebuild_failure) {
  record_phase("rebuilt");
  merge(rebuild_failure, context_.run_locally([this] { context_.store.write_commit_record(*plan_.checkpoint); }));
  context_.reducer.start_round(std::move(rebuild_failure), [this](const Outcome& failure) {
    if (!failure) return remove_next_seal();
    const bool may_evict = failure->error_class == ErrorClass::kNoSpace && options_.epoch <= 1 && !has_evicted_;
    if (!may_evict) return finish_recovery(failure);
    const auto is_intact_shard = [](const auto& entry) { return entry.first.is_top_shard() && entry.second.count > 0; };
    const std::set<Version> versions = plan_.list_interrupted_save_versions(
        !has_tried_archive_ &&
        std::ranges::count_if(copies_.files, is_intact_shard) == plan_.checkpoint->get_rank_count());
    if (versions.empty()) return finish_recovery(failure);
    has_evicted_ = true;
    context_.server.clear();
    // A suspended job could still commit those files.
    if (context_.environment.adoption_checks.are_other_jobs_excluded()) context_.store.evict_checkpoints(versions);
    context_.reducer.start_round(Outcome(), [this](const Outcome&) { verify_checkpoint(); });
  });
}

void RecoveryProtocol::remove_next_seal() {
  if (plan_.archives_to_unseal.empty()) return retry_next_missing_archive();
  // The named archive comes first, since another path may lead to it too.
  const std::string directory = plan_.archives_to_unseal.contains(options_.archive_directory)
                                    ? options_.archive_directory
                                    : *plan_.archives_to_unseal.begin();
  plan_.archives_to_unseal.erase(directory);
  const auto reduce_outcome = [this, directory](Outcome local_failure) {
    context_.reducer.start_round(std::move(local_failure), [this, directory](const Outcome& failure) {
      if (failure && failure->error_class == ErrorClass::kOther)
        return refuse_attempt(add_prefix(failure, "cannot use --archive-dir " + directory));
      if (!failure || tolerate_archive_failure(directory, *failure, plan_.rollback.is_set(), kStaleSealText))
        remove_next_seal();
    });
  };
  if (options_.node_index != 0) return reduce_outcome(std::nullopt);
  const bool is_scanned = !plan_.unscanned_archives.contains(directory);
  const AttemptRecord attempt = is_scanned
                                    ? plan_.create_decision()
                                    : AttemptRecord{plan_.attempt.series, plan_.attempt.generation, options_.job_id};
  context_.run_archive_task(
      directory,
      [attempt, was_sealed = is_scanned && !plan_.series.seals.empty()](ArchiveStore& store) {
        store.remove_seals(attempt, was_sealed);
      },
      reduce_outcome);
}

// An archive that stalls or fails is not tried again, since it would delay every resume.
void RecoveryProtocol::retry_next_missing_archive() {
  if (plan_.archives_to_retry.empty()) return write_decision();
  const std::string directory = plan_.archives_to_retry.extract(plan_.archives_to_retry.begin()).value();
  const auto reduce_outcome = [this, directory](Outcome local_failure) {
    context_.reducer.start_round(std::move(local_failure), [this, directory](const Outcome& failure) {
      const bool is_missing = failure && failure->is_damage;
      if (!is_missing) plan_.attempt.missing_archives.erase(directory);
      if (failure && !is_missing) tolerate_archive_failure(directory, *failure, true, kStaleSealText);
      retry_next_missing_archive();
    });
  };
  if (options_.node_index != 0) return reduce_outcome(std::nullopt);
  context_.run_archive_task(
      directory, [attempt = plan_.attempt](ArchiveStore& store) { store.remove_stale_seal(attempt); }, reduce_outcome);
}

void RecoveryProtocol::write_decision() {
  Outcome failure = context_.run_locally([this] { context_.store.write_attempt_record(plan_.create_decision()); });
  context_.reducer.start_round(std::move(failure), [this](const Outcome& result) { finish_recovery(result); });
}

// The decision is reported as soon as it binds later attempts, and the ranks start during the deletions.
void RecoveryProtocol::finish_recovery(const Outcome& failure) {
  record_phase("decided");
  // Damage that the ranks meet from now on must be found by the next recovery.
  remove_early_shards(context_.environment.disk, context_.store.get_cache());
  if (failure)
    return handle_rebuild_failure(*add_prefix(failure, "cannot repair --checkpoint-dir " + options_.directory));
  context_.server.clear();
  context_.checkpoint = plan_.checkpoint;
  context_.previous_checkpoint = plan_.previous_checkpoint;
  context_.evictable_versions = plan_.evictable_versions;
  context_.writer.enable_shard_caching();
  if (plan_.checkpoint) context_.store.get_cache().confirmed_version = plan_.checkpoint->version;
  if (plan_.checkpoint && plan_.rollback.is_set()) context_.store.mark_rollback(plan_.checkpoint->version);
  handler_({.unprotected_nodes = unprotected_nodes_, .warnings = warnings_});
  context_.store.remove_obsolete_files(get_horizon(), plan_.list_kept_versions());
  context_.store.remove_series(plan_.obsolete_series);
}

// A node that has no space for its shards leaves the job with its files, so the others first rebuild what needs those.
void RecoveryProtocol::handle_rebuild_failure(const Failure& failure) {
  if (!plan_.checkpoint || options_.epoch <= 1) return refuse_attempt(failure);
  NodeSet local;
  const auto error = failure.disk_errors.find(options_.get_node_number());
  if (error != failure.disk_errors.end() && error->second.is_full) local.indices.insert(options_.node_index);
  context_.reducer.start_round(std::move(local), [this, failure](const NodeSet& full_nodes) {
    const auto handle_fetch = [this, failure](const Outcome&) {
      context_.reducer.start_round(Outcome(), [this, failure](const Outcome&) { refuse_attempt(failure); });
    };
    context_.fetcher.start(*plan_.checkpoint, copies_, select_shards_to_evacuate(full_nodes.indices), handle_fetch);
  });
}

std::vector<FileId> RecoveryProtocol::select_shards_to_evacuate(const std::set<int>& full_nodes) const {
  if (full_nodes.contains(options_.node_index)) return {};
  CopyMap remaining_copies = copies_;
  std::erase_if(remaining_copies.files,
                [&](const auto& entry) { return full_nodes.contains(entry.second.source.value_or(-1)); });
  const std::ptrdiff_t node_count = options_.placement.get_node_count() - std::ssize(full_nodes);
  const std::ptrdiff_t position =
      options_.node_index - std::distance(full_nodes.begin(), full_nodes.lower_bound(options_.node_index));
  std::vector<FileId> shards = remaining_copies.list_lost_files(*plan_.checkpoint);
  std::erase_if(shards, [&](const FileId& shard) {
    return !full_nodes.contains(options_.placement.get_node_index(shard.rank)) || shard.rank % node_count != position;
  });
  return shards;
}

void RecoveryProtocol::refuse_attempt(const Outcome& failure, std::optional<std::map<int, int>> incomplete_nodes) {
  context_.fetcher.discard_prefetched_shards();
  context_.server.clear();
  handler_({Refusal{*failure, std::move(incomplete_nodes)}});
}

}  // namespace libra::storage
