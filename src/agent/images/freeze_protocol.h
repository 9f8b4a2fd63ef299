// Brings all nodes of an attempt to rest at one moment, over a tree of fixed radix that is rooted at node 0.
//
//   1. Start travels down. Each node freezes its ranks and its data thread.
//   2. Votes travel up. A node votes once it and all its children are frozen, or at once if one of them objects.
//   3. The decision travels down. Without an objection every node stores its image; otherwise none does.
//
// Invariant: if every node reports a round as intact, all of them were frozen when the root decided. A node that waits
// too long for the decision thaws by itself, and then reports the round as not intact.
// Round 0 has no start and no timeout: it holds restored nodes until all of them are restored.
// Cost per round: at most 2 kRadix + 1 messages sent per node, and 3 log(nodes) / log(kRadix) hops.
#pragma once

#include <set>
#include <string>

#include "base/clock.h"
#include "transport/command_socket.h"

namespace libra {

inline constexpr Duration kFreezeTimeout = std::chrono::seconds(5);

// Why a node cannot be saved.
struct FreezeObjection {
  enum class Kind : std::uint8_t {
    kBusy,         // a move must wait for a save or a repair
    kNotReady,     // a rank has not finished MPI_Init
    kTemporary,    // the cause, such as a child process, may end
    kUnsupported,  // no later round can succeed
    kEnding,       // a rank has finalized, failed or exited
    kApplication,  // the program saves its own checkpoints
  };

  Kind kind = Kind::kTemporary;
  std::string text;
  std::uint64_t host_incarnation = 0;  // of a move's new host, if that is the cause

  bool operator==(const FreezeObjection& other) const = default;
  LIBRA_FIELDS(kind, text, host_incarnation)
};

class FreezeHost {
 public:
  virtual ~FreezeHost() = default;

  virtual TimePoint get_time() = 0;
  // Replaces the time of the next call of FreezeProtocol::handle_timer.
  virtual void set_timer(TimePoint deadline) = 0;
  // Reliable and ordered.
  virtual void send_message(int node_index, const Bytes& message) = 0;

  // The node answers with FreezeProtocol::cast_vote, possibly during this call.
  virtual void freeze_node(ImageRequest purpose) = 0;
  // Names what has not frozen yet, such as "rank 3".
  virtual std::string describe_unfrozen_part() = 0;
  virtual std::string describe_node(int node_index) = 0;
  // The round has failed here, and the node continues without waiting for the decision. The decision still follows.
  virtual void abandon_freeze() = 0;
  // Every node gets the same objection. `is_intact` is false after abandon_freeze().
  virtual void handle_decision(const std::optional<FreezeObjection>& objection, bool is_intact) = 0;
  // Runs on the root only.
  virtual void handle_request(ImageRequest request) = 0;
};

class FreezeProtocol {
 public:
  static constexpr int kRadix = 8;

  // `timeout` limits the freeze of one node. Without it, a node that has voted waits for the decision for ever.
  FreezeProtocol(FreezeHost& host, int node_index, int node_count, std::optional<Duration> timeout);

  bool is_root() const { return parent_ < 0; }
  // On the root, between rounds.
  void start_round(ImageRequest purpose, Bytes argument = {});
  // That of the last start, on every node.
  const Bytes& get_round_argument() const { return argument_; }
  // Does nothing if this node has abandoned the round or knows its decision.
  void cast_vote(const std::optional<FreezeObjection>& objection);
  // A node passes each request on once between two starts.
  void send_request(ImageRequest request);
  void handle_message(int source, ByteView message);
  void handle_timer();

 private:
  struct Start {
    std::uint64_t round = 0;
    ImageRequest purpose = ImageRequest::kSave;
    Bytes argument;

    LIBRA_FIELDS(round, purpose, argument)
  };

  struct Vote {
    std::uint64_t round = 0;
    std::optional<FreezeObjection> objection;

    LIBRA_FIELDS(round, objection)
  };

  struct Decision {
    std::optional<FreezeObjection> objection;

    LIBRA_FIELDS(objection)
  };

  using Message = std::variant<Start, Vote, Decision, ImageRequest>;
  enum class Phase : std::uint8_t { kCollecting, kVoted, kAbandoned, kDecided };

  void handle_start(const Start& start);
  void add_vote(int node_index, const std::optional<FreezeObjection>& objection);
  void handle_decision(const Decision& decision);
  void abandon_round();
  void send_to_children(const Message& message);
  void set_deadline(Duration delay);

  FreezeHost& host_;
  int node_index_;
  int parent_;
  std::set<int> children_;
  bool has_timeout_;
  Duration vote_timeout_;
  Duration decision_timeout_;
  std::uint64_t round_ = 0;
  Bytes argument_;
  Phase phase_ = Phase::kCollecting;
  std::set<int> missing_voters_;  // of the children and this node
  std::optional<ImageRequest> sent_request_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace libra
