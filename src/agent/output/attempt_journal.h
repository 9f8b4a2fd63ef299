#pragma once

#include "agent/job_description.h"
#include "agent/output/journal_position.h"
#include "agent/output/rollback_protocol.h"
#include "base/memory_mapping.h"
#include "file_journal/node_state.h"
#include "file_journal/root_keeper.h"

namespace libra {

// The parts of the file journal that outlive an attempt.
struct JobJournal {
  explicit JobJournal(EventLoop& loop) : thread(loop) {}

  JournalThread thread;
  // In any attempt so far.
  bool has_checkpoint_calls = false;
  bool has_refused_images = false;
};

// The file journal of one attempt on one node: the rollback before it, the state that its ranks share, and the pruning.
class AttemptJournal {
 public:
  struct Handlers {
    RollbackProtocol::Reducer reduce;
    std::function<void(const std::string&)> on_job_message;  // every node gets it
    std::function<void(const std::string&)> on_node_message;
    std::function<void()> on_idle;  // see RollbackProtocol
  };

  AttemptJournal(EventLoop& loop, const JobDescription& job, JobJournal& job_journal, int node_index,
                 Handlers handlers);

  void renew_lease(const Lease& lease) { rollback_.renew_lease(lease); }
  // Takes the position after the recovery and after each save.
  void handle_position(const JournalPosition& position);
  // Call it after the recovery, on every node. `target` names the checkpoint. No rank may start before `on_finished`,
  // which gets the same error on every node, or an empty one.
  void roll_back_files(const std::string& target, bool is_first_attempt,
                       const std::function<void(const std::string& error)>& on_finished);
  // Instead, after a move: the ranks continue on their files as they are. `changed_paths` has those of each rank that
  // makes checkpoint calls. Throws Error.
  void continue_files(const std::set<std::uint32_t>& continued_generations,
                      const std::map<int, std::set<std::string>>& changed_paths);
  // See RootKeeper.
  void set_carried_open_paths(const std::set<std::string>& paths);
  // Call it after continue_files(), before the files of a node arrive on this host; see abandoned_changes.h.
  void undo_abandoned_changes(const std::set<std::uint32_t>& continued_generations, std::function<void()> on_finished);
  // Call it after continue_files(), with the paths that the move has written or renamed on this host's own disks.
  void handle_replaced_paths(const std::set<std::string>& paths);
  void stop_rollback() { rollback_.cancel(); }
  bool is_changing_files() const { return rollback_.is_changing_files(); }

  // For the ranks to inherit; -1 if the attempt has no journal.
  int get_state_descriptor() const { return state_file_.get(); }
  // Adopted ranks keep their mapping of the file, so continue_files() fills the same one again.
  FileDescriptor release_state_file() { return std::move(state_file_); }
  void adopt_state_file(FileDescriptor file) { state_file_ = std::move(file); }
  // Null if the attempt has no journal.
  file_journal::NodeState* get_state() const;
  // The job's start counts as a checkpoint from the first call, unless the second follows or came in an earlier
  // attempt.
  void expect_images() { expects_images_ = !job_journal_.has_refused_images; }
  void handle_image_refusal();
  // Call it while the ranks of all nodes are frozen. `boundary` is the number of the save in this attempt.
  void pass_boundary(std::uint32_t boundary) const;
  void handle_ranks_ended();

 private:
  using KeeperOperation = std::function<std::vector<file_journal::KeptFile>(file_journal::RootKeeper&)>;

  bool has_checkpoint_calls() const;
  bool has_checkpoints() const { return expects_images_ || has_checkpoint_calls(); }
  file_journal::History compute_continued_history(const std::set<std::uint32_t>& continued_generations) const;
  void create_state();
  void start_keeper();
  void post_operation(void (file_journal::RootKeeper::*operation)());
  JournalThread::Task create_keeper_task(KeeperOperation operation) const;
  void renew_stamps();

  const JobDescription& job_;
  JobJournal& job_journal_;
  int node_index_;
  Handlers handlers_;
  bool expects_images_ = false;
  std::optional<JournalPosition> position_;
  file_journal::JobLocation location_;
  std::string exclusions_;
  FileDescriptor state_file_;
  MemoryMapping state_mapping_;
  RollbackProtocol rollback_;
  std::shared_ptr<file_journal::RootKeeper> keeper_;  // only the thread uses its contents
  Timer stamp_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace libra
