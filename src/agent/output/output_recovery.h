// The step between the rollback of the job's files and the start of the ranks: it checks their inputs, and gives them
// the files that the checkpoint carries. Use it on the storage thread.
#pragma once

#include "storage/output_restorer.h"
#include "storage/storage_node.h"

namespace libra {

struct OutputRecoveryResult {
  std::string error;                     // the same on every node; if it is not empty, no rank may start
  std::vector<std::string> messages;     // of this node
  std::set<std::string> replaced_paths;  // that a move has written or renamed on this host
  std::set<std::string> open_paths;      // see OutputRestorer; empty if the ranks continue from images
};

class OutputRecovery {
 public:
  using Handler = std::function<void(const OutputRecoveryResult&)>;
  struct MovedSection {
    storage::FilePart contents;  // a whole file; may be empty
    std::string rank_directory;  // unless it is empty, the section has all files that belong there
  };
  using Sections = std::map<int, MovedSection>;  // by rank

  OutputRecovery(storage::StorageNode& node, storage::Disk& disk, bool has_several_hosts)
      : node_(node), disk_(disk), has_several_hosts_(has_several_hosts) {}

  // Every node calls it. It takes one round of the journal's reducer, and up to two more for --resume-or-start.
  // After a move, `moved_sections` has all local ranks, and replaces the sections of the checkpoint.
  void start(Handler handler, const Sections& moved_sections = {});
  storage::OutputHistory get_history(int rank) const { return restorer_.get_history(rank, !is_image_); }
  storage::CarryPolicy get_carry_policy() const { return carry_policy_; }

 private:
  void select_carry_policy();
  void add_section(int rank);
  void add_moved_section(int rank, const MovedSection& section);
  void add_image_section(int rank, const std::string& path);
  void check_inputs(const std::map<std::string, std::string>& changed_paths);
  void restore_files();
  void write_files(OutputRecoveryResult& result);

  storage::StorageNode& node_;
  storage::Disk& disk_;
  bool has_several_hosts_;
  bool is_image_ = false;  // the checkpoint that the attempt has started from
  bool is_move_ = false;
  storage::CarryPolicy carry_policy_;
  storage::OutputRestorer restorer_;
  storage::Outcome failure_;
  Handler handler_;
};

}  // namespace libra
