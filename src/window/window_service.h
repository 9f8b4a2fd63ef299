// Carries the commands of all windows of one rank, and passes those that arrive to their windows.
//
// Short commands to one target gather in a batch, which leaves when it is full or when the program synchronizes. So an
// access and its flush are one packet and one reply.
//
// Memory is bounded in both directions. The cost of a command is its size plus that of its output. An origin keeps the
// unacknowledged cost below an allowance for each target, and below kMaxUnacknowledgedCost in all; a call waits for
// that. A target divides kTargetBudget evenly among the ranks of the job, and once more among the origins that have
// recently asked for a larger allowance. Such a grant expires, so an idle origin holds none.
#pragma once

#include <unordered_map>

#include "datatype/block_runs.h"
#include "p2p/packet_hub.h"
#include "window/command.h"
#include "window/condition_task.h"

namespace libra::window {

class Window;

// The request of MPI_Rget or MPI_Rget_accumulate.
class FetchRequest final : public Request, public Recycled<FetchRequest> {
 public:
  FetchRequest(ContextId context, int world_rank) : context_(context), world_rank_(world_rank) {}

  ContextId get_context() const { return context_; }
  void complete(std::optional<Error> error) {
    get_mutable_completion().error = std::move(error);
    mark_complete();
  }
  void collect_pending_operations(PendingOperations& operations) const override {
    operations.push_back(create_pending_operation(WindowWait::kReply, context_, world_rank_));
  }
  bool needs_stall_reports() const override { return false; }

 private:
  ContextId context_;
  int world_rank_;
};

// Where the output of one command goes.
struct Fetch {
  TypedBuffer result;
  Ref<const Datatype> result_type;  // keeps result.type alive
  StreamRange range;
  Ref<FetchRequest> request;  // may be null
};

// What a rank keeps about one rank that it has exchanged commands with. A position is a sum of costs.
struct Channel {
  Peer& peer;
  Bytes batch{};
  std::size_t batch_output_size = 0;
  std::uint64_t position = 0;            // of the latest access
  std::uint64_t requested_position = 0;  // the latest that a reply will acknowledge
  std::uint64_t acknowledged_position = 0;
  std::uint64_t fetch_position = 0;  // of the latest access with an output
  std::vector<Fetch> fetches{};
  std::size_t first_fetch_index = 0;
  bool has_fetch_watcher = false;
  std::size_t granted_allowance = 0;
  TimePoint grant_deadline{};
  std::int64_t grant_period = 0;  // the latest in which the peer has asked for an allowance

  // Longer commands take a packet of their own, which saves a copy.
  std::size_t get_max_batched_cost() const { return peer.is_local ? 1 * kKiB : 16 * kKiB; }
  std::size_t get_max_batch_size() const { return peer.is_local ? kMaxRingPayloadSize : kMaxPayloadSize; }
};

// One fragment of an access.
struct OutgoingAccess {
  Command command;
  ByteView block_list;
  const TypedBuffer& input;
  const TypedBuffer& result;
  std::int64_t stream_position;
  bool is_last;
  FetchRequest* request;  // completes with the last fragment's output; may be null
};

class WindowService final : public PacketService {
 public:
  // It must live as long as the engine polls.
  explicit WindowService(Engine& engine);

  void add_window(Window& window);
  void remove_window(Window& window);
  Window* find_window(ContextId context);

  Channel& get_channel(int world_rank);
  // The largest size of a command or of its output that the channel should now carry for an access.
  std::size_t get_max_fragment_size(const Channel& channel, std::size_t access_size) const;
  // Returns when the input is no longer needed. It may wait for the allowance.
  void send_access(Channel& channel, const OutgoingAccess& access);
  // Sends the batch and then the notice, without waiting.
  void send_notice(Channel& channel, const Command& notice, ByteView input = {}, bool needs_reply = false);
  // With `needs_reply`, all accesses so far will be acknowledged.
  void send_batch(Channel& channel, bool needs_reply, bool needs_allowance = false);
  // Requests progress of the target for as long as the program waits or tests and outputs are missing.
  void watch_fetches(Channel& channel);

  void handle_packet(Peer& source, Packet& packet) override;
  // Keeps BackgroundProgress enabled while other ranks can send accesses.
  bool has_pending_output() const override { return served_window_count_ > 0; }
  std::int64_t get_operation_balance() const override { return operation_balance_; }

 private:
  static constexpr std::size_t kTargetBudget = 4 * kMiB;
  static constexpr std::size_t kMinAllowance = 512;
  static constexpr std::size_t kMaxAllowance = 2 * kMiB;
  static constexpr std::size_t kMaxUnacknowledgedCost = 8 * kMiB;
  static constexpr Duration kGrantDuration = std::chrono::seconds(1);
  // With more channels, a batch frees its memory when it leaves.
  static constexpr std::size_t kMaxKeptBatchCount = 32;

  static std::size_t divide_budget(std::size_t origin_count);
  std::size_t get_allowance(const Channel& channel) const;
  void wait_for_allowance(Channel& channel, std::size_t cost, ContextId context);
  void wait_for_other_channels(ContextId context);
  std::uint32_t grant_allowance(Channel& channel);
  PacketHeader create_commands_header(Channel& channel, std::size_t output_size, bool needs_reply,
                                      bool needs_allowance);
  template <typename Fill>
  void send_packet(Peer& peer, const PacketHeader& header, std::size_t payload_size, const Fill& fill);
  void execute_commands(Peer& source, const Packet& packet);
  void handle_reply(Channel& channel, const Packet& packet);

  Engine& engine_;
  PacketHub& hub_;
  const std::size_t initial_allowance_;
  std::unordered_map<ContextId, Window*> windows_;
  Window* latest_window_ = nullptr;
  int served_window_count_ = 0;
  std::unordered_map<int, Channel> channels_;  // by world rank
  Channel* latest_channel_ = nullptr;
  std::size_t unacknowledged_cost_ = 0;
  std::int64_t operation_balance_ = 0;
  Bytes outputs_;
  // The origins that have asked for an allowance in the present period of kGrantDuration, and in the one before.
  std::int64_t grant_period_ = 0;
  std::size_t grantee_count_ = 0;
  std::size_t previous_grantee_count_ = 0;
};

}  // namespace libra::window
