#pragma once

#include <thread>

#include "agent/images/capture_purpose.h"
#include "agent/images/freeze_protocol.h"
#include "agent/images/image_channels.h"
#include "agent/images/image_context.h"

namespace libra {

// Returns why this agent's ranks cannot be saved now, as far as that is known without asking them.
std::optional<FreezeObjection> find_freeze_objection(const HostSegments& segments, const ImageChannels& channels,
                                                     CapturePurpose purpose = CapturePurpose::kCheckpoint);

// Freezes the nodes of this agent and copies them. They stay frozen for as long as the object exists. For
// CapturePurpose::kStay the image has only the states of the nodes.
class ImageCapture {
 public:
  // Each runs once, from the event loop, and may destroy the capture.
  struct Handlers {
    // No rank and no data thread runs, unless there is an objection.
    std::function<void(const std::optional<FreezeObjection>&)> on_frozen;
    // Follows on_frozen without an objection, also if the copy has failed.
    std::function<void(CapturedImage)> on_captured;
    // Optional; runs in between, and must not destroy the capture. It gets what the ranks have used. May throw Error.
    std::function<void(std::vector<storage::PathUses>&)> extend_path_uses;
  };

  ImageCapture(const ImageContext& context, ImageChannels& channels, Handlers handlers,
               CapturePurpose purpose = CapturePurpose::kCheckpoint);
  ~ImageCapture();

  // The image is complete. The data threads end, and the destructor leaves the ranks frozen.
  void end_nodes();

  void handle_answer(int local_index, const ImageMessage& answer);
  void handle_rank_exit(int local_index);
  std::string describe_unfrozen_part() const;

 private:
  enum class Phase : std::uint8_t { kFreezingRanks, kPausingRouters, kCopying, kOver };

  void pause_routers();
  void handle_router_pause(int first_local_index, RouterState state);
  void start_copies();
  CaptureRequest create_request();
  void handle_files(const storage::Outcome& failure, std::vector<FileDescriptor> files);
  void handle_output(const storage::Outcome& failure);
  void copy_partial_lines();
  void copy_segments(std::vector<FileDescriptor> files, const std::stop_token& stop);
  void finish_copy();
  void fail_capture(const FreezeObjection& objection);
  void report_image();
  // Thread-safe. `task` runs on the event loop, unless the capture has been destroyed.
  void post_task(std::function<void()> task) const;

  const ImageContext& context_;
  ImageChannels& channels_;
  Handlers handlers_;
  CapturePurpose purpose_;
  Phase phase_ = Phase::kFreezingRanks;
  std::map<int, std::uint64_t> size_bounds_;  // of the frozen ranks, by local index
  int open_copy_count_ = 0;                   // one per rank, and one each for the segments, lines and output
  bool has_output_ = false;
  bool have_nodes_ended_ = false;
  CapturedImage image_;
  Timer copy_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::vector<DataRouter::Pause> pauses_;
  std::jthread segment_thread_;
};

}  // namespace libra
