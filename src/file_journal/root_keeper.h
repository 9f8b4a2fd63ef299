#pragma once

#include "file_journal/retention.h"

namespace libra::file_journal {

// What one node does to the roots while an attempt runs and when it ends. The ranks create roots at any time, so each
// method looks for them again. A root that several nodes see is pruned by the first that claims it.
class RootKeeper {
 public:
  RootKeeper(JobLocation job, std::uint32_t generation, std::uint32_t node_index, History history,
             std::set<std::uint32_t> continued_generations = {})
      : job_(std::move(job)),
        generation_(generation),
        node_index_(node_index),
        history_(std::move(history)),
        continued_generations_(std::move(continued_generations)) {}

  // See activity_stamps.h.
  void reopen_stamps();
  void renew_stamps();
  void end_stamps();
  // Call it once a move has written or renamed `paths` on this host. `checkpoint_boundary` is that of the last
  // checkpoint.
  void supersede_records(const std::set<std::string>& paths, Interval checkpoint_boundary);
  // Call it if the job turns out to have no checkpoints.
  void remove_checkpoint_markers();
  // Takes the files that the checkpoint carries and that were open at its save. A root on another disk has no marker
  // for them.
  void set_carried_open_paths(std::set<std::string> paths) { carried_open_paths_ = std::move(paths); }
  // Both return the results of keep_truncated_files.
  std::vector<KeptFile> handle_confirmation(History history, Interval oldest_boundary);
  std::vector<KeptFile> handle_job_success();

 private:
  std::set<std::uint32_t> list_stamped_generations() const;
  std::vector<RootDirectory> list_roots();
  std::vector<RootDirectory> list_owned_roots();

  JobLocation job_;
  std::uint32_t generation_;
  std::uint32_t node_index_;
  History history_;
  std::set<std::uint32_t> continued_generations_;  // those that a move has ended since the last checkpoint
  std::set<std::string> carried_open_paths_;
  std::map<std::string, std::optional<bool>> root_ownership_;  // by path; nothing before the claim
  bool has_removed_earlier_roots_ = false;
};

}  // namespace libra::file_journal
