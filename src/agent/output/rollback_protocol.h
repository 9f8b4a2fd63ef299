// Rolls the job's files back to the checkpoint of an attempt, in three rounds among its nodes.
//
//   1. List: once its lease is valid, so that no earlier rank runs, each node lists the journal's roots that it can
//      reach. A root that several nodes reach goes to the lowest. Without any root the protocol ends here.
//   2. Check: each node checks the files of its roots. A refusal ends the protocol, with no file changed.
//   3. Apply: each node changes those files.
//
// Invariant: a node changes a file only while its lease is valid and its attempt has not been stopped.
#pragma once

#include <map>

#include "agent/output/journal_thread.h"
#include "file_journal/rollback.h"
#include "membership/job.h"

namespace libra {

// The value of a round.
struct RollbackReport {
  std::string error;
  std::map<std::uint64_t, int> root_owners;  // by id
  bool has_checkpoints = false;
  bool has_root = false;     // one that ranks have written to
  std::string pointed_root;  // a path that a pointer names
  std::uint64_t changed_count = 0;
  std::string first_changed_path;
  std::set<std::string> removed_directories;

  LIBRA_FIELDS(error, root_owners, has_checkpoints, has_root, pointed_root, changed_count, first_changed_path,
               removed_directories)
};

void merge(RollbackReport& report, RollbackReport other);

class RollbackProtocol {
 public:
  using ReportHandler = std::function<void(const RollbackReport&)>;
  // Merges the reports of all nodes, and calls the handler on this thread unless the attempt ends first.
  using Reducer = std::function<void(RollbackReport, ReportHandler)>;

  struct Start {
    file_journal::RollbackOptions options;
    int node_index = 0;
    // Whether the job stands for one that has failed before its first checkpoint, in another series.
    bool repeats_earlier_start = false;
    Reducer reduce;
    ReportHandler on_finished;  // gets the same report on every node
  };

  // `on_idle` runs when is_changing_files() has become false.
  RollbackProtocol(JournalThread& thread, std::function<void()> on_idle);
  ~RollbackProtocol() { cancel(); }

  void renew_lease(const Lease& lease);
  void start(Start start);
  void cancel();
  bool is_changing_files() const { return is_changing_files_; }

 private:
  class Permission;
  struct Work;

  // Runs `operation` on the thread, and then `continuation` with the merged report of all nodes.
  void run_round(std::function<void(Work&, RollbackReport&)> operation, const ReportHandler& continuation);
  void check_files(const RollbackReport& listing);
  void change_files(const RollbackReport& check);

  JournalThread& thread_;
  std::function<void()> on_idle_;
  std::shared_ptr<Permission> permission_;
  std::shared_ptr<Work> work_;  // only the thread uses its contents
  Start start_;
  bool is_changing_files_ = false;
  bool is_cancelled_ = false;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace libra
