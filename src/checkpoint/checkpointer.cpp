#include "checkpoint/checkpointer.h"

#include "checkpoint/disk_operation.h"
#include "checkpoint/failure_agreement.h"
#include "checkpoint/output_files.h"
#include "checkpoint/rank_state.h"
#include "checkpoint/save_request.h"
#include "collective/call_digest.h"
#include "collective/collectives.h"
#include "communicator/context.h"
#include "communicator/mapping_placement.h"
#include "file_journal/rank_journal.h"
#include "image/renewal.h"
#include "storage/layered_shard.h"
#include "storage/posix_disk.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

// The agent's answer to a CheckpointQuery.
struct LatestCheckpoint {
  storage::QueryResult result;
  std::map<int, FileDescriptor> descriptors;  // by layer

  // Can be called once. Returns nothing if there is no checkpoint.
  std::optional<storage::ShardReader> open_shard() {
    if (result.failure) throw result.failure->convert_to_error();
    if (!result.shard) return std::nullopt;
    const auto open_layer = [this, path = result.shard->path](int layer) {
      return storage::adopt_file(std::move(descriptors[layer]), storage::get_layer_path(path, layer));
    };
    return std::make_optional<storage::ShardReader>(storage::open_shard(open_layer(storage::kTopLayer), open_layer),
                                                    result.shard->digest, result.shard->block_size);
  }
};

const NodeConfiguration& get_node_configuration(Engine& engine) {
  return engine.get_agent_connection().get_segment().get_configuration();
}

bool has_checkpoint_directory(Engine& engine) {
  const NodeConfiguration& node = get_node_configuration(engine);
  return node.has_checkpoint_directory && !node.ignores_checkpoint_calls;
}

// No save is confirmed between the queries, since it would need this rank.
LatestCheckpoint query_latest_checkpoint(Engine& engine, bool is_restore) {
  LatestCheckpoint checkpoint;
  if (!has_checkpoint_directory(engine)) return checkpoint;
  for (int layer = storage::kTopLayer; layer <= storage::kMaxBaseLayerCount && !checkpoint.result.failure; ++layer) {
    const std::optional<storage::ShardLocation>& shard = checkpoint.result.shard;
    if (layer != storage::kTopLayer && (!shard || !shard->layers.contains(layer))) continue;
    const Ref<AgentCall> call = AgentCall::start(engine, storage::CheckpointQuery{is_restore, layer});
    engine.wait(*call);
    checkpoint.result = call->get_reply<storage::QueryResult>();
    checkpoint.descriptors[layer] = call->take_attachment();
  }
  return checkpoint;
}

FileDescriptor query_staging_file(Engine& engine) {
  if (!has_checkpoint_directory(engine)) return {};
  const Ref<AgentCall> call = AgentCall::start(engine, storage::StagingQuery());
  engine.wait(*call);
  return call->take_attachment();
}

// MPI_Init precedes the program's error handlers, so a failure of the job is left to the first call that communicates.
template <typename Query>
auto run_initial_query(Engine& engine, const Query& query) -> decltype(query(engine)) {
  try {
    return query(engine);
  } catch (const Error&) {
    if (!engine.has_raised_failure()) throw;
    return {};
  }
}

LatestCheckpoint query_initial_checkpoint(Engine& engine) {
  return run_initial_query(engine, [](Engine& self) { return query_latest_checkpoint(self, false); });
}

// The checkpoint calls have a communicator of their own, so they never match a collective of the program.
Ref<Communicator> create_private_communicator(Communicator& world) {
  auto communicator =
      make_ref<Communicator>(world.get_engine(), world.get_context() + kCheckpointContextOffset, &world.get_group());
  communicator->set_name("MPI_COMM_WORLD (checkpoint)");
  return communicator;
}

