#include "agent/output/attempt_journal.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "agent/output/abandoned_changes.h"
#include "file_journal/access_ring.h"
#include "file_journal/activity_stamps.h"
#include "file_journal/exclusions.h"

namespace libra {
namespace {

using file_journal::KeptFile;
using file_journal::NodeState;
using file_journal::RootKeeper;

constexpr std::size_t kMaxKeptFileMessageCount = 8;
constexpr int kAccessPositionBitCount = 40;  // for the positions of one generation

std::string resolve_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved_path = std::filesystem::weakly_canonical(path, error);
  const std::filesystem::path normal_path = error ? std::filesystem::path(path).lexically_normal() : resolved_path;
  return normal_path.has_filename() ? normal_path : normal_path.parent_path();
}

template <std::size_t kSize>
void store_text(char (&destination)[kSize], const std::string& text, const char* name) {
  if (text.size() >= kSize)
    throw_error(ErrorClass::kArgument, "{} has {} bytes, above {}", name, text.size(), kSize - 1);
  text.copy(destination, text.size());
}

std::string describe_rollback(const RollbackReport& report, const std::string& target) {
  const std::uint64_t other_count = report.changed_count - 1;
  std::string text = format_text("rolled back {}", report.first_changed_path);
  if (other_count > 0) text += format_text(" and {} other file{}", other_count, other_count == 1 ? "" : "s");
  text += " to " + target;
  if (report.removed_directories.empty()) return text;
  return format_text("{}; what that removed is in {}", text, fmt::join(report.removed_directories, " and "));
}

std::vector<std::string> describe_kept_files(const std::vector<KeptFile>& files) {
  std::vector<std::string> lines;
  for (const KeptFile& file : std::span(files).first(std::min(files.size(), kMaxKeptFileMessageCount))) {
    lines.push_back(
        format_text("warning: the restarted program has truncated or replaced {}; its earlier contents are in {}",
                    file.path, file.copy_path));
  }
  if (files.size() > lines.size())
    lines.push_back(format_text("warning: {} more files have such a copy", files.size() - lines.size()));
  return lines;
}

}  // namespace

AttemptJournal::AttemptJournal(EventLoop& loop, const JobDescription& job, JobJournal& job_journal, int node_index,
                               Handlers handlers)
    : job_(job),
      job_journal_(job_journal),
      node_index_(node_index),
      handlers_(std::move(handlers)),
      rollback_(job_journal.thread, handlers_.on_idle),
      stamp_timer_(loop, [this] { renew_stamps(); }) {
  job_journal_.thread.set_success_task(nullptr);
}

void AttemptJournal::handle_position(const JournalPosition& position) {
  const bool is_confirmation = position_ && position.history.last_boundaries != position_->history.last_boundaries;
  position_ = position;
  // Such a job has restarted without a rollback.
  if (job_journal_.has_refused_images) position_->history.is_complete = false;
  if (get_state() == nullptr) return;
  std::atomic<std::uint32_t>& common_boundary = get_state()->common_boundary;
  common_boundary = std::max(common_boundary.load(), position.common_boundary);
  if (!is_confirmation) return;
  job_journal_.thread.post_task(create_keeper_task([position](RootKeeper& keeper) {
    return keeper.handle_confirmation(position.history, position.oldest_boundary);
  }));
}

void AttemptJournal::roll_back_files(const std::string& target, bool is_first_attempt,
                                     const std::function<void(const std::string&)>& on_finished) {
  if (!position_) return on_finished("");
  const auto handle_report = [this, target, is_first_attempt, on_finished](const RollbackReport& report) {
    if (!report.error.empty())
      return on_finished(format_text("cannot roll the job's files back to {}: {}", target, report.error));
    if (is_first_attempt && !report.has_root && !report.pointed_root.empty()) {
      handlers_.on_job_message(format_text(
          "warning: the undo records in {} are missing, so no file is rolled back to {}", report.pointed_root, target));
    }
    if (report.changed_count > 0) handlers_.on_job_message(describe_rollback(report, target));
    start_keeper();
    on_finished("");
  };
  if (const storage::Outcome failure = storage::capture_failure([this] { create_state(); }))
    return on_finished(failure->text);
  keeper_ = std::make_shared<RootKeeper>(location_, position_->generation, node_index_, position_->history);
  rollback_.start({{location_, position_->history, position_->generation, has_checkpoints(), exclusions_,
                    position_->has_later_checkpoint},
                   node_index_,
                   is_first_attempt && job_.start_mode == StartMode::kResumeOrStart && position_->history.is_start(),
                   handlers_.reduce,
                   handle_report});
}

// The ranks have not yet read the last entries of the previous attempt's ring, so the new one repeats its paths.
void AttemptJournal::continue_files(const std::set<std::uint32_t>& continued_generations,
                                    const std::map<int, std::set<std::string>>& changed_paths) {
  job_journal_.has_checkpoint_calls |= !changed_paths.empty();
  create_state();
  for (const auto& [rank, paths] : changed_paths) {
    for (const std::string& path : paths)
      append_access(*get_state(), file_journal::AccessKind::kChangedName, rank % NodeState::kMaxRankCount, path);
  }
  keeper_ = std::make_shared<RootKeeper>(location_, position_->generation, node_index_,
                                         compute_continued_history(continued_generations), continued_generations);
  post_operation(&RootKeeper::reopen_stamps);
  start_keeper();
}

