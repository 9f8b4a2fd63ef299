#include "agent/images/capture_thread.h"

namespace libra {

std::shared_ptr<CaptureState> CaptureThread::start_attempt(double memory_share, bool is_move) {
  std::shared_ptr<CaptureFiles> files = std::exchange(staying_files_, nullptr);
  if (!files || !is_move) files = std::make_shared<CaptureFiles>(memory_share);
  last_files_ = files;
  return state_ = std::make_shared<CaptureState>(files);
}

// Freeing gigabytes on the control thread would delay heartbeats.
void CaptureThread::close_files() {
  const std::shared_ptr<CaptureFiles> files = std::exchange(last_files_, {}).lock();
  staying_files_.reset();
  if (!files) return;
  try {
    thread_.post_task([files] {
      files->close_files();
      return [] {};
    });
  } catch (const std::system_error&) {
    files->close_files();
  }
}

void CaptureThread::post_file_task(std::function<void(CaptureFiles&)> task, std::function<void()> handler) {
  if (!state_) return;
  try {
    thread_.post_task([state = state_, task = std::move(task), handler = std::move(handler)] {
      storage::capture_failure([&] { task(state->files); });
      return handler;
    });
  } catch (const std::system_error&) {
    return;  // The next capture reports it.
  }
}

// The ranks copy themselves while the output is captured.
void CaptureThread::start_capture(CaptureRequest request) {
  if (!state_) return;
  staying_files_ = request.purpose == CapturePurpose::kStay ? state_->shared_files : nullptr;
  if (request.purpose != CapturePurpose::kStay) {
    thread_.post_task(
        [state = state_, sources = std::move(request.sources), handler = std::move(request.on_files_opened)] {
          const auto files = std::make_shared<std::vector<FileDescriptor>>();
          const storage::Outcome failure = storage::capture_failure([&] { *files = state->files.open_files(sources); });
          return [handler, failure, files] { handler(failure, std::move(*files)); };
        });
  }
  thread_.post_task([state = state_, uses = std::move(request.uses), purpose = request.purpose,
                     handler = std::move(request.on_output_captured)] {
    const storage::Outcome failure = storage::capture_failure(
        [&] { state->output.capture_output(uses, purpose, state->files.get_remaining_budget()); });
    return [handler, failure] { handler(failure); };
  });
}

}  // namespace libra
