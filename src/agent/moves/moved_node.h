// What a move carries of one logical node. Unlike a checkpoint it stays in memory, and serves one attempt.
#pragma once

#include "agent/images/image_output.h"
#include "agent/images/node_image.h"
#include "agent/moves/range_file.h"

namespace libra {

// What the ranks' files need on the new host.
struct MovedOutput {
  Bytes section;                                        // see storage/output_record.h; may be empty
  std::vector<storage::SnapshotInsertion> large_files;  // `section` lacks them; see MovedNode::large_files
  std::string rank_directory;                           // see RankDirectories
  // Set for a rank that makes checkpoint calls, and so follows its own files: those that it has changed in the attempt.
  std::optional<std::set<std::string>> changed_paths;

  LIBRA_FIELDS(section, large_files, rank_directory, changed_paths)
};

// Throws Error.
ProcessImageFile duplicate_process_file(const FileDescriptor& file, std::uint64_t offset, std::uint64_t byte_count);

// All but the processes.
struct NodeRecord {
  NodeState state;
  Bytes segment;                     // empty without processes
  std::vector<MovedOutput> outputs;  // in rank order
  std::string program_files_path;    // below --checkpoint-dir; has the copies of those that the new host lacks

  LIBRA_FIELDS(state, segment, outputs, program_files_path)
};

struct MovedNode {
  std::shared_ptr<const NodeRecord> record;
  std::vector<ProcessImageFile> processes;  // in rank order; none if the host holds the ranks themselves
  std::map<std::string, std::shared_ptr<const RangeFile>> large_files;  // by their path on the old host

  // Throws Error.
  MovedNode duplicate() const;
};

using MovedNodes = std::map<int, MovedNode>;  // by first rank

// `outputs` is by local index. Throws Error.
MovedNodes split_captured_image(CapturedImage image, int first_rank, std::vector<MovedOutput> outputs,
                                const std::string& program_files_path);

// Both take the nodes of `rank_count` ranks from `first_rank` on, and throw Error if one is missing.
LoadedImage load_moved_nodes(const MovedNodes& nodes, int first_rank, int rank_count, bool has_adopted_ranks,
                             const std::string& checkpoint_directory);
// Calls `visit` for each rank, with its complete output section.
void visit_moved_outputs(const MovedNodes& nodes, int first_rank, int rank_count,
                         const std::function<void(int rank, const MovedOutput&, storage::FilePart section)>& visit);

}  // namespace libra
