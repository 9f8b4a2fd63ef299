#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/file_descriptor.h"
#include "base/memory_mapping.h"
#include "base/placement.h"
#include "profile/rank_meter.h"
#include "transport/host_policy.h"
#include "transport/network_mode.h"

namespace libra {

struct Mailbox;

// What the ranks of one node need to know about one attempt of the job.
struct NodeConfiguration {
  Placement placement;
  int node_index = 0;
  // Ranks and agents of this job that share this machine's cores at the start, those of other virtual nodes included.
  int host_process_count = 1;
  int host_rank_count = 1;  // host_process_count without the agents
  bool is_strict_send = false;
  bool has_checkpoint_directory = false;
  bool is_profiled = false;
  NetworkMode network_mode = NetworkMode::kAuto;
  bool has_fabric = false;  // whether a libfabric provider works on the host of the start
  int heartbeat_interval_ms = 200;
  bool takes_images = false;              // unless the program makes checkpoint calls
  bool ignores_checkpoint_calls = false;  // they find nothing and save nothing

  LIBRA_FIELDS(placement, node_index, host_process_count, host_rank_count, is_strict_send, has_checkpoint_directory,
               is_profiled, network_mode, has_fabric, heartbeat_interval_ms, takes_images, ignores_checkpoint_calls)
};

inline constexpr std::size_t kMaxErrorTextLength = 511;

enum class RankPhase : std::uint32_t { kBeforeInit, kRunning, kFinalized };

// Written by a rank and read by its agent, except where noted.
struct alignas(kCacheLineSize) RankStatus {
  std::atomic<RankPhase> phase;
  // A thread of the rank increments it every heartbeat_interval_ms from MPI_Init until the process exits.
  std::atomic<std::uint64_t> heartbeat_count;
  std::atomic<int> pid;  // of the process that has called MPI_Init, in its own namespace
  // The agent increments it after each control message to the rank.
  std::atomic<std::uint32_t> notification_count;
  // Set by the agent, like deadlock_text: every communication call raises NodeSegment::get_rank_error.
  std::atomic<bool> has_error;
  std::atomic<bool> is_deadlocked;
  // 1 + the exit status, from when the rank starts to flush its output for MPI_Abort or a fatal error; otherwise 0.
  std::atomic<int> termination_code;
  // Increases in MPI_Init and with each send, receive and blocking wait that the rank starts.
  std::atomic<std::uint64_t> activity_count;
  std::atomic<std::uint32_t> failed_test_count;  // of tests and probes that have found nothing to do
  std::atomic<std::uint32_t> probe_count;        // Other ranks time its increment; see rank_pairing.h.
  std::atomic<bool> uses_checkpoint_calls;       // so the job takes no further image
  std::atomic<bool> has_checkpoint_files;        // in a directory that belongs to the attempt, so the rank cannot move
  std::atomic<int> open_checkpoint_call_count;   // a move waits while such a call or its request to the agent is open
  std::atomic<std::uint32_t> send_buffer_end;    // no message in the send buffer extends beyond this offset
  char deadlock_text[kMaxErrorTextLength + 1];
  // The agent and any rank of the node may write these. They are on a line that calls do not use.
  std::atomic<int> core_number;      // 1 + the rank's home core or the core where it last waited, or 0
  std::atomic<bool> is_core_locked;  // see CoreLock
  std::atomic<bool> is_partner_distant;
  // No rank starts a move before this time, which also serves as their lock. Only that of local rank 0 is used.
  std::atomic<TimePoint> next_move_time;
  RankMeter meter;
};

// How an endpoint waits.
struct alignas(kCacheLineSize) Doorbell {
  std::atomic<std::uint32_t> is_sleeping;  // a futex
  // Senders count it down for each eager message, and wake the endpoint at zero.
  std::atomic<std::int32_t> missing_message_count;
  std::uint64_t socket_name;  // this and the next: see SocketDoorbell
  std::atomic<bool> is_unreachable;
  std::atomic<std::uint32_t> is_progress_requested;  // a futex; see NodeSegment::wake_progress_thread
  // On a line of its own, because senders read the fields above for each packet.
  alignas(kCacheLineSize) std::atomic<bool> is_yielding;
};

// A rank's limits on the program's incomplete sends, on all incomplete sends, and on the messages in its send buffer.
// The difference of the first two keeps collectives working while the program is at its limit.
inline constexpr std::uint32_t kMaxOpenUserSendCount = 1 << 20;
inline constexpr std::uint32_t kMaxOpenSendCount = kMaxOpenUserSendCount + (1 << 18);
inline constexpr std::uint32_t kMaxStagedMessageCount = 1 << 20;
inline constexpr std::uint32_t kTransferSlotCount = kMaxOpenSendCount + kMaxStagedMessageCount;
// The address range of a rank's send buffer. It exceeds the limit on its contents to absorb fragmentation.
inline constexpr std::size_t kSendBufferRangeSize = 256 * kMiB;
// The address ranges that each rank can give to communicators for their shared-memory collectives.
inline constexpr int kCollectiveRegionCount = 8;
inline constexpr std::size_t kCollectiveRegionSize = 144 * kMiB;
inline constexpr std::uint32_t kRootClaimWordCount = 1 << 18;

// The shared memory of one node for one attempt. It is a sparse memory file: pages are allocated on first use.
// Endpoints 0 to local rank count - 1 are the ranks; the next one is the agent. All methods are thread-safe.
class NodeSegment {
 public:
  static NodeSegment create(const NodeConfiguration& configuration);
  static NodeSegment attach(FileDescriptor memory, FileDescriptor agent_doorbell);

