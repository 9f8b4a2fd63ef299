#include "storage/layout.h"

#include <charconv>

#include "base/format.h"
#include "storage/failure.h"

namespace libra::storage {
namespace {

constexpr std::string_view kBasePrefix = "base-";

// Returns the number after the '-' at `separator_index`, or zero.
template <typename Number>
Number read_number(const std::string& name, std::size_t separator_index, int base = 10) {
  Number number = 0;
  if (separator_index != std::string::npos) {
    std::from_chars(name.data() + separator_index + 1, name.data() + name.size(), number, base);
  }
  return number;
}

template <typename Number>
std::optional<Number> parse_name(const std::string& name, std::string (*format_name)(Number), int base = 10) {
  const auto number = read_number<Number>(name, name.rfind('-'), base);
  return format_name(number) == name ? std::optional(number) : std::nullopt;
}

}  // namespace

std::string format_node_name(int node_index) { return format_text("node-{}", node_index); }
std::string format_series_name(SeriesId series) { return format_text("job-{:016x}", series); }
std::string format_removal_name(SeriesId series) { return format_text("removed-{:016x}", series); }
std::string format_attempt_name(Generation generation) { return format_text("attempt-{}", generation); }
std::string format_finish_name(std::uint64_t command_digest) { return format_text("finished-{}", command_digest); }
std::string format_rollback_name(Generation generation) { return format_text("rollback-{}", generation); }
std::string format_seal_name(Generation generation) { return format_text("seal-{}", generation); }
std::string format_shard_name(int rank) { return format_text("rank-{}", rank); }

std::string format_owner_name(std::uint64_t job_id, std::uint64_t epoch) {
  return format_text("owner-{}-{:016x}", epoch, job_id);
}

std::string format_unseal_name(Generation generation, std::uint64_t job_id) {
  return format_text("unsealed-{}-{:016x}", generation, job_id);
}

std::string format_file_name(const FileId& file, Generation generation) {
  const std::string prefix = file.layer == kTopLayer ? "" : format_text("{}{}-", kBasePrefix, file.layer);
  if (file.is_shard()) return prefix + format_shard_name(file.rank);
  return format_text("{}fragment-{}-{}-{}", prefix, file.rank, file.fragment_index, generation);
}

std::string format_checkpoint_name(Version version) {
  return format_text("checkpoint-{}-{}", get_generation(version), static_cast<std::uint32_t>(version));
}

std::optional<int> parse_node_name(const std::string& name) { return parse_name(name, format_node_name); }
std::optional<SeriesId> parse_series_name(const std::string& name) { return parse_name(name, format_series_name, 16); }
std::optional<Generation> parse_attempt_name(const std::string& name) { return parse_name(name, format_attempt_name); }
std::optional<std::uint64_t> parse_finish_name(const std::string& name) { return parse_name(name, format_finish_name); }
std::optional<Generation> parse_seal_name(const std::string& name) { return parse_name(name, format_seal_name); }
std::optional<int> parse_shard_name(const std::string& name) { return parse_name(name, format_shard_name); }

std::optional<SeriesId> parse_removal_name(const std::string& name) {
  return parse_name(name, format_removal_name, 16);
}

std::optional<Generation> parse_rollback_name(const std::string& name) {
  return parse_name(name, format_rollback_name);
}

std::optional<Version> parse_checkpoint_name(const std::string& name) {
  const Version version =
      compose_version(read_number<Generation>(name, name.find('-')), read_number<std::uint32_t>(name, name.rfind('-')));
  return version != 0 && format_checkpoint_name(version) == name ? std::optional(version) : std::nullopt;
}

std::optional<std::pair<std::uint64_t, std::uint64_t>> parse_owner_name(const std::string& name) {
  const auto epoch = read_number<std::uint64_t>(name, name.find('-'));
  const auto job_id = read_number<std::uint64_t>(name, name.rfind('-'), 16);
  return format_owner_name(job_id, epoch) == name ? std::optional(std::pair(job_id, epoch)) : std::nullopt;
}

std::optional<std::pair<Generation, std::uint64_t>> parse_unseal_name(const std::string& name) {
  const auto generation = read_number<Generation>(name, name.find('-'));
  const auto job_id = read_number<std::uint64_t>(name, name.rfind('-'), 16);
  return format_unseal_name(generation, job_id) == name ? std::optional(std::pair(generation, job_id)) : std::nullopt;
}

std::optional<std::pair<FileId, Generation>> parse_fragment_name(const std::string& name) {
  const auto file = parse_file_name(name);
  return file && !file->first.is_shard() ? file : std::nullopt;
}

std::optional<std::pair<FileId, Generation>> parse_file_name(const std::string& name) {
  FileId file;
  Generation generation = 0;
  std::size_t separator_index = name.find('-');
  if (name.starts_with(kBasePrefix)) {
    file.layer = read_number<int>(name, separator_index);
    separator_index = name.find('-', name.find('-', separator_index + 1) + 1);
  }
  file.rank = read_number<int>(name, separator_index);
  if (separator_index != name.rfind('-')) {
    file.fragment_index = read_number<int>(name, name.find('-', separator_index + 1));
    generation = read_number<Generation>(name, name.rfind('-'));
  }
  if (file.rank < 0 || file.layer < 0 || format_file_name(file, generation) != name) return std::nullopt;
  return std::pair(file, generation);
}

std::string get_checkpoint_path(const std::string& node_directory, SeriesId series, Version version) {
  return join_path(join_path(node_directory, format_series_name(series)), format_checkpoint_name(version));
}

bool is_obsolete_name(const std::string& name, Generation generation, Version horizon,
                      const std::set<Version>& kept_versions) {
  if (const auto version = parse_checkpoint_name(name)) return *version < horizon && !kept_versions.contains(*version);
  return parse_attempt_name(name).value_or(generation) < generation;
}

void remove_committed_directory(Disk& disk, const std::string& path) {
  capture_failure([&] {
    disk.remove_path(join_path(path, kCommitFileName));
    disk.remove_path(path);
  });
}

}  // namespace libra::storage
