// Opens the files for a capture and copies the ranks' output. The frozen ranks wait for that, so it does not share the
// storage thread, which may be deleting a checkpoint or syncing a file.
#pragma once

#include "agent/images/capture_files.h"
#include "agent/images/image_output.h"
#include "agent/output/journal_thread.h"

namespace libra {

// What the captures and the saves of one attempt share.
struct CaptureState {
  explicit CaptureState(std::shared_ptr<CaptureFiles> capture_files) : shared_files(std::move(capture_files)) {}

  std::shared_ptr<CaptureFiles> shared_files;
  CaptureFiles& files = *shared_files;
  ImageOutput output;
};

struct CaptureRequest {
  std::vector<CaptureSource> sources;
  std::vector<storage::PathUses> uses;                   // by local index
  CapturePurpose purpose = CapturePurpose::kCheckpoint;  // kStay opens no file
  // These run in this order on the loop, also after the end of the attempt.
  std::function<void(const storage::Outcome&, std::vector<FileDescriptor>)> on_files_opened;
  std::function<void(const storage::Outcome&)> on_output_captured;
};

// Use it on the control thread.
class CaptureThread {
 public:
  explicit CaptureThread(EventLoop& loop) : thread_(loop) {}

  // Ranks that have stayed on this host during a move keep their files.
  std::shared_ptr<CaptureState> start_attempt(double memory_share, bool is_move);
  void end_attempt() { state_.reset(); }
  // This host has no node any more. Storage keeps the state of the last attempt until it has one again.
  void close_files();
  // Does nothing outside an attempt. Throws std::system_error if the thread cannot start.
  void start_capture(CaptureRequest request);
  // Runs `task` on the thread, and then `handler` on the loop. Neither runs outside an attempt, or without a thread.
  void post_file_task(std::function<void(CaptureFiles&)> task, std::function<void()> handler);

 private:
  JournalThread thread_;
  std::shared_ptr<CaptureState> state_;
  std::weak_ptr<CaptureFiles> last_files_;
  std::shared_ptr<CaptureFiles> staying_files_;  // if the last capture had CapturePurpose::kStay
};

}  // namespace libra
