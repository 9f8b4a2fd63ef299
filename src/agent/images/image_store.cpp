#include "agent/images/image_store.h"

#include <fmt/ranges.h>

#include "agent/build_identity.h"
#include "agent/images/orphan_processes.h"
#include "agent/images/segment_image.h"
#include "image/scatter_list.h"
#include "storage/composite_file.h"
#include "storage/image_shard.h"
#include "storage/layered_shard.h"
#include "storage/posix_disk.h"
#include "storage/program_file_store.h"

namespace libra {

using storage::ImageSection;

namespace {

FileDescriptor open_for_restorer(const std::string& path) {
  const std::vector<storage::LayerExtent> extents = storage::read_layer_extents(*storage::PosixDisk().open_file(path));
  if (extents.empty()) return storage::open_regular_file(path);
  image::ScatterList list;
  for (const auto& [layer, offset, byte_count] : extents)
    list.append_range(storage::get_layer_path(path, layer), offset, byte_count);
  return list.create_file();
}

}  // namespace

std::vector<storage::RankShard> ImageStore::create_shards(CapturedImage image, ImageOutput& image_output) const {
  const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint();
  storage::SaveVote vote{.failure = image.failure, .has_state = true, .is_image = true};
  vote.step_ranks[checkpoint ? checkpoint->step + 1 : 1] = get_first_rank();
  if (vote.failure) return {{vote}};
  if (image.warning.empty()) image.warning = describe_orphan_process(get_local_rank_count());
  std::vector<storage::RankShard> shards;
  for (int local_index = 0; local_index < std::ssize(image.processes); ++local_index) {
    ProcessImageFile& process = image.processes[local_index];
    const int rank = get_first_rank() + local_index;
    std::map<ImageSection, storage::FilePart> sections;
    sections[ImageSection::kProcess] = {
        storage::adopt_file(std::move(process.file), format_text("the image of rank {}", rank),
                            storage::ReadMode::kCached),
        process.offset, process.byte_count};
    if (const auto node = image.nodes.find(local_index); node != image.nodes.end()) {
      sections[ImageSection::kNodeState] = storage::create_memory_part(encode(node->second.state));
      sections[ImageSection::kSegment] = std::move(node->second.segment);
    }
    CapturedOutput output = image_output.take_output(rank);
    if (!output.section.empty())
      sections[ImageSection::kOutput] =
          storage::insert_snapshots(storage::create_memory_part(std::move(output.section)), output.snapshots);
    vote.warning = image.warning.empty() ? output.warning : image.warning;
    const auto shard = storage::compose_image_shard(rank, get_build_identity(), sections);
    shards.push_back({vote, shard, shard->get_byte_count(), std::move(output.unsynced_paths)});
  }
  return shards;
}

// The recovery has just verified the checksums of the shards.
LoadedImage ImageStore::load_image() const {
  LoadedImage image;
  for (int rank = get_first_rank(); rank < get_first_rank() + get_local_rank_count(); ++rank) {
    const std::string path = node_.get_store().get_shard_path(node_.get_checkpoint()->version, rank);
    const auto open_layer = [&](int layer) {
      const std::string layer_path = storage::get_layer_path(path, layer);
      return storage::adopt_file(storage::open_regular_file(layer_path), layer_path, storage::ReadMode::kCached);
    };
    const std::shared_ptr<const storage::ReadableFile> shard =
        storage::open_shard(open_layer(storage::kTopLayer), open_layer);
    const storage::ImageManifest manifest = storage::read_image_manifest(*shard, rank);
    if (manifest.build_identity != get_build_identity()) {
      throw_error(
          ErrorClass::kOther,
          "it was saved by Libra {}, but this is Libra {}; resume with the mpiexec that saved it, which is stored in "
          "{}",
          manifest.build_identity, get_build_identity(),
          storage::get_program_files_path(node_.get_options().get_node_directory(), node_.get_checkpoint()->series));
    }
    const storage::FileRange process = manifest.locate_section(ImageSection::kProcess);
    image.processes.push_back({open_for_restorer(path), process.offset, process.byte_count});
    if (!manifest.section_sizes.contains(ImageSection::kSegment)) continue;
    const storage::FileRange state = manifest.locate_section(ImageSection::kNodeState);
    Bytes state_bytes(state.byte_count);
    shard->read_bytes(state.offset, state_bytes);
    image.states.push_back(decode<NodeState>(state_bytes));
    const storage::FileRange segment = manifest.locate_section(ImageSection::kSegment);
    image.segments.push_back(
        restore_segment(storage::CompositeFile(path, {{shard, segment.offset, segment.byte_count}})));
  }
  return image;
}

// The restored ranks would ignore the new command. A checkpoint records that of node 0.
void ImageStore::check_command() const {
  const storage::CommitRecord& checkpoint = *node_.get_checkpoint();
  const storage::NodeOptions& options = node_.get_options();
  if (options.node_index != 0 || options.epoch > 1) return;
  if (storage::is_same_command(checkpoint.command, checkpoint.argument_targets, options.command,
                               options.argument_paths))
    return;
  throw_error(ErrorClass::kArgument, "an image continues with its own program and arguments, which are: {}",
              fmt::join(checkpoint.command, " "));
}

int ImageStore::get_first_rank() const {
  return node_.get_options().placement.get_first_rank(node_.get_options().node_index);
}

int ImageStore::get_local_rank_count() const {
  return node_.get_options().placement.get_local_rank_count(node_.get_options().node_index);
}

}  // namespace libra
