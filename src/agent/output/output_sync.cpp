#include "agent/output/output_sync.h"

#include <thread>

#include "storage/file_sync.h"

namespace libra {

OutputSync::OutputSync(EventLoop& loop, std::function<void(const OutputSyncMarker&)> send_marker)
    : send_marker_(std::move(send_marker)) {
  poster_->loop = &loop;
}

OutputSync::~OutputSync() {
  const std::lock_guard lock(poster_->mutex);
  poster_->loop = nullptr;
}

void OutputSync::TaskPoster::post_task(std::function<void()> task) {
  const std::lock_guard lock(mutex);
  if (loop != nullptr) loop->post(std::move(task));
}

void OutputSync::start(RankProcesses& processes, std::set<std::string> paths, Handler on_synced) {
  const std::uint64_t id = ++started_id_;
  on_synced_ = std::move(on_synced);
  file_outcome_.reset();
  processes.sync_output_lines([this, id, poster = poster_](bool has_written) {
    poster->post_task([this, id, has_written] { handle_lines_forwarded(id, has_written); });
  });
  if (paths.empty()) {
    file_outcome_.emplace();
    return;
  }
  try {
    std::thread([this, id, poster = poster_, paths = std::move(paths)] {
      poster->post_task([this, id, outcome = storage::capture_failure([&] { storage::sync_files(paths); })] {
        if (id != started_id_) return;
        file_outcome_ = outcome;
        finish_if_complete();
      });
    }).detach();
  } catch (const std::system_error& error) {
    file_outcome_ = storage::Failure{ErrorClass::kOther,
                                     format_text("cannot start a thread to sync the output files: {}", error.what())};
  }
}

// Most nodes print nothing, and need no answer from the launcher.
void OutputSync::handle_lines_forwarded(std::uint64_t sync_id, bool has_written) {
  forwarded_id_ = sync_id;
  if (has_written) send_marker_({marked_id_ = sync_id});
  finish_if_complete();
}

void OutputSync::handle_launcher_reply(const OutputSyncMarker& marker) {
  answered_id_ = std::max(answered_id_, marker.id);
  finish_if_complete();
}

void OutputSync::finish_if_complete() {
  if (on_synced_ && file_outcome_ && forwarded_id_ == started_id_ && answered_id_ == marked_id_)
    std::exchange(on_synced_, nullptr)(*file_outcome_);
}

}  // namespace libra
