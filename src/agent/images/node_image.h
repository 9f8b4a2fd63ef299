// What an image checkpoint holds of one agent's nodes, on its way to and from storage.
#pragma once

#include "agent/images/input_position.h"
#include "agent/routing/data_router.h"
#include "process/partial_lines.h"
#include "storage/composite_file.h"
#include "storage/failure.h"

namespace libra {

// The part of a node that is neither in a rank nor in the segment.
struct NodeState {
  RouterState router;
  InputPosition input;                        // in the node of rank 0
  std::map<int, PartialLines> partial_lines;  // by rank

  LIBRA_FIELDS(router, input, partial_lines)
};

// A range of a file that holds the image of one process. In a LoadedImage the file may be an image::ScatterList.
struct ProcessImageFile {
  FileDescriptor file;
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
  std::string program_file_directory;  // replaces that of the LoadedImage, unless it is empty
};

struct CapturedNode {
  NodeState state;
  storage::FilePart segment;  // see segment_image.h
};

struct CapturedImage {
  storage::Outcome failure;                 // makes the save fail on all nodes; the other fields are then unused
  std::vector<ProcessImageFile> processes;  // by local index
  std::map<int, CapturedNode> nodes;        // by the local index of the node's first rank
  std::string warning;                      // printed once the image is confirmed
};

struct LoadedImage {
  std::vector<ProcessImageFile> processes;  // by local index
  std::vector<NodeSegment> segments;        // in rank order
  std::vector<NodeState> states;            // likewise
  std::string program_file_directory;       // see image/program_files.h; may be empty
};

}  // namespace libra
