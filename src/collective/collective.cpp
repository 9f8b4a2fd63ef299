#include "collective/collective.h"

#include <algorithm>
#include <array>

#include "base/pause.h"
#include "collective/call.h"
#include "collective/call_digest.h"
#include "collective/node_exchange_setup.h"
#include "collective/stream_transfers.h"
#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra {
namespace {

// Persistent collectives keep their tags, so they have a range of their own that the other calls never wrap into.
constexpr std::uint64_t kTagsPerRange = std::uint64_t{1} << 29;
constexpr int kFirstPersistentTag = kTagsPerRange;
constexpr int kUnsequencedTag = 2 * kTagsPerRange;
static_assert(kUnsequencedTag < kStreamTag);
// A blocking call polls the stream this often before it becomes a task of the engine.
constexpr int kMaxPollCount = 300;

Routine continue_in_stream(Call& call, StreamCall stream_call) {
  while (!stream_call.advance()) co_await call.wait_until(stream_call);
  if (!call.get_collective().has_long_blocks()) co_return;
  call.set_max_skipped_block_size(compute_max_short_block_size(call.get_size()));
  co_await call.get_collective().create_routine(call);
}

// Returns whether the call has finished. Other requests progress once, while the records are on their way.
bool poll_stream(Engine& engine, StreamCall& call) {
  const bool has_finished = call.advance();
  engine.poll();
  if (has_finished || call.is_queued() || call.get_stream().is_oversubscribed() || engine.is_multithreaded())
    return has_finished;
  for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    if (!call.is_met()) {
      pause_processor();
    } else if (call.advance()) {
      return true;
    }
  }
  return false;
}

}  // namespace

// Numbers one execution of a collective, and selects its algorithm.
class SequencedStart {
 public:
  SequencedStart(Ref<Collective> collective, bool is_blocking)
      : collective_(std::move(collective)), communicator_(collective_->get_communicator()), is_blocking_(is_blocking) {
    communicator_.get_engine().throw_if_failed();
    if (!is_persistent()) collective_->take_sequence();
    sequence_ = collective_->sequence_.value_or(0);
    if (is_persistent()) collective_->execution_index_ = communicator_.get_execution_counts().at(sequence_)++;
    collective_->signature_.is_nonblocking = !is_blocking;
    id_ = record_call(communicator_, sequence_, collective_->get_signature(), collective_->execution_index_);
  }

  Ref<Call> start_task() const {
    Ref<Call> call = create_call();
    call->set_routine(should_set_up_stream() ? run_after_setup(*call, *this) : create_routine(*call));
    communicator_.get_engine().start_task(call);
    return call;
  }

  void run() const {
    Engine& engine = communicator_.get_engine();
    NodeStream* stream = find_stream();
    if (stream == nullptr) return finish_request(engine, *start_task());
    StreamCall stream_call(*stream, *collective_, sequence_, id_);
    if (collective_->is_empty() && stream_call.advance()) return;
    if (poll_stream(engine, stream_call) && !collective_->has_long_blocks()) return;
    const Ref<Call> call = create_call();
    call->set_routine(continue_in_stream(*call, stream_call));
    engine.start_task(call);
    finish_request(engine, *call);
  }

 private:
  static Routine run_after_setup(Call& call, SequencedStart start) {
    co_await set_up_node_exchange(call);
    co_await start.create_routine(call);
  }

  bool is_persistent() const { return collective_->is_persistent_; }

  bool should_set_up_stream() const {
    return is_blocking_ && collective_->method_ >= Method::kStream &&
           needs_node_stream_setup(communicator_, collective_->get_signature());
  }

  NodeStream* find_stream() const {
    const Method method = collective_->method_;
    NodeStream* stream = find_node_stream(communicator_);
    if (stream == nullptr || method < Method::kStream || is_persistent() || sequence_ >= NodeStream::kSequenceLimit)
      return nullptr;
    if (method == Method::kStreamOrExchange && is_blocking_ && stream->is_oversubscribed()) return nullptr;
    if (method == Method::kStreamWithSpareCores && stream->is_oversubscribed()) return nullptr;
    return method != Method::kStreamThenMessages || is_blocking_ ? stream : nullptr;
  }

  Ref<Call> create_call() const {
    const int tag = static_cast<int>(sequence_ % kTagsPerRange) + (is_persistent() ? kFirstPersistentTag : 0);
    return make_ref<Call>(collective_, tag, id_, is_blocking_);
  }

  Routine create_routine(Call& call) const {
    NodeStream* stream = find_stream();
    if (stream == nullptr) return collective_->create_routine(call);
    return continue_in_stream(call, StreamCall(*stream, *collective_, sequence_, id_));
  }

  Ref<Collective> collective_;
  Communicator& communicator_;
  bool is_blocking_;
  std::uint64_t sequence_;
  std::uint64_t id_;
};

Collective::~Collective() {
  if (is_persistent_) communicator_->get_execution_counts().erase(*sequence_);
}

void Collective::make_persistent() {
  take_sequence();
  is_persistent_ = true;
  communicator_->get_execution_counts()[*sequence_] = 0;
}