  const NodeConfiguration& get_configuration() const { return configuration_; }
  int get_first_rank() const { return first_rank_; }
  int get_local_rank_count() const { return local_rank_count_; }
  // `rank` is a world rank; the result is a valid endpoint only if the rank is on this node.
  int get_local_index(int rank) const { return rank - first_rank_; }
  int get_agent_endpoint() const { return local_rank_count_; }
  bool is_only_node_in_job() const { return configuration_.placement.get_node_count() == 1; }
  HostPolicy get_host_policy() const;
  // For the agent of a node that continues on another host, or whose host has gained or lost a node. Each process
  // adopts the new WaitPolicy when it next finds nothing to do.
  void set_host_load(const HostLoad& load) const;
  // For the data thread; see WaitPolicy::has_slow_network.
  void set_slow_network(bool is_slow) const;
  bool has_slow_network() const;
  // Increases with each set_host_load, and with each change by set_slow_network.
  std::uint32_t get_host_generation() const { return host_generation_->load(std::memory_order_acquire); }
  int get_memory_descriptor() const { return memory_.get(); }
  // An eventfd that becomes readable when a rank wakes the agent's data thread.
  int get_agent_doorbell_descriptor() const { return agent_doorbell_.get(); }

  RankStatus& get_rank_status(int local_index) const;
  // Makes the rank read its control socket, also if it sleeps in a blocking call.
  void notify_rank(int local_index) const;

  // Makes every current and later communication call on this node raise `error`, and wakes the ranks. The first
  // error stays; later calls only add to the failed ranks.
  void publish_failure(const Error& error, const std::vector<int>& failed_ranks) const;
  bool has_failure() const { return failure_flag_->load(std::memory_order_acquire); }
  // Makes a deadlock the error of one rank, in preference to a later failure. The first text stays.
  void record_deadlock(int local_index, const std::string& text) const;
  // Makes the rank raise its error, also if it sleeps in a blocking call.
  void raise_error(int local_index) const;
  Error get_rank_error(int local_index) const;
  std::vector<int> get_failed_ranks() const;

  Mailbox& get_mailbox(int endpoint) const;
  Doorbell& get_doorbell(int endpoint) const { return doorbells_[endpoint]; }
  // Wakes the endpoint if it sleeps.
  void wake_endpoint(int endpoint) const;
  // Ends the rank's present or next wait_for_progress_request.
  void wake_progress_thread(int local_index) const;
  // For the thread of BackgroundProgress. Returns whether there was a request.
  bool wait_for_progress_request(int local_index, Duration timeout) const;
  std::atomic<std::uint32_t>& get_transfer_slot(int local_index, std::uint32_t slot_index) const;
  std::atomic<std::uint64_t>& get_root_claim_word(std::uint32_t index) const {
    LIBRA_ASSERT(index < kRootClaimWordCount);
    return root_claim_words_[index];
  }
  // The position of a rank's send buffer in the memory file.
  std::size_t get_send_buffer_offset(int local_index) const;
  std::size_t get_collective_region_offset(int local_index, int region_index) const;

  struct ByteRun {
    bool is_used;
    std::uint64_t byte_count;
  };

  // Tells whether the bytes from `offset` of the memory file matter, or are free space for payloads. No process may use
  // the segment meanwhile.
  ByteRun classify_bytes(std::uint64_t offset) const;

 private:
  struct Header;
  struct Layout;

  NodeSegment(FileDescriptor memory, FileDescriptor agent_doorbell, NodeConfiguration configuration);

  FileDescriptor memory_;
  FileDescriptor agent_doorbell_;
  NodeConfiguration configuration_;
  int first_rank_;
  int local_rank_count_;
  MemoryMapping mapping_;
  Header* header_;
  const std::atomic<bool>* failure_flag_;
  const std::atomic<std::uint32_t>* host_generation_;
  std::atomic<std::uint64_t>* failed_rank_bits_;
  Doorbell* doorbells_;
  RankStatus* rank_statuses_;
  std::atomic<std::uint32_t>* transfer_slots_;
  std::atomic<std::uint64_t>* root_claim_words_;
  Mailbox* mailboxes_;
};

}  // namespace libra