void AttemptJournal::set_carried_open_paths(const std::set<std::string>& paths) {
  if (!keeper_ || paths.empty()) return;
  job_journal_.thread.post_task([keeper = keeper_, paths] {
    keeper->set_carried_open_paths(paths);
    return nullptr;
  });
}

file_journal::History AttemptJournal::compute_continued_history(
    const std::set<std::uint32_t>& continued_generations) const {
  file_journal::History history = position_->history;
  for (const std::uint32_t generation : continued_generations) {
    if (!history.is_start())
      history.last_boundaries[generation] = storage::get_save_number(storage::compose_final_version(generation));
  }
  return history;
}

void AttemptJournal::undo_abandoned_changes(const std::set<std::uint32_t>& continued_generations,
                                            std::function<void()> on_finished) {
  const file_journal::RollbackOptions options{location_,
                                              compute_continued_history(continued_generations),
                                              position_->generation,
                                              has_checkpoints(),
                                              exclusions_,
                                              position_->has_later_checkpoint};
  job_journal_.thread.post_task([this, options, continued_generations, on_finished = std::move(on_finished),
                                 lifetime = std::weak_ptr(lifetime_)] {
    return [this, on_finished, lifetime, lines = libra::undo_abandoned_changes(options, continued_generations)] {
      if (lifetime.expired()) return;
      std::ranges::for_each(lines, handlers_.on_node_message);
      on_finished();
    };
  });
}

void AttemptJournal::handle_replaced_paths(const std::set<std::string>& paths) {
  if (paths.empty()) return;
  job_journal_.thread.post_task(
      create_keeper_task([paths, boundary = position_->history.get_boundary()](RootKeeper& keeper) {
        keeper.supersede_records(paths, boundary);
        return std::vector<KeptFile>();
      }));
}

void AttemptJournal::start_keeper() {
  job_journal_.thread.set_success_task(create_keeper_task(&RootKeeper::handle_job_success));
  stamp_timer_.start_after(file_journal::kStampInterval);
}

void AttemptJournal::create_state() {
  std::error_code error;
  const std::string checkpoint_directory = resolve_path(job_.checkpoint_directory);
  const std::string working_directory = std::filesystem::current_path(error);
  location_ = {position_->series, error ? checkpoint_directory : working_directory, checkpoint_directory};
  exclusions_ = file_journal::compile_exclusions(job_.rollback_exclusions, location_.working_directory);
  if (!state_file_) state_file_ = create_memory_file(file_journal::kStateFileName, sizeof(NodeState));
  for (const off_t size : {off_t{0}, off_t{sizeof(NodeState)}})
    check_system_call(::ftruncate(state_file_.get(), size), "clear the state of the file journal");
  state_mapping_ = MemoryMapping(state_file_.get(), 0, sizeof(NodeState));
  NodeState& state = *get_state();
  state.magic = NodeState::kMagic;
  state.series = position_->series;
  state.generation = position_->generation;
  state.node_index = node_index_;
  state.access_position = state.first_access_position = std::uint64_t{state.generation} << kAccessPositionBitCount;
  state.has_checkpoints = has_checkpoints();
  store_text(state.working_directory, location_.working_directory, "the working directory");
  store_text(state.checkpoint_directory, location_.checkpoint_directory, "--checkpoint-dir");
  store_text(state.exclusions, exclusions_, "--rollback-exclude");
}

NodeState* AttemptJournal::get_state() const { return reinterpret_cast<NodeState*>(state_mapping_.get_bytes().data()); }

// A rank may make its first checkpoint call meanwhile.
void AttemptJournal::handle_image_refusal() {
  job_journal_.has_refused_images = true;
  if (get_state() == nullptr || has_checkpoint_calls()) return;
  get_state()->has_checkpoints = false;
  if (has_checkpoint_calls()) return get_state()->has_checkpoints.store(true);
  post_operation(&RootKeeper::remove_checkpoint_markers);
}

bool AttemptJournal::has_checkpoint_calls() const {
  return job_journal_.has_checkpoint_calls || (get_state() != nullptr && get_state()->has_checkpoint_calls);
}

void AttemptJournal::pass_boundary(std::uint32_t boundary) const {
  if (get_state() == nullptr) return;
  for (file_journal::RankState& rank : get_state()->ranks) rank.boundary = boundary;
  get_state()->common_boundary = boundary;
}

void AttemptJournal::handle_ranks_ended() {
  if (get_state() == nullptr) return;
  job_journal_.has_checkpoint_calls = has_checkpoint_calls();
  stamp_timer_.cancel();
  post_operation(&RootKeeper::end_stamps);
}

// The next confirmation repeats what has failed.
JournalThread::Task AttemptJournal::create_keeper_task(KeeperOperation operation) const {
  return [keeper = keeper_, operation = std::move(operation), print = handlers_.on_node_message] {
    std::vector<std::string> lines;
    if (const auto failure = storage::capture_failure([&] { lines = describe_kept_files(operation(*keeper)); }))
      lines.push_back("warning: the file journal keeps its old records: " + failure->text);
    return [lines, print] { std::ranges::for_each(lines, print); };
  };
}

void AttemptJournal::post_operation(void (RootKeeper::*operation)()) {
  job_journal_.thread.post_task([keeper = keeper_, operation] {
    storage::capture_failure([&] { std::invoke(operation, *keeper); });
    return nullptr;
  });
}

void AttemptJournal::renew_stamps() {
  post_operation(&RootKeeper::renew_stamps);
  stamp_timer_.start_after(file_journal::kStampInterval);
}

}  // namespace libra
