#include "agent/moves/moved_node.h"

#include <fcntl.h>

#include <filesystem>

#include "agent/images/segment_image.h"
#include "storage/composite_file.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

Bytes read_part(const storage::FilePart& part) {
  Bytes bytes(part.byte_count);
  if (part.file) part.file->read_bytes(part.offset, bytes);
  return bytes;
}

storage::FilePart compose_section(const MovedNode& node, const MovedOutput& output) {
  const storage::FilePart bytes = storage::create_memory_part(output.section);
  std::vector<storage::FilePart> parts;
  std::uint64_t start = 0;
  for (const storage::SnapshotInsertion& insertion : output.large_files) {
    parts.push_back({bytes.file, start, insertion.offset - start});
    ProcessImageFile file = duplicate_process_file(node.large_files.at(insertion.path)->descriptor, 0, 0);
    parts.push_back({storage::adopt_file(std::move(file.file), insertion.path, storage::ReadMode::kCached), 0,
                     insertion.byte_count});
    start = insertion.offset;
  }
  parts.push_back({bytes.file, start, bytes.byte_count - start});
  return storage::compose_parts("the output of a moved rank", std::move(parts));
}

template <typename Visit>
void visit_nodes(const MovedNodes& nodes, int first_rank, int rank_count, const Visit& visit) {
  for (int rank = first_rank; rank < first_rank + rank_count;) {
    const auto node = nodes.find(rank);
    if (node == nodes.end()) throw_error(ErrorClass::kOther, "it lacks the image of rank {}", rank);
    visit(rank, node->second);
    rank += static_cast<int>(node->second.record->outputs.size());
  }
}

}  // namespace

ProcessImageFile duplicate_process_file(const FileDescriptor& file, std::uint64_t offset, std::uint64_t byte_count) {
  return {FileDescriptor(check_system_call(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "duplicate the file of an image")),
          offset, byte_count};
}

MovedNode MovedNode::duplicate() const {
  MovedNode copy{record, {}, large_files};
  for (const ProcessImageFile& process : processes)
    copy.processes.push_back(duplicate_process_file(process.file, process.offset, process.byte_count));
  return copy;
}

MovedNodes split_captured_image(CapturedImage image, int first_rank, std::vector<MovedOutput> outputs,
                                const std::string& program_files_path) {
  MovedNodes nodes;
  int end_index = static_cast<int>(outputs.size());
  for (auto entry = image.nodes.rbegin(); entry != image.nodes.rend(); end_index = (entry++)->first) {
    auto record = std::make_shared<NodeRecord>(
        NodeRecord{std::move(entry->second.state), read_part(entry->second.segment), {}, program_files_path});
    MovedNode& node = nodes[first_rank + entry->first];
    for (int local_index = entry->first; local_index < end_index; ++local_index) {
      for (const storage::SnapshotInsertion& file : outputs[local_index].large_files)
        node.large_files[file.path] = create_range_file(storage::open_regular_file(file.path), file.path);
      record->outputs.push_back(std::move(outputs[local_index]));
      if (!image.processes.empty()) node.processes.push_back(std::move(image.processes[local_index]));
    }
    node.record = std::move(record);
  }
  return nodes;
}

LoadedImage load_moved_nodes(const MovedNodes& nodes, int first_rank, int rank_count, bool has_adopted_ranks,
                             const std::string& checkpoint_directory) {
  LoadedImage image;
  visit_nodes(nodes, first_rank, rank_count, [&](int rank, const MovedNode& node) {
    image.states.push_back(node.record->state);
    if (has_adopted_ranks) return;
    if (node.processes.empty()) throw_error(ErrorClass::kOther, "the process of rank {} has ended", rank);
    for (ProcessImageFile& process : node.duplicate().processes) {
      process.program_file_directory =
          std::filesystem::absolute(checkpoint_directory) / node.record->program_files_path;
      image.processes.push_back(std::move(process));
    }
    image.segments.push_back(restore_segment(*storage::create_memory_part(node.record->segment).file));
  });
  return image;
}

void visit_moved_outputs(const MovedNodes& nodes, int first_rank, int rank_count,
                         const std::function<void(int, const MovedOutput&, storage::FilePart)>& visit) {
  visit_nodes(nodes, first_rank, rank_count, [&](int rank, const MovedNode& node) {
    for (const MovedOutput& output : node.record->outputs) visit(rank++, output, compose_section(node, output));
  });
}

}  // namespace libra