void check_save_boundary(const Engine& engine, const SaveBoundary& boundary, const OpenRequestCounts& open_requests) {
  if (open_requests.file_error) throw Error(*open_requests.file_error);
  if (boundary.later_messages.count > open_requests.later_receive_count) {
    const Envelope& message = boundary.later_messages.last_envelope;
    throw_error(
        ErrorClass::kOther,
        "a message crosses the save: it was received before the save, but rank {} sent it afterwards (tag {} on {})",
        message.peer, message.tag, describe_context(engine, message.context));
  }
  if (open_requests.finished_receive_count > 0) {
    throw_error(ErrorClass::kOther,
                "a message crosses the save: {} sent before it matched receive requests that are still active",
                open_requests.finished_receive_count);
  }
  if (const int active_count = std::max(count_active_collectives(), open_requests.collective_count); active_count > 0) {
    throw_error(ErrorClass::kOther, "a nonblocking collective is active ({} incomplete)", active_count);
  }
}

// Postpones a move for as long as it exists, since the next attempt would know nothing of a call in progress.
class OpenCall {
 public:
  OpenCall(Engine& engine, const RankDirectory& directory)
      : status_(get_own_rank_status(engine)), directory_(directory) {
    ++status_.open_checkpoint_call_count;
  }
  OpenCall(const OpenCall&) = delete;
  OpenCall& operator=(const OpenCall&) = delete;
  ~OpenCall() {
    status_.has_checkpoint_files = directory_.is_created();
    --status_.open_checkpoint_call_count;
  }

 private:
  RankStatus& status_;
  const RankDirectory& directory_;
};

}  // namespace

class Checkpointer::Implementation {
 public:
  Implementation(Engine& engine, Communicator& world, LatestCheckpoint initial_checkpoint)
      : engine_(engine),
        communicator_(create_private_communicator(world)),
        initial_checkpoint_(std::move(initial_checkpoint)),
        state_(engine.get_rank(), initial_checkpoint_->result.file_directory,
               run_initial_query(engine, query_staging_file)),
        output_files_(initial_checkpoint_->result.carry_policy, initial_checkpoint_->result.output_history) {
    const std::vector<int>& rank_counts = initial_checkpoint_->result.mapping_rank_counts;
    if (!rank_counts.empty()) set_mapping_placement(Placement(rank_counts));
  }

  RankState& get_state() { return state_; }
  bool has_been_called() const { return communicator_->get_collective_count() > 0 || state_.is_in_use(); }

  void flush_output() {
    RankDirectory& directory = state_.get_directory();
    if (directory.get_path().empty()) return;
    directory.flush_interpreter_files();
    output_files_.flush_buffers(directory.get_path());
  }

  std::string get_directory() {
    const OpenCall open_call(engine_, state_.get_directory());
    check_has_directory();
    follow_move();
    restore_initial_files();
    RankDirectory& directory = state_.get_directory();
    if (!directory.is_published()) run_disk_operation(engine_, [&] { directory.publish_path(); });
    return directory.get_path();
  }

  // The unreported error of the last save fails this one too, so that it has the same outcome on every rank.
  Ref<Request> start_save(std::int64_t step, const OpenRequestCounts& open_requests) {
    if (get_node_configuration(engine_).ignores_checkpoint_calls)
      return start_collective(create_barrier(*communicator_));
    const OpenCall open_call(engine_, state_.get_directory());
    check_has_directory();
    wait_for_pending_save();
    follow_move();
    if (last_save_) last_save_->throw_if_abandoned();
    if (last_save_ && !last_save_->get_completion().error) output_files_.handle_confirmation();
    // Raising a repeated failure again would fail every later save.
    const storage::Outcome earlier_failure = storage::capture_failure([&] {
      if (last_save_ && !last_save_->is_repeated_failure()) throw_unreported_error();
    });
    storage::SaveSubmission submission = prepare_submission(step, open_requests, earlier_failure);
    file_journal::pass_checkpoint_boundary();
    const int attachment = submission.vote.failure ? -1 : state_.get_staging_descriptor();
    Ref<AgentCall> call = AgentCall::start(engine_, std::move(submission), attachment);
    last_save_ =
        make_ref<SaveRequest>(engine_, step, std::move(call), start_collective(create_barrier(*communicator_)));
    engine_.start_task(last_save_);
    if (!earlier_failure) return last_save_;
    last_save_->mark_error_reported();
    throw earlier_failure->convert_to_error();
  }

