// Runs the deadlock detector of one attempt on the agent's control thread, and answers `libra status`. The progress
// monitor shares its links.
#pragma once

#include <functional>
#include <set>

#include "agent/monitoring/status_server.h"
#include "agent/routing/host_segments.h"
#include "deadlock/deadlock_detector.h"
#include "network/link_set.h"
#include "progress/progress_summary.h"

namespace libra {

class DeadlockService final : private DeadlockHost {
 public:
  struct Handlers {
    // Send a ControlService::kDeadlock message to the rank without blocking, then notify it.
    std::function<void(int local_index, ByteView body)> on_query;
    std::function<void()> on_deadlock;
    // The rank has answered a query, which it does only in a wait or a test.
    std::function<void(int local_index)> on_wait;
    std::function<void(int node_index, ProgressSummary summary)> on_progress_summary;
    // Lines for stderr, without a prefix or a final newline.
    std::function<void(const std::string& text)> on_diagnostic;
    // Returns the output of `libra status`.
    std::function<std::string(std::vector<WaitReport> reports)> format_status;
  };

  // The plane of `links` is set here. Other nodes need the service until the attempt has ended on all of them.
  DeadlockService(EventLoop& loop, const HostSegments& segments, const LinkSetConfig& links, Handlers handlers);

  void handle_rank_message(int local_index, ByteView body);
  void send_progress_summary(const ProgressSummary& summary);
  std::vector<int> list_linked_nodes() const { return {linked_nodes_.begin(), linked_nodes_.end()}; }

 private:
  enum class MessageKind : std::uint8_t { kDeadlock, kProgress };

  TimePoint get_time() override { return Clock::now(); }
  void send_message(int node_index, const Bytes& message) override;
  std::uint64_t read_activity_count(int rank) override;
  void query_rank(int rank, const WaitQuery& query) override;
  void record_deadlock(int rank, const std::string& text) override;
  void raise_deadlock(int rank) override { segments_.raise_error(segments_.get_local_index(rank)); }
  void print_diagnostic(const std::string& text) override { handlers_.on_diagnostic(text); }

  void handle_tick();
  void handle_link_message(int node_index, ByteView message);
  void collect_status(const StatusServer::ReplyHandler& reply);

  const HostSegments& segments_;
  Handlers handlers_;
  DeadlockDetector detector_;
  std::set<int> linked_nodes_;  // those whose links the detector has used
  LinkSet links_;
  StatusServer status_server_;
  Timer tick_timer_;
};

}  // namespace libra
