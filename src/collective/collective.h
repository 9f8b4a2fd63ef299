#pragma once

#include <cstdint>
#include <optional>

#include "collective/call_signature.h"
#include "collective/memory_pool.h"
#include "communicator/communicator.h"
#include "p2p/request.h"

namespace libra {

class Call;
class Routine;
class StreamCall;

// The tags of calls are below it.
inline constexpr int kStreamTag = (1 << 30) + 1;

// How a call proceeds. It is the same on all members.
enum class Method : std::uint8_t {
  kMessages,
  // The others use messages in a communicator without a NodeStream, and for a persistent call.
  kStream,
  kEmpty,                 // No data. It only passes its position in the stream, which shows others a mismatch.
  kStreamOrExchange,      // On an oversubscribed host a blocking call uses the routine, and so the NodeExchange.
  kStreamWithSpareCores,  // On an oversubscribed host every call uses the routine.
  kStreamThenMessages,    // A nonblocking call uses the routine alone.
};

// A collective operation with its arguments. collective/collectives.h creates them.
class Collective : public RefCounted, public PoolAllocated {
 public:
  Collective(Communicator& communicator, const CallSignature& signature, Method method = Method::kMessages)
      : communicator_(&communicator), signature_(signature), method_(method) {}
  ~Collective() override;

  Communicator& get_communicator() const { return *communicator_; }
  const CallSignature& get_signature() const { return signature_; }
  std::optional<std::uint64_t> get_sequence() const { return sequence_; }
  // That of the latest start of a persistent call.
  std::optional<std::uint64_t> get_execution_index() const { return execution_index_; }
  bool is_empty() const { return method_ == Method::kEmpty; }

  // Returns nothing if the result depends on no other member.
  std::optional<RequiredMembers> find_required_members() const;

  // Takes the communicator's next sequence number for all later starts, so that members may start their persistent
  // collectives in different orders. Each start must follow the completion of the previous one.
  void make_persistent();

  // Distinguishes the call from any call of the program with the same arguments.
  void mark_as_construction() { signature_.is_construction = true; }

  // For a broadcast of the program, whose root meets no data of other members: of two roots, only the first succeeds.
  void require_root_claim() { needs_root_claim_ = true; }
  bool is_second_root() const { return is_second_root_; }

  // Returns the algorithm, suspended at its beginning.
  virtual Routine create_routine(Call& call) const = 0;
  // The algorithm in a NodeStream; see StreamCall.
  virtual bool advance_in_stream(StreamCall& /*call*/) const { return true; }
  // Whether this member continues with the routine after its part in the stream.
  virtual bool has_long_blocks() const { return false; }
  // Whether this member's result has data of that peer. Needed only where the signature does not show it.
  virtual bool needs_peer(int /*peer_rank*/) const { return false; }

  // The errors of a mismatch.
  Error create_different_call_error(int world_rank) const;
  Error create_second_root_error() const;
  Error create_byte_count_error(int source_rank, std::int64_t sent_byte_count, std::int64_t expected_byte_count) const;

 private:
  friend class SequencedStart;

  void take_sequence();
  bool try_claim_root(std::uint64_t sequence) const;
  std::vector<int> list_needed_world_ranks() const;
  Error create_mismatch_error(const std::string& detail) const;

  Ref<Communicator> communicator_;
  CallSignature signature_;
  Method method_;
  bool is_persistent_ = false;
  bool needs_root_claim_ = false;
  bool is_second_root_ = false;
  std::optional<std::uint64_t> sequence_;  // empty for an unsequenced call
  std::optional<std::uint64_t> execution_index_;
};

// Waits for `request` and throws the error of its completion.
void finish_request(Engine& engine, Request& request);

// Starts the operation; Task::advance may call it. A mismatch among the members is the error of the completion.
Ref<Request> start_collective(Ref<Collective> collective);

// Starts the operation, waits for it and throws the error of its completion. It does not match start_collective.
void run_collective(Ref<Collective> collective);

// Like run_collective, but without a sequence number: it also matches if the members have made different numbers of
// calls.
void run_unsequenced_collective(Ref<Collective> collective);

}  // namespace libra
