#include "agent/images/capture_thread.h"

namespace libra {

// The ranks copy themselves while the output is captured.
void CaptureThread::start_capture(CaptureRequest request) {
  if (!state_) return;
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
