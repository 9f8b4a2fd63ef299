// Reliable, ordered, exactly-once messages between the nodes of one channel (plane, job and epoch).
//
// A link connects on first use, from either end, and reconnects and resumes after a reset, a corrupted frame or a
// cut. It never gives up: it reports a blockage, and membership decides failures. The peer's LinkSet may be created
// later than this one, but each node creates at most one per channel. Create, use and destroy a LinkSet on the thread
// of its loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "network/channel.h"
#include "network/event_loop.h"
#include "network/link_counters.h"
#include "network/link_state.h"
#include "network/listener.h"

namespace libra {

struct LinkSetConfig {
  // Runs on the link's thread, twice a second while the network blocks it (see BlockageMeter).
  using BlockageHandler = std::function<void(int peer_index, Duration blocked_time)>;

  Listener* listener = nullptr;  // Outlives the set; may run on another thread.
  Channel channel;
  int node_index = 0;
  std::vector<Address> node_addresses;  // The listener of each node, by node index.
  BlockageHandler on_blocked;           // May be empty.

  // The program progresses without kControl, kDiskCheck and kLinkTest, so their blockage is no failure.
  LinkSetConfig select_plane(Plane plane) const {
    LinkSetConfig config = *this;
    config.channel.plane = plane;
    if (plane == Plane::kControl || plane == Plane::kDiskCheck || plane == Plane::kLinkTest)
      config.on_blocked = nullptr;
    return config;
  }
};

class LinkSet {
 public:
  // `message` is an 8-byte aligned view into the read buffer, valid during the call. The handler may call any member
  // function, but must not destroy the set.
  using MessageHandler = std::function<void(int node_index, ByteView message)>;

  LinkSet(EventLoop& loop, LinkSetConfig config, MessageHandler handler);
  // Discards unacknowledged messages; see is_acknowledged().
  ~LinkSet();

  // Queues the concatenation of `header` and `payload`, at most kMaxMessageSize bytes, as one message to another
  // node. Copies once and never blocks. The message may stay queued until flush().
  void send(int node_index, ByteView header, ByteView payload = {});

  // Queues a message without a copy. The caller fills the 8-byte aligned result before it uses the set or its loop.
  MutableByteView append_message(int node_index, std::size_t byte_count);

  // Writes each link that has new messages, normally with one system call. The loop writes what does not fit.
  void flush();

  // Bytes that the kernel has not accepted yet. The set does not bound them: the caller stops sending above its limit.
  std::size_t get_queued_byte_count(int node_index) const;
  std::size_t get_queued_byte_count() const;

  // Returns whether every message has reached its peer's handler. Acknowledgements lag by up to 200 ms.
  bool is_acknowledged() const;
  // The same for one of list_linked_nodes().
  bool is_acknowledged(int node_index) const;

  // The nodes that this one has sent to or been connected from, in ascending order. Thread-safe.
  std::vector<int> list_linked_nodes() const;

  const LinkCounters& get_counters() const;

  // By the peer's node index.
  std::map<int, LinkState> save_state() const;
  // Call it before the loop runs. The links with unacknowledged messages connect.
  void restore_state(const std::map<int, LinkState>& states);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