  // No buffer changes on any rank unless the regions match on all.
  std::optional<std::int64_t> restore() {
    file_journal::declare_checkpoint_calls();
    const OpenCall open_call(engine_, state_.get_directory());
    wait_for_pending_save();
    follow_move();
    output_files_.handle_restore_call();
    LatestCheckpoint checkpoint = query_latest_checkpoint(engine_, true);
    std::optional<storage::ShardReader> shard;
    run_restore_phase([&] {
      if (has_checkpoint_directory(engine_)) run_disk_operation(engine_, [&] { shard = checkpoint.open_shard(); });
      if (shard) state_.check_regions(*shard);
    });
    if (!shard) return std::nullopt;
    run_restore_phase([&] { run_disk_operation(engine_, [&] { state_.restore_regions_and_files(*shard); }); });
    initial_checkpoint_.reset();
    output_files_.handle_rollback();
    return checkpoint.result.shard->step;
  }

  void wait_for_pending_save() {
    engine_.throw_if_failed();
    if (last_save_ && !last_save_->is_complete()) engine_.wait(*last_save_);
  }

  void throw_unreported_error() {
    if (last_save_) last_save_->throw_unreported_error();
  }

 private:
  void check_has_directory() {
    file_journal::declare_checkpoint_calls();
    if (state_.get_directory().get_path().empty()) {
      engine_.throw_if_failed();
      if (get_node_configuration(engine_).ignores_checkpoint_calls)
        throw_error(ErrorClass::kOther, "a rank has no checkpoint directory under --checkpoint-mode image");
      throw_error(ErrorClass::kOther, "the job has no checkpoint directory: start it with mpiexec --checkpoint-dir D");
    }
  }

  // The directory's path names the attempt and the node. A directory that exists keeps its path.
  void follow_move() {
    if (!std::exchange(has_moved_, false) || state_.get_directory().is_created()) return;
    state_.get_directory().set_path(query_latest_checkpoint(engine_, false).result.file_directory);
  }

  // A program may read its files without a restore, and a save must not drop files that the program has not asked for.
  // After a failure every later call fails in the same way, until a restore succeeds.
  void restore_initial_files() {
    if (!initial_checkpoint_) return;
    storage::Outcome& failure = initial_checkpoint_->result.failure;
    failure = storage::capture_failure([&] {
      run_disk_operation(engine_, [&] {
        std::optional<storage::ShardReader> shard = initial_checkpoint_->open_shard();
        if (shard) state_.restore_files(*shard);
      });
    });
    if (failure) throw failure->convert_to_error();
    initial_checkpoint_.reset();
  }

  // A local error becomes part of the vote, so that the save fails on every rank.
  storage::SaveSubmission prepare_submission(std::int64_t step, OpenRequestCounts open_requests,
                                             const storage::Outcome& earlier_failure) {
    const SaveBoundary boundary = engine_.pass_save_boundary();
    storage::SaveSubmission submission;
    submission.vote.step_ranks[step] = engine_.get_rank();
    submission.vote.is_repeated_failure = earlier_failure.has_value();
    submission.vote.message_balance = boundary.message_balance + open_requests.finished_later_receive_count;
    submission.vote.call_digest.assign(get_call_digest().begin(), get_call_digest().end());
    const storage::Outcome outcome = storage::capture_failure([&] {
      if (earlier_failure) throw earlier_failure->convert_to_error();
      // The buffer of a later message may lie in such a file.
      if (open_requests.later_receive_count > 0 && state_.has_writable_file_mapping())
        open_requests.later_receive_count = 0;
      check_save_boundary(engine_, boundary, open_requests);
      restore_initial_files();
      CapturedShard shard;
      run_disk_operation(engine_, [&] {
        SavedOutput output = output_files_.prepare_save();
        shard = state_.capture_shard(step, output.section);
        submission.output_paths = std::move(output.unsynced_paths);
        submission.vote.warning = output.warning;
      });
      submission.shard_size = shard.byte_count;
      submission.snapshots = std::move(shard.snapshots);
      submission.vote.has_state = shard.has_state;
    });
    submission.vote.failure = storage::add_prefix(outcome, format_text("rank {}", engine_.get_rank()));
    return submission;
  }

