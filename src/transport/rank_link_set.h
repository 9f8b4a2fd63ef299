// The reliable links of one rank to ranks on other nodes.
//
// The program's thread runs them while it polls or sleeps in the library. Once it has done neither for a while, a
// thread of the set takes over, so that writes, acknowledgements and reconnections continue while the rank computes.
// That thread stays off the sockets otherwise, because a second waiter would cost a context switch for each message.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "transport/broker_client.h"
#include "transport/rank_fabric.h"
#include "transport/recursive_mutex.h"
#include "transport/socket_doorbell.h"

namespace libra {

class RankLinkSet {
 public:
  // Every other method but sleep and wait_for_fabric requires the lock, as does any use of a Link.
  using Lock = std::unique_lock<RecursiveMutex>;

  // `handler` runs on either thread, with the lock. The object must live until the process exits. Throws if the process
  // is out of descriptors or threads.
  // The blockage of a link is reported only while `is_link_in_use`: until then its packets go through the agent.
  // `send_announcement` sends bytes on a link, for the peer's handle_announcement.
  RankLinkSet(AgentConnection& connection, LinkSet::MessageHandler handler,
              std::function<bool(int peer_rank)> is_link_in_use,
              std::function<void(int peer_rank, ByteView announcement)> send_announcement);

  Lock acquire_lock() { return Lock(mutex_); }

  // Returns once the first endpoint is open or has failed, or after 10 s. Requires NodeConfiguration::has_fabric.
  void wait_for_fabric();

  // For add_link. The result is empty if the process is out of descriptors.
  FileDescriptor reserve_descriptor() const { return loop_.reserve_descriptor(); }
  // Connections are accepted only from the peers of existing links.
  Link& add_link(int peer_rank, FileDescriptor reserved_descriptor);
  void handle_announcement(int peer_rank, ByteView announcement);
  // Writes the link's new messages. What the kernel does not take at once is written later, by either thread.
  void flush(Link& link);
  // Leaves that to the next poll, or to the links' thread if none comes within a millisecond.
  void flush_later(Link& link);
  // Returns whether a socket, the fabric or a timer had work.
  bool poll();
  // Ends the work of the links' thread for good, as does MPI_Finalize.
  void stop_thread() { is_stopped_ = true; }
  // Replaces Port::sleep. Also returns when poll has work.
  void sleep(Duration timeout);

 private:
  void create_fabric(AgentConnection& connection, std::function<void(int, ByteView)> send_announcement);
  bool poll_links();
  Duration prepare_sleep(Duration timeout);
  void flush_dirty_links();
  void shorten_check_interval();
  [[noreturn]] void run_thread();

  const RankStatus& status_;
  RecursiveMutex mutex_;
  EventLoop loop_;
  SocketDoorbell doorbell_;
  BrokerClient broker_;
  LinkContext context_;
  std::map<int, Link> links_;         // by peer rank
  std::optional<RankFabric> fabric_;  // only if the rank has started on a host with a provider
  TimePoint next_socket_poll_time_;
  std::vector<Link*> dirty_links_;
  std::condition_variable_any thread_condition_;
  bool has_thread_taken_over_ = false;
  bool has_flushed_ = false;  // since the thread last ran the loop
  bool is_stopped_ = false;
  bool has_polled_ = true;  // since the thread's last check
  bool is_urgent_ = false;  // whether the thread checks at the short interval
};

}  // namespace libra
