#include "agent/output/output_recovery.h"

#include <algorithm>

#include "storage/host_files.h"
#include "storage/image_shard.h"
#include "storage/layered_shard.h"
#include "storage/moved_files.h"
#include "storage/shard_reader.h"

namespace libra {
namespace {

constexpr std::size_t kMaxPathCount = 1000;

struct PathSet {
  std::map<std::string, std::string> paths;  // as from list_changed_inputs

  LIBRA_FIELDS(paths)
};

// A bounded union. With the same bound everywhere, it is the start of the full one.
void merge(PathSet& set, PathSet other) {
  set.paths.merge(other.paths);
  while (set.paths.size() > kMaxPathCount) set.paths.erase(std::prev(set.paths.end()));
}

storage::SectionReader create_section_reader(std::shared_ptr<const storage::ReadableFile> file, std::uint64_t offset) {
  return [file = std::move(file), offset](std::uint64_t byte_count, const auto& consumer) mutable {
    for (Bytes part; byte_count > 0; byte_count -= part.size(), offset += part.size()) {
      part.resize(std::min<std::uint64_t>(byte_count, kMiB));
      file->read_bytes(offset, part);
      consumer(part);
    }
  };
}

// A rank that returns to a host finds the directory that it has left there.
bool is_stale_directory(const std::string& path, const storage::OutputRecord& record) {
  const std::optional<storage::HostFile> directory =
      record.host_files.contains(path) ? storage::inspect_host_file(path) : std::nullopt;
  if (!directory || storage::classify_file_system(path) == storage::FileSystemKind::kShared) return false;
  return !record.host.is_same_host(storage::HostIdentity::read_own()) ||
         directory->identity != record.host_files.at(path).identity;
}

}  // namespace

void OutputRecovery::start(Handler handler, const Sections& moved_sections) {
  select_carry_policy();
  if (!node_.is_rank_count_compatible()) return handler({});
  handler_ = std::move(handler);
  if (!moved_sections.empty()) {
    is_image_ = is_move_ = true;
    failure_ = storage::capture_failure([&] {
      for (const auto& [rank, section] : moved_sections) add_moved_section(rank, section);
    });
    return restore_files();
  }
  if (!node_.get_checkpoint()) return node_.get_options().epoch > 1 ? restore_files() : handler_({});
  is_image_ = node_.get_checkpoint()->is_image;
  const storage::NodeOptions& options = node_.get_options();
  const int first_rank = options.placement.get_first_rank(options.node_index);
  failure_ = storage::capture_failure([&] {
    for (int index = 0; index < options.placement.get_local_rank_count(options.node_index); ++index)
      add_section(first_rank + index);
  });
  if (options.mode != StartMode::kResumeOrStart || options.epoch > 1) return restore_files();
  node_.get_journal_reducer().start_round(PathSet{restorer_.list_changed_inputs()},
                                          [this](const PathSet& changed) { check_inputs(changed.paths); });
}

// On a single host, a file on its disk shares the fate of a checkpoint that is there too.
void OutputRecovery::select_carry_policy() {
  const storage::NodeOptions& options = node_.get_options();
  const storage::FileSystemKind kind = storage::classify_file_system(options.get_node_directory() + "/.");
  const bool outlives_host =
      has_several_hosts_ || !options.archive_directory.empty() || kind == storage::FileSystemKind::kShared;
  carry_policy_ = {outlives_host, outlives_host || kind == storage::FileSystemKind::kDisk};
  if (kind != storage::FileSystemKind::kMemory) {
    carry_policy_.snapshot_directory =
        storage::join_path(node_.get_store().get_attempt_path(), std::string("snapshots") + storage::kTemporarySuffix);
  }
}

void OutputRecovery::add_section(int rank) {
  const storage::CommitRecord& checkpoint = *node_.get_checkpoint();
  const std::string path = node_.get_store().get_shard_path(checkpoint.version, rank);
  if (is_image_) return add_image_section(rank, path);
  const auto open_shard = [this, path, digest = checkpoint.shards[rank], block_size = checkpoint.block_size] {
    return std::make_shared<storage::ShardReader>(storage::open_shard(disk_, path), digest, block_size);
  };
  if (!open_shard()->get_manifest().regions.contains(storage::kOutputRegionName)) return;
  restorer_.add_section(rank, [=] { return std::bind_front(&storage::ShardReader::read_data, open_shard()); });
}

void OutputRecovery::add_moved_section(int rank, const MovedSection& section) {
  if (section.contents.byte_count == 0) return;
  const auto open_section = [weak_file = std::weak_ptr(section.contents.file)] {
    const std::shared_ptr<const storage::ReadableFile> file = weak_file.lock();
    if (!file) throw_error(ErrorClass::kOther, "the move has ended");
    return create_section_reader(file, 0);
  };
  restorer_.add_section(rank, open_section);
  if (is_stale_directory(section.rank_directory, storage::read_output_record(open_section())))
    disk_.remove_path(section.rank_directory);
}

void OutputRecovery::add_image_section(int rank, const std::string& path) {
  const storage::ImageManifest manifest = storage::read_image_manifest(*storage::open_shard(disk_, path), rank);
  if (!manifest.section_sizes.contains(storage::ImageSection::kOutput)) return;
  restorer_.add_section(rank, [this, path, start = manifest.locate_section(storage::ImageSection::kOutput).offset] {
    return create_section_reader(storage::open_shard(disk_, path), start);
  });
}

// A file that any rank has written is no input, even for the ranks that have only read it.
void OutputRecovery::check_inputs(const std::map<std::string, std::string>& changed_paths) {
  if (changed_paths.empty()) return restore_files();
  PathSet written{changed_paths};
  std::erase_if(written.paths, [this](const auto& entry) { return !restorer_.has_written(entry.first); });
  node_.get_journal_reducer().start_round(std::move(written), [this, changed_paths](const PathSet& all_written) {
    const auto input = std::ranges::find_if(
        changed_paths, [&](const auto& entry) { return !all_written.paths.contains(entry.first); });
    if (input == changed_paths.end()) return restore_files();
    handler_({format_text(
        "--resume-or-start: {} has changed since the run in --checkpoint-dir {} read it; continue that run with "
        "--resume, or start afresh with --discard-checkpoints",
        input->second, node_.get_options().directory)});
  });
}

void OutputRecovery::write_files(OutputRecoveryResult& result) {
  const storage::NodeStore& store = node_.get_store();
  storage::UndoneMoves undone_moves = storage::set_aside_moved_files(
      disk_, store.get_directories(), node_.get_options(), store.get_attempt().series, node_.get_checkpoint());
  result.messages = std::move(undone_moves.messages);
  restorer_.set_displaced_paths(std::move(undone_moves.displaced_paths));
  storage::MoveChanges changes;
  const storage::Outcome failure = storage::capture_failure([&] {
    std::ranges::move(restorer_.restore_files(is_move_ ? &changes : nullptr), std::back_inserter(result.messages));
  });
  result.replaced_paths = changes.written_paths;
  result.replaced_paths.merge(changes.kept_paths);
  for (const auto& [path, kept_path] : changes.displaced_paths) result.replaced_paths.insert(path);
  storage::record_moved_files(disk_, node_.get_options(), store.get_attempt(), changes);
  if (failure) failure->rethrow();
}

// Hosts may share a disk after all, so no rank starts before every node has its files.
void OutputRecovery::restore_files() {
  OutputRecoveryResult result;
  if (!failure_) failure_ = storage::capture_failure([&] { write_files(result); });
  const std::string prefix =
      format_text("cannot restore the output files on node {}", node_.get_options().get_node_number());
  node_.get_journal_reducer().start_round(
      storage::add_prefix(failure_, prefix), [this, result](const storage::Outcome& failure) {
        handler_({failure ? failure->text : "", result.messages, result.replaced_paths,
                  is_image_ ? std::set<std::string>() : restorer_.list_open_paths()});
      });
}

}  // namespace libra
