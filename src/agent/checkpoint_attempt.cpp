#include "agent/checkpoint_attempt.h"

#include <algorithm>

#include "storage/space_reserve.h"

namespace libra {
namespace {

std::uint64_t compute_median_size(std::vector<storage::ShardDigest> shards) {
  const auto median = shards.begin() + (std::ssize(shards) - 1) / 2;
  std::ranges::nth_element(shards, median, {}, &storage::ShardDigest::byte_count);
  return median->byte_count;
}

}  // namespace

CheckpointAttempt::CheckpointAttempt(EventLoop& loop, LinkSetConfig links, storage::NodeOptions options,
                                     storage::JobMemory& memory, StagingFiles& staging_files,
                                     storage::Outcome local_failure, Handlers handlers)
    : loop_(loop),
      staging_files_(staging_files),
      handlers_(std::move(handlers)),
      node_({disk_, *this, *this, std::move(options)}, memory),
      links_(std::in_place, loop, std::move(links),
             [this](int source, ByteView message) { node_.handle_peer_message(source, message); }) {
  storage::release_space_reserve(disk_, node_.get_options());
  node_.start_recovery(std::move(local_failure), [this](const storage::Outcome& failure) {
    storage::create_space_reserve(disk_, node_.get_options());
    handlers_.on_prepared({failure ? failure->text : "", summarize_checkpoint(), node_.get_store().is_shared()});
  });
}

void CheckpointAttempt::handle_rank_message(int local_index, ControlMessage message) {
  if (!links_) return;
  storage::RankRequest request;
  // Only memory corruption in the rank can cause a malformed request, and the agent must outlive that.
  if (storage::capture_failure([&] { request = decode<storage::RankRequest>(message.body); })) return;
  if (const auto* query = std::get_if<storage::CheckpointQuery>(&request.body))
    return answer_query(local_index, request.id, *query);
  if (std::holds_alternative<storage::StagingQuery>(request.body))
    return send_reply(local_index, {request.id, storage::StagingQuery()}, staging_files_.open_file(local_index));
  auto& submission = std::get<storage::SaveSubmission>(request.body);
  auto file = storage::adopt_file(std::move(message.attachment), format_text("the state of local rank {}", local_index),
                                  storage::ReadMode::kCached);
  add_submission(local_index, {request.id, {std::move(submission.vote), std::move(file), submission.shard_size}});
}

void CheckpointAttempt::stop() {
  lifetime_.reset();
  links_.reset();
  submissions_.clear();
}

void CheckpointAttempt::apply_pending_discards() {
  storage::NodeStore& store = node_.get_store();
  if (store.get_memory().attempt) storage::capture_failure([&] { store.apply_pending_discards(); });
}

void CheckpointAttempt::send_message(int node_index, ByteView header, ByteView payload) {
  if (linked_nodes_.insert(node_index).second) handlers_.on_linked(node_index);
  links_->send(node_index, header, payload);
  links_->flush();
}

void CheckpointAttempt::post_task(std::function<void()> task) {
  loop_.post([lifetime = std::weak_ptr(lifetime_), task = std::move(task)] {
    if (!lifetime.expired()) task();
  });
}

void CheckpointAttempt::answer_query(int local_index, std::uint64_t request_id, const storage::CheckpointQuery& query) {
  const storage::NodeOptions& options = node_.get_options();
  const int rank = options.placement.get_first_rank(options.node_index) + local_index;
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

// A rank submits twice only after it has abandoned a save that other ranks met with a restore.
void CheckpointAttempt::add_submission(int local_index, Submission submission) {
  if (submissions_.contains(local_index)) {
    const storage::Failure failure{ErrorClass::kNotSame, "not every rank has called the previous save"};
    return send_reply(local_index, {submission.request_id, storage::SaveVerdict{failure}});
  }
  submissions_.emplace(local_index, std::move(submission));
  const storage::NodeOptions& options = node_.get_options();
  if (static_cast<int>(submissions_.size()) < options.placement.get_local_rank_count(options.node_index)) return;
  std::vector<storage::RankShard> shards;
  shards.reserve(submissions_.size());
  for (auto& [index, entry] : submissions_) shards.push_back(std::move(entry.shard));
  node_.start_save(std::move(shards), [this](const storage::SaveVerdict& verdict) { send_verdict(verdict); });
}

void CheckpointAttempt::send_verdict(const storage::SaveVerdict& verdict) {
  if (!verdict.failure) handlers_.on_confirmed(*summarize_checkpoint());
  for (const auto& [local_index, submission] : submissions_) send_reply(local_index, {submission.request_id, verdict});
  submissions_.clear();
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
