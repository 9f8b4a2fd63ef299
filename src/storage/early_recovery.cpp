#include "storage/early_recovery.h"

#include <algorithm>

#include "base/phase_log.h"
#include "storage/redundancy_state.h"

namespace libra::storage {
namespace {

constexpr std::size_t kMaxRecordPartSize = 256 * kKiB;

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

}  // namespace

EarlyRecovery::EarlyRecovery(Environment environment, AgentCache& cache, Queries queries)
    : environment_(std::move(environment)), cache_(cache), queries_(std::move(queries)) {}

void EarlyRecovery::handle_suspicion(const SuspectedLoss& loss) {
  const bool is_new = !std::exchange(loss_, loss).has_value();
  if (is_new) record_phase("suspected");
  if (is_new && is_node()) {
    std::vector<StoredCopy> copies = load_own_files();
    if (checkpoint_ && !verified_checkpoint_) {
      verified_checkpoint_ = checkpoint_;
      verifier_.start(*verified_checkpoint_, std::move(copies), [this](const std::vector<StoredCopy>&) {
        verified_checkpoint_.reset();
        record_phase("verified_early");
      });
    }
  }
  if (!is_node() && !checkpoint_ && !partial_record_ && loss.first_rank < loss.end_rank) request_record();
  fetch_next_shard();
}

void EarlyRecovery::end_suspicion() {
  loss_.reset();
  checkpoint_.reset();
  server_.clear();
  verifier_.cancel();
  tried_shards_.clear();
  file_.reset();
  remove_early_shards(environment_.disk, cache_);
}

void EarlyRecovery::handle_peer_message(int source, ByteView message) {
  const auto header = codec::read_new_value<PeerHeader>(message);
  if (const auto* request = std::get_if<ReadRequest>(&header)) {
    if (!checkpoint_) load_own_files();  // The reader may have heard of the suspicion first.
    const auto [reply, payload] = server_.read_range(source, *request);
    send_to_peer(environment_.network, source, reply, payload);
  } else if (std::holds_alternative<RecordRequest>(header)) {
    send_record(source);
  } else if (const auto* part = std::get_if<RecordPart>(&header)) {
    handle_record_part(*part, message);
  } else {
    fetcher_.handle_reply(std::get<ReadReply>(header), message);
  }
}

std::vector<StoredCopy> EarlyRecovery::load_own_files() {
  std::optional<CommitRecord> checkpoint = queries_.get_checkpoint();
  if (!checkpoint || checkpoint->get_rank_count() != options_.placement.get_rank_count()) return {};
  checkpoint_ = std::move(checkpoint);
  server_.clear();
  std::vector<StoredCopy> copies;
  const std::string path =
      get_checkpoint_path(options_.get_node_directory(), checkpoint_->series, checkpoint_->version);
  capture_failure([&] {
    for (const FileId& file : list_stored_files(environment_.disk, path, *checkpoint_)) {
      server_.add_file(file, join_path(path, checkpoint_->get_file_name(file)));
      copies.push_back({file, path});
    }
  });
  return copies;
}

void EarlyRecovery::request_record() {
  int source = 0;
  while (loss_->node_indices.contains(source)) ++source;
  partial_record_.emplace();
  send_to_peer(environment_.network, source, RecordRequest());
}

void EarlyRecovery::send_record(int destination) {
  if (!checkpoint_) load_own_files();
  const Bytes record = encode(checkpoint_);
  for (std::size_t offset = 0; offset < record.size(); offset += kMaxRecordPartSize) {
    const ByteView part = ByteView(record).subspan(offset, std::min(kMaxRecordPartSize, record.size() - offset));
    send_to_peer(environment_.network, destination, RecordPart{offset + part.size() == record.size()}, part);
  }
}

void EarlyRecovery::handle_record_part(const RecordPart& part, ByteView payload) {
  partial_record_.value().insert(partial_record_->end(), payload.begin(), payload.end());
  if (!part.is_last) return;
  const Bytes record = *std::exchange(partial_record_, std::nullopt);
  if (!loss_) return;
  checkpoint_ = decode<std::optional<CommitRecord>>(record);
  fetch_next_shard();
}

// Where the layout puts the files. One that is missing there fails the shard.
CopyMap EarlyRecovery::locate_sources(const FileId& shard) const {
  std::vector<FileId> files = checkpoint_->list_fragments(shard.rank, shard.layer);
  files.push_back(shard);
  CopyMap sources;
  for (const FileId& file : files) {
    const std::optional<int> node_index = find_assigned_node(*checkpoint_, options_, file);
    if (node_index && !loss_->node_indices.contains(*node_index))
      sources.add_copies(file, {.source = node_index, .count = 1});
  }
  return sources;
}

// One shard at a time, so that the recovery finds most of the work complete whenever it begins.
void EarlyRecovery::fetch_next_shard() {
  if (is_fetching_ || !loss_ || !checkpoint_) return;
  std::vector<FileId> shards = checkpoint_->list_shard_files(loss_->first_rank, loss_->end_rank);
  std::erase_if(shards, [this](const FileId& shard) {
    return tried_shards_.contains(shard) || options_.placement.get_node_index(shard.rank) == options_.node_index;
  });
  std::uint64_t byte_count = 0;
  for (const FileId& shard : shards) byte_count += checkpoint_->get_digest(shard).byte_count;
  for (const FileId& shard : shards) {
    const CopyMap sources = locate_sources(shard);
    if (sources.select_sources(*checkpoint_, shard).empty()) continue;
    tried_shards_.insert(shard);
    const Outcome failure = capture_failure([&] {
      const std::string& directory = cache_.early_directory;
      const std::string parent = get_parent_path(directory);
      for (const std::string& path : {get_parent_path(parent), parent, directory})
        environment_.disk.create_directory(path);
      if (!queries_.has_space(byte_count)) return;
      file_ = environment_.disk.create_file(join_path(directory, checkpoint_->get_file_name(shard)));
      file_->disable_caching();
    });
    if (failure || !file_) return;
    is_fetching_ = true;
    return fetcher_.start(
        *checkpoint_, sources, {shard}, [this](const FileId&, ByteView block) { write_block(block); },
        std::bind_front(&EarlyRecovery::finish_shard, this, shard));
  }
}

void EarlyRecovery::write_block(ByteView block) {
  if (!file_) throw_error(ErrorClass::kOther, "the suspicion has ended");
  file_->append_bytes(block);
}

void EarlyRecovery::finish_shard(const FileId& shard, const Outcome& failure) {
  is_fetching_ = false;
  if (const std::unique_ptr<WritableFile> file = std::move(file_); file && !failure) {
    capture_failure([&] {
      file->close(Durability::kDurable);
      const std::string path = join_path(cache_.early_directory, checkpoint_->get_file_name(shard));
      cache_.verified_files.add_file(path,
                                     {checkpoint_->get_digest(shard), environment_.disk.read_modification_time(path),
                                      environment_.scheduler.get_time()});
    });
  }
  fetch_next_shard();
  if (!is_fetching_) record_phase("fetched_early");
}

// The parent may also hold what an earlier agent of this host has left.
void remove_early_shards(Disk& disk, AgentCache& cache) {
  cache.verified_files.clear();
  if (!cache.early_directory.empty())
    capture_failure([&] { disk.remove_path(get_parent_path(cache.early_directory)); });
}

std::optional<std::string> find_early_shard(const Environment& environment, const AgentCache& cache,
                                            const CommitRecord& checkpoint, const FileId& shard) {
  std::string path = join_path(cache.early_directory, checkpoint.get_file_name(shard));
  if (!cache.verified_files.has_file(environment.disk, path, checkpoint.get_digest(shard),
                                     environment.scheduler.get_time()))
    return std::nullopt;
  return path;
}

}  // namespace libra::storage
