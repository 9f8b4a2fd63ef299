// Runs a command on every node and gathers the resulting reports, over a tree of radix 8 below the node that asks.
// Alerts travel up the tree of node 0. A node exchanges messages with at most 9 others per survey.
#pragma once

#include <map>
#include <variant>

#include "deadlock/rank_monitor.h"
#include "deadlock/report_batch.h"

namespace libra {

struct DeadlockVerdict {
  std::string text;
  std::vector<int> ranks;

  LIBRA_FIELDS(text, ranks)
};

struct SurveyCommand {
  enum class Kind : std::uint8_t { kCollectLongWaits, kCollectAllRanks, kRecordVerdicts, kRaiseVerdicts };

  Kind kind = Kind::kCollectLongWaits;
  WaitQuery query;
  std::vector<DeadlockVerdict> verdicts;

  LIBRA_FIELDS(kind, query, verdicts)
};

class SurveyTree {
 public:
  SurveyTree(DeadlockHost& host, RankMonitor& monitor, int node_index, int node_count)
      : host_(host), monitor_(monitor), node_index_(node_index), node_count_(node_count) {}

  // `handler` gets the reports in no particular order, possibly before this returns.
  void start_survey(const SurveyCommand& command, ReportHandler handler);
  // Makes has_alert() true on node 0 until its next survey of long waits.
  void raise_alert();
  bool has_alert() const { return has_alert_; }
  void handle_message(ByteView message);
  // Requires that this node is not `root`.
  int get_parent(int root) const;

 private:
  using SurveyId = std::pair<int, std::uint64_t>;  // the root node and its count of surveys
  struct Message;

  struct Survey {
    int missing_part_count;  // this node's ranks and each child
    ReportBatch batch;
    ReportHandler handler;
    std::map<int, Bytes> encoded_reports;  // by child: the fragments so far
  };

  void run_survey(SurveyId id, const SurveyCommand& command, ReportHandler handler);
  void run_local_command(const SurveyCommand& command, ReportHandler handler);
  void add_fragment(const Message& message);
  void finish_part(SurveyId id);
  void send_reports(SurveyId id, std::vector<WaitReport> reports);

  DeadlockHost& host_;
  RankMonitor& monitor_;
  const int node_index_;
  const int node_count_;
  std::uint64_t survey_count_ = 0;
  std::map<SurveyId, Survey> surveys_;
  bool has_alert_ = false;
};

}  // namespace libra
