// Two real LinkProtocols over a simulated clock and simulated TCP connections, with real handshakes for their keys.
#pragma once

#include "network/link_protocol.h"
#include "support/numbered_messages.h"

namespace libra {

class SimulatedLink {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(10);

  SimulatedLink(std::uint64_t seed, std::uint64_t epoch);

  // Lets each node connect, read and write once.
  void advance_tick();
  void send_messages();
  void inject_fault();
  // Makes inject_fault also insert these frames, which were sealed in another epoch.
  void set_stale_frames(std::vector<Bytes> frames) { stale_frames_ = std::move(frames); }

  bool draw_event(int mean_tick_count) { return draw_below(mean_tick_count) == 0; }
  bool is_disturbed() const;
  bool has_wrong_message() const;
  bool is_complete() const;
  const std::vector<Bytes>& get_recorded_frames() const { return recorded_frames_; }
  const LinkCounters& get_counters() const { return counters_; }

 private:
  // One direction of a connection. Each element of `segments` is the output of one write.
  struct Pipe {
    std::deque<Bytes> segments;
    bool is_closed = false;
    bool is_backing_off = false;  // If so, nothing passes any more.
  };

  struct Connection {
    ConnectionIdentity identity;
    std::array<SessionKeys, 2> keys;  // By node.
    std::array<Pipe, 2> pipes;        // By sender.
    TimePoint accept_time;
  };

  struct Attempt {
    std::uint64_t generation;
    TimePoint completion_time;
  };

  struct Node {
    std::optional<LinkProtocol> protocol;
    NumberedMessages messages;  // Those that this node sends.
    std::shared_ptr<Connection> connection;
    std::optional<Attempt> attempt;
    std::vector<std::shared_ptr<Connection>> backlog;  // Adopted by the peer, but not yet by this node.
    TimePoint pause_end;
    TimePoint cut_end;  // For packets from this node.
  };

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  TimePoint draw_time(int max_delay_ms) { return now_ + std::chrono::milliseconds(draw_below(max_delay_ms + 1)); }
  bool is_cut(int sender) const { return now_ < nodes_[sender].cut_end; }

  void update_attempt(int index);
  std::shared_ptr<Connection> create_connection(int initiator, std::uint64_t generation);
  void accept_connections(int index);
  void adopt_connection(int index, const std::shared_ptr<Connection>& connection);
  bool read_input(int index);
  void write_output(int index);
  void damage_pipe(Pipe& pipe);

  std::mt19937_64 random_;
  std::uint64_t epoch_;
  TimePoint now_{std::chrono::hours(1)};
  BufferPool pool_;
  LinkCounters counters_;
  std::array<Node, 2> nodes_;
  std::vector<Bytes> recorded_frames_;
  std::vector<Bytes> stale_frames_;
};

}  // namespace libra
