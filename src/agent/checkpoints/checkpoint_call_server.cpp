#include "agent/checkpoints/checkpoint_call_server.h"

#include "storage/layered_shard.h"
#include "storage/posix_disk.h"

namespace libra {

void CheckpointCallServer::handle_message(int local_index, ControlMessage message) {
  storage::RankRequest request;
  // Only memory corruption in the rank can cause a malformed request, and the agent must outlive that.
  if (storage::capture_failure([&] { request = decode<storage::RankRequest>(message.body); })) return;
  if (const auto* query = std::get_if<storage::CheckpointQuery>(&request.body))
    return answer_query(local_index, request.id, *query);
  if (std::holds_alternative<storage::StagingQuery>(request.body)) {
    return send_reply(local_index, {request.id, storage::StagingQuery()},
                      dependencies_.staging_files.open_file(local_index));
  }
  if (const auto* activity = std::get_if<storage::DiskActivity>(&request.body))
    return dependencies_.prober.handle_disk_activity(local_index, activity->is_active);
  if (std::holds_alternative<storage::DiskCheck>(request.body)) return check_disk_for_rank(local_index, request.id);
  auto& submission = std::get<storage::SaveSubmission>(request.body);
  auto file = storage::adopt_file(std::move(message.attachment), format_text("the state of local rank {}", local_index),
                                  storage::ReadMode::kCached);
  const storage::FilePart shard =
      storage::insert_snapshots({std::move(file), 0, submission.shard_size}, submission.snapshots);
  add_submission(
      local_index,
      {request.id, {std::move(submission.vote), shard.file, shard.byte_count, std::move(submission.output_paths)}});
}

// A program whose first call follows an image finds no checkpoint.
bool CheckpointCallServer::has_saved_regions() const {
  return node_.get_checkpoint() && !node_.get_checkpoint()->is_image;
}

int CheckpointCallServer::get_rank(int local_index) const {
  return node_.get_options().placement.get_first_rank(node_.get_options().node_index) + local_index;
}

void CheckpointCallServer::answer_query(int local_index, std::uint64_t request_id,
                                        const storage::CheckpointQuery& query) {
  const int rank = get_rank(local_index);
  if (query.is_restore) node_.try_apply_pending_discards();
  storage::QueryResult result{storage::join_path(node_.get_store().get_attempt_path(),
                                                 format_text("{}{}", storage::kRankDirectoryPrefix, rank))};
  result.carry_policy = dependencies_.output_recovery.get_carry_policy();
  if (!query.is_restore) result.output_history = dependencies_.output_recovery.get_history(rank);
  FileDescriptor shard;
  if (has_saved_regions())
    result.failure = storage::capture_failure([&] { shard = locate_shard(rank, query.layer, result); });
  send_reply(local_index, {request_id, std::move(result)}, std::move(shard));
}

FileDescriptor CheckpointCallServer::locate_shard(int rank, int layer, storage::QueryResult& result) {
  const storage::CommitRecord& checkpoint = *node_.get_checkpoint();
  if (!node_.is_rank_count_compatible()) {
    throw_error(ErrorClass::kArgument, "the checkpoint of step {} has {} ranks, but this job has {}", checkpoint.step,
                checkpoint.get_rank_count(), node_.get_options().placement.get_rank_count());
  }
  result.mapping_rank_counts = checkpoint.mapping_rank_counts;
  result.shard = {checkpoint.step, node_.get_store().get_shard_path(checkpoint.version, rank), checkpoint.shards[rank],
                  checkpoint.block_size, checkpoint.list_layers(rank, rank + 1)};
  return storage::open_regular_file(storage::get_layer_path(result.shard->path, layer));
}

// The recovery of the next attempt rebuilds a lost shard, and decides whether errors are a failure of this node.
void CheckpointCallServer::check_disk_for_rank(int local_index, std::uint64_t request_id) {
  storage::Outcome failure;
  if (dependencies_.can_restart) {
    failure = dependencies_.prober.probe_disk();
    if (!failure) failure = storage::capture_failure([&] { verify_shard(get_rank(local_index)); });
  }
  if (failure && failure->error_class == ErrorClass::kIo)
    return dependencies_.handlers.on_rank_disk_error(get_rank(local_index), failure->text);
  send_reply(local_index, {request_id, storage::DiskCheck()});
}

void CheckpointCallServer::verify_shard(int rank) {
  storage::QueryResult result;
  if (has_saved_regions()) locate_shard(rank, storage::kTopLayer, result);
  if (!result.shard) return;
  storage::BlockReader reader(storage::open_shard(dependencies_.disk, result.shard->path), result.shard->digest,
                              result.shard->block_size);
  while (!reader.is_at_end()) reader.read_block();
}

void CheckpointCallServer::add_submission(int local_index, Submission submission) {
  submissions_.emplace(local_index, std::move(submission));
  const storage::NodeOptions& options = node_.get_options();
  if (static_cast<int>(submissions_.size()) < options.placement.get_local_rank_count(options.node_index)) return;
  std::vector<storage::RankShard> shards;
  shards.reserve(submissions_.size());
  for (auto& [index, entry] : submissions_) shards.push_back(std::move(entry.shard));
  dependencies_.start_save(std::move(shards), std::bind_front(&CheckpointCallServer::send_verdict, this));
}

void CheckpointCallServer::send_verdict(const storage::SaveVerdict& verdict) {
  if (!verdict.failure) print_save_warnings();
  for (const auto& [local_index, submission] : submissions_) send_reply(local_index, {submission.request_id, verdict});
  submissions_.clear();
}

void CheckpointCallServer::print_save_warnings() {
  const storage::SaveVote& vote = node_.get_save_vote();
  if (!vote.warning.empty() && !std::exchange(has_printed_rank_warning_, true))
    dependencies_.handlers.on_message("warning: " + vote.warning);
  if (vote.has_state || std::exchange(has_warned_of_empty_save_, true)) return;
  dependencies_.handlers.on_message(
      format_text("warning: the save of step {} holds no region and no file, so a restart restores only its step "
                  "number; call MPIX_Checkpoint_register first",
                  node_.get_checkpoint()->step));
}

void CheckpointCallServer::send_reply(int local_index, const storage::RankReply& reply,
                                      FileDescriptor attachment) const {
  dependencies_.handlers.on_reply(local_index, {ControlService::kCheckpoint, encode(reply), std::move(attachment)});
}

}  // namespace libra