// On an intercommunicator all receivers get the data through their rank 0, so they cannot follow different roots.
void Collective::take_sequence() {
  sequence_ = communicator_->take_collective_sequence();
  const bool is_claiming = needs_root_claim_ && signature_.root == communicator_->get_rank() && !is_empty() &&
                           communicator_->get_size() > 1 && !communicator_->is_intercommunicator();
  is_second_root_ = is_claiming && !try_claim_root(*sequence_);
}

// A root writes a hash of the call into two words of its node's table, where a second root of that node finds it. Later
// claims overwrite the words. The call digest reports any other second root, so no claim waits.
//
// The calls of a communicator take consecutive words in each half of the table. Rank 0 tells apart the disjoint
// communicators that share a context.
bool Collective::try_claim_root(std::uint64_t sequence) const {
  constexpr std::uint32_t kHalfSize = kRootClaimWordCount / 2;
  const int first_world_rank = communicator_->get_group().get_world_rank(0);
  const std::uint64_t communicator_hash = hash_words(communicator_->get_context(), first_world_rank);
  const std::uint64_t call_hash = hash_words(communicator_hash, sequence);
  const NodeSegment& segment = communicator_->get_engine().get_agent_connection().get_segment();
  return std::ranges::all_of(std::array{0U, 1U}, [&](std::uint32_t half) {
    const auto index = static_cast<std::uint32_t>(((communicator_hash >> 32 * half) + sequence) % kHalfSize);
    return segment.get_root_claim_word(index + half * kHalfSize).exchange(call_hash, std::memory_order_relaxed) !=
           call_hash;
  });
}

std::optional<RequiredMembers> Collective::find_required_members() const {
  using enum CollectiveKind;
  const CollectiveKind kind = signature_.kind;
  const bool is_intercommunicator = communicator_->is_intercommunicator();
  if (is_intercommunicator && !sequence_) return std::nullopt;
  if (kind == kBarrier) return RequiredMembers{sequence_};
  if (signature_.byte_count == 0) return std::nullopt;
  if (signature_.byte_count < 0 || kind == kScan || kind == kExscan || kind == kReduceScatter) {
    if (!sequence_) return std::nullopt;
    return RequiredMembers{.sequence = sequence_, .list_world_ranks = [this] { return list_needed_world_ranks(); }};
  }
  // The signature of an intercommunicator has the root's world rank.
  const int root = signature_.root;
  const bool is_root =
      root == (is_intercommunicator ? communicator_->get_engine().get_rank() : communicator_->get_rank());
  if ((kind == kBroadcast || kind == kScatter) && !is_root) {
    return RequiredMembers{sequence_, is_intercommunicator ? root : communicator_->get_peer_world_rank(root)};
  }
  const bool needs_all = kind == kAllreduce || kind == kExactSum || kind == kAgreementCheck || kind == kAllgather ||
                         kind == kAlltoall || kind == kReduceScatterBlock ||
                         ((kind == kReduce || kind == kGather) && is_root);
  return needs_all ? std::optional(RequiredMembers{sequence_}) : std::nullopt;
}

std::vector<int> Collective::list_needed_world_ranks() const {
  std::vector<int> world_ranks;
  for (int peer_rank = 0; peer_rank < communicator_->get_peer_count(); ++peer_rank) {
    if (needs_peer(peer_rank)) world_ranks.push_back(communicator_->get_peer_world_rank(peer_rank));
  }
  return world_ranks;
}

Error Collective::create_different_call_error(int world_rank) const {
  return create_mismatch_error(format_text(
      "differs from the call of rank {}, or of a rank that it depends on, in kind, root, byte count, op or datatype",
      world_rank));
}

Error Collective::create_second_root_error() const {
  return create_mismatch_error(
      "differs in root from the call of another rank, which has already started it as the root");
}

Error Collective::create_byte_count_error(int source_rank, std::int64_t sent_byte_count,
                                          std::int64_t expected_byte_count) const {
  return create_mismatch_error(format_text("expects {} bytes from rank {}, which sends {} bytes", expected_byte_count,
                                           communicator_->get_group().get_world_rank(source_rank), sent_byte_count));
}

Error Collective::create_mismatch_error(const std::string& detail) const {
  const Engine& engine = communicator_->get_engine();
  return {ErrorClass::kNotSame,
          format_text("collective mismatch: {} of rank {} on {} {}", signature_.describe(), engine.get_rank(),
                      describe_context(engine, communicator_->get_context()), detail)};
}

void finish_request(Engine& engine, Request& request) {
  if (!request.is_complete()) engine.wait(request);
  if (request.get_completion().error) throw Error(*request.get_completion().error);
}

Ref<Request> start_collective(Ref<Collective> collective) {
  return SequencedStart(std::move(collective), /*is_blocking=*/false).start_task();
}

void run_collective(Ref<Collective> collective) { SequencedStart(std::move(collective), /*is_blocking=*/true).run(); }

void run_unsequenced_collective(Ref<Collective> collective) {
  Engine& engine = collective->get_communicator().get_engine();
  engine.throw_if_failed();
  const std::uint64_t id = collective->get_signature().compute_hash();
  const Ref<Call> call = make_ref<Call>(std::move(collective), kUnsequencedTag, id, /*is_exclusive=*/false);
  call->set_routine(call->get_collective().create_routine(*call));
  engine.start_task(call);
  finish_request(engine, *call);
}

}  // namespace libra