  template <typename Operation>
  void run_restore_phase(const Operation& operation) {
    const std::string prefix = format_text("the restore failed: rank {}", engine_.get_rank());
    throw_if_any_failed(*communicator_, storage::add_prefix(storage::capture_failure(operation), prefix));
  }

  Engine& engine_;
  Ref<Communicator> communicator_;
  // The checkpoint that this attempt started from, until its files are in the rank's directory.
  std::optional<LatestCheckpoint> initial_checkpoint_;
  RankState state_;
  OutputFiles output_files_;
  Ref<SaveRequest> last_save_;
  bool has_moved_ = false;
  Renewal restore_renewal_{"the checkpoint directory", [this] { return has_moved_ = true; }};
  Renewal adoption_renewal_{"the checkpoint directory", [this] { return has_moved_ = true; },
                            RenewalTrigger::kAdoption};
};

Checkpointer::Checkpointer(Engine& engine, Communicator& world) : engine_(engine), world_(world) {
  LatestCheckpoint checkpoint = query_initial_checkpoint(engine);
  if (!get_node_configuration(engine).takes_images || checkpoint.result.shard || checkpoint.result.failure)
    implementation_ = std::make_unique<Implementation>(engine, world, std::move(checkpoint));
}

Checkpointer::~Checkpointer() = default;

void Checkpointer::begin_call() {
  if (has_checkpoint_directory(engine_)) get_own_rank_status(engine_).uses_checkpoint_calls = true;
  if (!implementation_)
    implementation_ = std::make_unique<Implementation>(engine_, world_, query_initial_checkpoint(engine_));
}

void Checkpointer::register_region(const std::string& name, void* buffer, std::int64_t byte_count) {
  if (name.empty() || name.size() > storage::kMaxRegionNameLength) {
    throw_error(ErrorClass::kArgument, "name has {} bytes, but must have 1 to {}", name.size(),
                storage::kMaxRegionNameLength);
  }
  if (byte_count < 0) throw_error(ErrorClass::kCount, "byte_count={} is negative", byte_count);
  if (buffer == nullptr && byte_count > 0)
    throw_error(ErrorClass::kBuffer, "buffer is NULL, but byte_count={}", byte_count);
  file_journal::declare_checkpoint_calls();
  begin_call();
  implementation_->get_state().register_region(name,
                                               {static_cast<std::byte*>(buffer), static_cast<std::size_t>(byte_count)});
}

bool Checkpointer::has_been_called() const { return implementation_ && implementation_->has_been_called(); }

bool Checkpointer::overlaps_region(ByteView buffer) const {
  return implementation_->get_state().overlaps_region(buffer);
}

std::string Checkpointer::get_directory() {
  begin_call();
  return implementation_->get_directory();
}

void Checkpointer::save(std::int64_t step, const OpenRequestCounts& open_requests) {
  const Ref<Request> request = start_save(step, open_requests);
  wait_for_pending_save();
  if (!request->is_complete()) engine_.wait(*request);
  request->mark_error_reported();
  if (request->get_completion().error) throw Error(*request->get_completion().error);
}

void Checkpointer::flush_output() { implementation_->flush_output(); }
void Checkpointer::flush_interpreter_files() { implementation_->get_state().get_directory().flush_interpreter_files(); }

Ref<Request> Checkpointer::start_save(std::int64_t step, const OpenRequestCounts& open_requests) {
  return implementation_->start_save(step, open_requests);
}
std::optional<std::int64_t> Checkpointer::restore() { return implementation_->restore(); }
void Checkpointer::wait_for_pending_save() { implementation_->wait_for_pending_save(); }

void Checkpointer::finish_saves() {
  if (!implementation_) return engine_.throw_if_failed();
  wait_for_pending_save();
  implementation_->throw_unreported_error();
}

}  // namespace libra
