#include "tool/extract_command.h"

#include "storage/layered_shard.h"
#include "storage/shard_assembler.h"
#include "storage/shard_extraction.h"
#include "tool/checkpoint_directory.h"

namespace libra {
namespace {

using storage::join_path;

storage::CommitRecord select_checkpoint(const CheckpointDirectory& checkpoints, const std::string& directory,
                                        std::optional<std::int64_t> step) {
  if (checkpoints.get_series().size() != 1) {
    throw_error(ErrorClass::kIo, "D={} holds the checkpoints of {} jobs instead of one", directory,
                checkpoints.get_series().size());
  }
  storage::SeriesInventory series = checkpoints.get_series().begin()->second;
  if (series.conflict) throw series.conflict->convert_to_error();
  if (const std::optional<std::string> damage = series.find_lost_commit(); damage && !step)
    throw_error(ErrorClass::kIo, "the last checkpoint has no intact commit record: {}", *damage);
  if (step) series.restore_given_up_commits(*step);
  std::vector<storage::Version> versions = series.list_valid_versions();
  std::ranges::copy(series.list_retained_versions(), std::back_inserter(versions));
  for (const storage::Version version : versions) {
    const auto commit = series.commits.find(version);
    if (commit != series.commits.end() && (!step || commit->second.step == *step)) return commit->second;
  }
  throw_error(ErrorClass::kIo, "D={} holds no checkpoint of --step={}", directory, *step);
}

void rebuild_shard(const storage::CommitRecord& commit, const storage::FileId& id, const VerifiedCheckpoint& checkpoint,
                   const std::string& path) {
  storage::PosixDisk disk;
  const std::vector<storage::FileId> files = checkpoint.copies.select_sources(commit, id);
  std::vector<std::unique_ptr<storage::ReadableFile>> sources;
  sources.reserve(files.size());
  for (const storage::FileId& file : files) sources.push_back(disk.open_file(checkpoint.paths.at(file)));
  storage::ShardAssembler assembler(commit, id.rank, files);
  const std::unique_ptr<storage::WritableFile> shard = disk.create_file(path);
  Bytes pieces;
  for (std::size_t stripe_index = 0; stripe_index < assembler.get_stripe_count(); ++stripe_index) {
    const auto [offset, piece_size] = assembler.get_range(stripe_index);
    pieces.resize(piece_size * sources.size());
    for (std::size_t index = 0; index < sources.size(); ++index)
      sources[index]->read_bytes(offset, MutableByteView(pieces).subspan(index * piece_size, piece_size));
    assembler.append_stripe(pieces, [&](ByteView block) { shard->append_bytes(block); });
  }
  shard->close(storage::Durability::kVolatile);
}

// A rebuilt shard passes through a file, which is deleted once it is open.
std::unique_ptr<storage::ReadableFile> open_layer(const storage::CommitRecord& commit, const storage::FileId& id,
                                                  const VerifiedCheckpoint& checkpoint,
                                                  const std::string& temporary_path) {
  storage::PosixDisk disk;
  if (checkpoint.paths.contains(id)) return disk.open_file(checkpoint.paths.at(id));
  std::unique_ptr<storage::ReadableFile> shard;
  const storage::Outcome failure = storage::capture_failure([&] {
    rebuild_shard(commit, id, checkpoint, temporary_path);
    shard = disk.open_file(temporary_path);
  });
  disk.remove_path(temporary_path);
  if (failure) throw failure->convert_to_error();
  return shard;
}

}  // namespace

void run_extract_command(const std::string& directory, std::optional<std::int64_t> step,
                         const std::string& output_directory, std::ostream& output) {
  storage::PosixDisk disk;
  if (!disk.list_directory(output_directory).empty())
    throw_error(ErrorClass::kArgument, "--extract={} is not empty", output_directory);
  CheckpointDirectory checkpoints(directory);
  const storage::CommitRecord commit = select_checkpoint(checkpoints, directory, step);
  if (commit.is_image)
    throw_error(ErrorClass::kArgument, "{} holds processes; --extract needs a checkpoint that the program has saved",
                commit.describe());
  const VerifiedCheckpoint checkpoint = checkpoints.verify_checkpoint(commit);
  disk.create_directory(output_directory);
  for (int rank = 0; rank < commit.get_rank_count(); ++rank) {
    if (checkpoint.count_tolerated_disk_losses(commit, rank) < 0) continue;
    const std::string path = join_path(output_directory, storage::format_shard_name(rank));
    const auto open_own_layer = [&](int layer) {
      return open_layer(commit, {.rank = rank, .layer = layer}, checkpoint, path + ".tmp");
    };
    storage::extract_shard(storage::open_shard(open_own_layer(storage::kTopLayer), open_own_layer), commit.shards[rank],
                           commit.block_size, path);
  }
  checkpoint.copies.check_is_complete(commit);
  output << format_text("extracted step {} of {} ranks to {}\n", commit.step, commit.get_rank_count(),
                        output_directory);
}

}  // namespace libra
