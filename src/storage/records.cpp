#include "storage/records.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <ratio>
#include <utility>

#include "base/checksum.h"
#include "storage/erasure_code.h"

namespace libra::storage {
namespace {

// Keeps the sum over a set far below 2^64.
constexpr std::uint64_t kMaxEncodedSize = std::uint64_t{1} << 46;
constexpr std::size_t kMaxSetRankCount = std::size_t{1} << 16;
constexpr std::size_t kMaxAncestorCount = 1024;
constexpr std::size_t kEmptyCollectionSize = sizeof(std::uint32_t);

bool has_distinct_holders(const FragmentSet& set) {
  const HolderPositions& positions = set.holder_positions;
  return positions.empty() || (positions.size() == set.checksums.size() &&
                               positions.size() == std::set(positions.begin(), positions.end()).size());
}

bool is_valid_set(const FragmentSet& set) {
  return has_distinct_holders(set) && 0 < set.data_count && set.data_count <= set.checksums.size() &&
         set.checksums.size() <= kMaxFragmentCount && !set.encoded_sizes.empty() &&
         set.encoded_sizes.size() <= kMaxSetRankCount && std::ranges::min(set.encoded_sizes) > 0 &&
         std::ranges::max(set.encoded_sizes) <= kMaxEncodedSize;
}

void check_fragment_sets(const FragmentSets& sets, int rank_count) {
  std::int64_t end_rank = 0;
  for (const auto& [first_rank, set] : sets) {
    const bool is_disjoint = first_rank >= std::exchange(end_rank, first_rank + std::ssize(set.encoded_sizes));
    if (!is_disjoint || end_rank > rank_count || !is_valid_set(set))
      throw_error(ErrorClass::kIo, "its fragment set at rank {} is invalid", first_rank);
  }
}

void check_layering(const Layering& layering, int rank_count) {
  for (const auto& [rank, digest] : layering.difference_files) {
    if (rank < 0 || rank >= rank_count) throw_error(ErrorClass::kIo, "it has a difference file for rank {}", rank);
  }
  for (const auto& [layer, base] : layering.bases) {
    const auto has_difference_file = [&](const auto& entry) { return layering.difference_files.contains(entry.first); };
    if (layer <= kTopLayer || layer > kMaxBaseLayerCount || !std::ranges::all_of(base.files, has_difference_file))
      throw_error(ErrorClass::kIo, "its base layer {} is invalid", layer);
    check_fragment_sets(base.fragment_sets, rank_count);
  }
}

template <typename... Fields>
void decode_fields(ByteView body, Fields&... fields) {
  std::tie(fields...) = decode<std::tuple<Fields...>>(body);
}

// Later format versions have appended fields to the record, whose empty values are `byte_count` zero bytes.
template <typename Record>
Record decode_with_empty_fields(ByteView body, std::size_t byte_count) {
  Bytes bytes(body.begin(), body.end());
  bytes.resize(bytes.size() + byte_count);
  return decode<Record>(bytes);
}

// Before format version 5 a fragment set ends with its checksums. `later_fields` follow the sets.
CommitRecord decode_without_holder_positions(ByteView body, auto... later_fields) {
  using Numbers = std::vector<std::uint64_t>;
  std::map<int, std::tuple<Generation, std::uint32_t, Numbers, Numbers>> sets;
  CommitRecord record;
  decode_fields(body, record.series, record.version, record.job_id, record.step, record.block_size,
                record.mapping_rank_counts, record.shards, record.unix_time_s, record.command, record.revision, sets,
                record.*later_fields...);
  for (const auto& [first_rank, fields] : sets) {
    FragmentSet& set = record.fragment_sets[first_rank];
    std::tie(set.generation, set.data_count, set.encoded_sizes, set.checksums) = fields;
  }
  return record;
}

}  // namespace

void ShardDigest::append_block(ByteView block) {
  byte_count += block.size();
  checksum = compute_checksum(block, checksum);
}

std::uint64_t FragmentSet::compute_fragment_size() const {
  return (std::accumulate(encoded_sizes.begin(), encoded_sizes.end(), std::uint64_t{0}) + data_count - 1) / data_count;
}

void merge(Layering& layering, Layering other) {
  layering.difference_files.merge(other.difference_files);
  for (auto& [layer, base] : other.bases) {
    layering.bases[layer].files.merge(base.files);
    layering.bases[layer].fragment_sets.merge(base.fragment_sets);
  }
}

CommitRecord CommitRecord::decode_version_1(ByteView body) {
  CommitRecord record;
  decode_fields(body, record.series, record.version, record.job_id, record.step, record.block_size,
                record.mapping_rank_counts, record.shards);
  return record;
}

CommitRecord CommitRecord::decode_version_2(ByteView body) { return decode_without_holder_positions(body); }

CommitRecord CommitRecord::decode_version_3(ByteView body) {
  return decode_without_holder_positions(body, &CommitRecord::ancestors, &CommitRecord::argument_targets);
}

CommitRecord CommitRecord::decode_version_4(ByteView body) {
  return decode_without_holder_positions(body, &CommitRecord::ancestors, &CommitRecord::argument_targets,
                                         &CommitRecord::is_image);
}

void CommitRecord::check_fields() const {
  if (block_size == 0 || block_size > kMaxBlockSize) {
    throw_error(ErrorClass::kIo, "block_size={} is not in [1, {}]", block_size, kMaxBlockSize);
  }
  std::size_t mapped_rank_count = 0;
  for (const int rank_count : mapping_rank_counts) {
    if (rank_count < 1) throw_error(ErrorClass::kIo, "its mapping has a node with {} ranks", rank_count);
    mapped_rank_count += rank_count;
  }
  if (shards.empty() || mapped_rank_count != shards.size()) {
    throw_error(ErrorClass::kIo, "it has {} shards and maps {} ranks", shards.size(), mapped_rank_count);
  }
  check_fragment_sets(fragment_sets, get_rank_count());
  check_layering(layering, get_rank_count());
}

std::int64_t CommitRecord::get_unix_time_ns() const {
  constexpr std::int64_t kMaxTimeS = std::numeric_limits<std::int64_t>::max() / std::nano::den;
  return std::clamp<std::int64_t>(unix_time_s.value_or(0), 0, kMaxTimeS) * std::nano::den;
}

bool CommitRecord::has_same_contents(const CommitRecord& other) const {
  return job_id == other.job_id && step == other.step && block_size == other.block_size && shards == other.shards;
}

void CommitRecord::inherit_ancestors(const CommitRecord& parent, const std::set<Generation>& continued_generations) {
  ancestors = parent.ancestors;
  if (get_generation(parent.version) != get_generation(version)) ancestors.emplace(parent.version, parent.job_id);
  add_continued_ancestors(continued_generations);
}

void CommitRecord::add_continued_ancestors(const std::set<Generation>& continued_generations) {
  for (const Generation generation : continued_generations)
    ancestors.emplace(compose_final_version(generation), job_id);
  while (ancestors.size() > kMaxAncestorCount) ancestors.erase(ancestors.begin());
}

bool CommitRecord::has_all_ancestors() const { return is_image && ancestors.size() < kMaxAncestorCount; }

std::optional<bool> CommitRecord::is_descendant_of(const CommitRecord& other) const {
  std::map<Version, std::uint64_t> lineage = ancestors;
  lineage.emplace(version, job_id);
  const auto entry = lineage.lower_bound(other.version);
  if (entry == lineage.end()) return false;
  if (get_generation(entry->first) == get_generation(other.version)) return entry->second == other.job_id;
  return entry == lineage.begin() ? std::nullopt : std::optional(false);
}

std::vector<FileId> CommitRecord::list_shard_files(int first_rank, int end_rank) const {
  std::vector<FileId> files;
  for (int rank = first_rank; rank < end_rank; ++rank) {
    files.push_back({rank});
    for (const auto& [layer, base] : layering.bases) {
      if (base.files.contains(rank)) files.push_back({.rank = rank, .layer = layer});
    }
  }
  return files;
}

std::set<int> CommitRecord::list_layers(int first_rank, int end_rank) const {
  std::set<int> layers{kTopLayer};
  for (const auto& [layer, base] : layering.bases) {
    if (base.files.lower_bound(first_rank) != base.files.lower_bound(end_rank)) layers.insert(layer);
  }
  return layers;
}

const FragmentSets& CommitRecord::get_fragment_sets(int layer) const {
  return layer == kTopLayer ? fragment_sets : layering.bases.at(layer).fragment_sets;
}

FragmentSets& CommitRecord::get_fragment_sets(int layer) {
  return layer == kTopLayer ? fragment_sets : layering.bases.at(layer).fragment_sets;
}

const FragmentSet& CommitRecord::get_fragment_set(const FileId& fragment) const {
  return get_fragment_sets(fragment.layer).at(fragment.rank);
}

bool CommitRecord::has_skipped_holders() const {
  const auto has_positions = [](const auto& entry) { return !entry.second.holder_positions.empty(); };
  return std::ranges::any_of(list_layers(0, get_rank_count()),
                             [&](int layer) { return std::ranges::any_of(get_fragment_sets(layer), has_positions); });
}

void CommitRecord::remove_fragment_sets(const std::function<bool(int)>& is_removed) {
  const auto is_removed_entry = [&](const auto& entry) { return is_removed(entry.first); };
  std::erase_if(fragment_sets, is_removed_entry);
  for (auto& [layer, base] : layering.bases) std::erase_if(base.fragment_sets, is_removed_entry);
}

std::vector<FileId> CommitRecord::list_fragments(int rank, int layer) const {
  const FragmentSets& sets = get_fragment_sets(layer);
  const auto next_entry = sets.upper_bound(rank);
  if (next_entry == sets.begin()) return {};
  const auto& [first_rank, set] = *std::prev(next_entry);
  std::vector<FileId> fragments;
  for (int index = 0; rank - first_rank < std::ssize(set.encoded_sizes) && index < std::ssize(set.checksums); ++index)
    fragments.push_back({first_rank, index, layer});
  return fragments;
}

std::optional<FileId> CommitRecord::find_file(const std::string& name) const {
  const auto parsed_name = parse_file_name(name);
  if (!parsed_name) return std::nullopt;
  const auto& [file, generation] = *parsed_name;
  if (file.rank >= get_rank_count() || (file.layer != kTopLayer && !layering.bases.contains(file.layer)))
    return std::nullopt;
  if (file.is_top_shard()) return file;
  if (file.is_shard())
    return layering.bases.at(file.layer).files.contains(file.rank) ? std::optional(file) : std::nullopt;
  if (!get_fragment_sets(file.layer).contains(file.rank)) return std::nullopt;
  const FragmentSet& set = get_fragment_set(file);
  if (set.generation != generation || file.fragment_index >= std::ssize(set.checksums)) return std::nullopt;
  return file;
}

std::string CommitRecord::get_file_name(const FileId& file) const {
  return format_file_name(file, file.is_shard() ? 0 : get_fragment_set(file).generation);
}

ShardDigest CommitRecord::get_digest(const FileId& file) const {
  if (file.is_top_shard()) {
    const auto entry = layering.difference_files.find(file.rank);
    return entry == layering.difference_files.end() ? shards[file.rank] : entry->second;
  }
  if (file.is_shard()) return layering.bases.at(file.layer).files.at(file.rank);
  const FragmentSet& set = get_fragment_set(file);
  return {set.compute_fragment_size(), set.checksums[file.fragment_index]};
}

bool RollbackHistory::contains(Version version) const {
  return std::ranges::any_of(ranges, [version](const VoidRange& range) { return range.contains(version); });
}

void RollbackHistory::add_range(const VoidRange& range) {
  std::erase_if(ranges, [&](const VoidRange& earlier) { return earlier.base >= range.base; });
  for (VoidRange& earlier : ranges) earlier.horizon = std::min(earlier.horizon, range.base);
  ranges.push_back(range);
}

AttemptRecord AttemptRecord::decode_version_1(ByteView body) {
  AttemptRecord record{.may_have_confirmed = true};
  decode_fields(body, record.series, record.generation, record.job_id, record.void_range, record.discarded_series,
                record.pending_discards);
  return record;
}

AttemptRecord AttemptRecord::decode_version_2(ByteView body) {
  return decode_with_empty_fields<AttemptRecord>(body, kEmptyCollectionSize + 2 * sizeof(std::int64_t));
}

void AttemptRecord::check_fields() const {
  if (void_range.base > void_range.horizon || get_generation(void_range.horizon) > generation) {
    throw_error(ErrorClass::kIo, "void range ({}, {}) is invalid for generation {}", void_range.base,
                void_range.horizon, generation);
  }
}

CommitRecord read_commit_record(Disk& disk, const std::string& checkpoint_path, SeriesId series, Version version,
                                const char* file_name) {
  const std::string path = join_path(checkpoint_path, file_name);
  auto record = read_record<CommitRecord>(*disk.open_file(path));
  if (record.series != series || record.version != version) {
    throw_damage(
        path, "it belongs to " + join_path(format_series_name(record.series), format_checkpoint_name(record.version)));
  }
  return record;
}

AttemptRecord read_attempt_record(Disk& disk, const std::string& attempt_path, SeriesId series, Generation generation) {
  const std::string path = join_path(attempt_path, kAttemptFileName);
  auto record = read_record<AttemptRecord>(*disk.open_file(path));
  if (record.series != series || record.generation != generation) {
    throw_damage(
        path, "it belongs to " + join_path(format_series_name(record.series), format_attempt_name(record.generation)));
  }
  return record;
}

}  // namespace libra::storage
