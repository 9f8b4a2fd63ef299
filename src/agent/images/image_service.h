// Takes the images of one attempt on one agent, and restores the image that the attempt starts from. The agent of
// node 0 decides when. docs/images.md describes what users see.
#pragma once

#include "agent/images/capture_preallocator.h"
#include "agent/images/image_capture.h"
#include "agent/images/image_command_server.h"
#include "agent/images/image_restoration.h"
#include "agent/images/image_schedule.h"
#include "agent/stops/stop_scheduler.h"

namespace libra {

class ImageService final : private FreezeHost {
 public:
  struct Handlers {
    std::function<void(const StopCause&)> on_cause;
    // This host cannot restore the image.
    std::function<void(const std::string& text)> on_restore_refused;
    // All nodes have frozen for the attempt's save of this number, and the ranks of this agent have not continued.
    std::function<void(std::uint32_t save_number)> on_frozen;
    std::function<void()> on_unsupported;                  // no later image can succeed
    std::function<void(Duration stall_time)> on_captured;  // the ranks are still frozen
    std::function<Duration()> get_paced_time;              // as in SavePacer
    std::function<Duration()> get_job_time;                // since the job's start
    std::function<void()> on_save_ended;
    std::function<void()> on_restored;  // the ranks of this agent
    std::function<void()> on_released;  // the ranks are about to start, or have been restored on all nodes
    std::function<void(const std::string& text)> print_diagnostic;
  };

  // `commands` is null, or that of the attempt before a move.
  ImageService(const ImageContext& context, const LinkSetConfig& links, std::unique_ptr<ImageCommandServer> commands,
               Handlers handlers);

  // Call one of the two before the ranks start. The first returns false if they must not.
  // `has_checkpoint` means one that the program has saved.
  bool prepare_fresh_start(bool has_checkpoint);
  void prepare_restore(LoadedImage image, bool has_checkpoint = false);
  // From prepare_restore() until the ranks run; otherwise null.
  ImageRestoration* find_restoration() { return restoration_ ? &*restoration_ : nullptr; }
  void prepare_rank_start(RankStart& start);
  void handle_rank_exit(int local_index);
  // Call it for each confirmed save of either kind.
  void handle_confirmation(const CheckpointSummary& checkpoint);
  // No save of the program may begin meanwhile, and the attempt must not end by itself.
  bool is_saving() const { return round_.has_value(); }
  // Whether the ranks must never run again: they are being restored, or the job stops at their image.
  bool are_ranks_expendable() const;
  // Asks for an image to stop at, unless it is clear that there can be none. Handlers::on_cause reports its success.
  void request_final_image();
  bool is_final_image_pending() const { return is_final_image_pending_; }
  StopReadiness get_stop_readiness() const;
  // As `libra stop`.
  void request_stop();
  // As `libra save`.
  void request_image() { protocol_.send_request(ImageRequest::kSave); }
  // Takes no further image.
  void stop();
  std::vector<int> list_linked_nodes() const { return links_.list_linked_nodes(); }
  bool have_ranks_run() const { return is_running_; }
  std::string describe_unfrozen_part() override;

  // For moves. The capture needs the absence of an objection, and its ranks stay frozen until its end.
  std::optional<FreezeObjection> find_move_objection(CapturePurpose purpose) const;
  void start_move_capture(ImageCapture::Handlers handlers, CapturePurpose purpose);
  void end_move_capture() { move_capture_.reset(); }
  // The move has been decided, so the ranks stay frozen after the end of the capture.
  void end_moved_nodes() { move_capture_ ? move_capture_->end_nodes() : void(); }
  ImageChannels& get_channels() { return channels_; }
  void close_commands(bool has_node_moved) { commands_->close_sockets(has_node_moved); }
  // Afterwards only destroy this.
  std::unique_ptr<ImageCommandServer> release_commands() { return std::move(commands_); }
  // Adopted ranks count as restored from this call on.
  void handle_restored_ranks();
  // On node 0: no round begins while it is paused.
  void set_paused(bool is_paused);
  // On node 0: gives up the image that is being stored, unless the job stops at it. The next one is then due at once,
  // and serves its requests.
  void abandon_image();
  Duration get_time_until_image() const { return std::max(next_round_time_ - Clock::now(), Duration()); }

 private:
  struct Round {
    ImageRequest purpose = ImageRequest::kSave;
    TimePoint start_time = Clock::now();
    Duration stall_time{};
    bool is_decided = false;
    bool is_stored = false;  // the image has gone to storage
    std::optional<CapturedImage> image;
  };

  TimePoint get_time() override { return Clock::now(); }
  void set_timer(TimePoint deadline) override { protocol_timer_.start_at(deadline); }
  void send_message(int node_index, const Bytes& message) override;
  void freeze_node(ImageRequest purpose) override;
  std::string describe_node(int node_index) override;
  void abandon_freeze() override;
  void handle_decision(const std::optional<FreezeObjection>& objection, bool is_intact) override;
  void handle_request(ImageRequest request) override;

  bool are_ranks_initialized() const;
  std::optional<FreezeObjection> find_objection() const;
  void handle_answer(int local_index, const ImageMessage& answer);
  void start_preallocation();
  void start_next_round();
  void store_image_if_complete();
  void handle_verdict(const storage::Outcome& failure);
  void handle_objection(const FreezeObjection& objection);
  void report_unsupported_job(const FreezeObjection& objection);
  void end_round(std::optional<Duration> next_round_delay);
  void stop_job(const CheckpointSummary& checkpoint);
  void warn_once(const std::string& text);

  const ImageContext context_;
  Handlers handlers_;
  std::optional<FreezeObjection> standing_objection_;  // holds for the whole attempt
  bool is_running_ = false;                            // the ranks have been started or released
  bool is_stopped_ = false;
  bool has_rank_exited_ = false;
  bool is_final_image_pending_ = false;
  bool should_stop_after_save_ = false;  // of the program
  std::uint32_t save_count_ = 0;         // no save of the program precedes an image
  CheckpointSummary checkpoint_;
  ImageChannels channels_;
  std::optional<ImageRestoration> restoration_;
  std::optional<CapturePreallocator> preallocator_;
  std::optional<ImageCapture> capture_;
  std::optional<ImageCapture> move_capture_;
  std::optional<Round> round_;          // from its start until its objection or its verdict
  std::optional<Round> delayed_start_;  // it has overtaken the last round's verdict
  FreezeProtocol protocol_;
  Timer protocol_timer_;
  Timer vote_timer_;  // the decision on a restore destroys the object that reports it
  LinkSet links_;
  std::unique_ptr<ImageCommandServer> commands_;

  // Used on node 0 only.
  ImageSchedule schedule_;
  std::optional<ImageRequest> pending_request_;
  bool was_round_requested_ = false;
  bool has_warned_ = false;  // since the last save
  bool is_paused_ = false;
  bool has_missed_round_ = false;  // during the pause
  TimePoint next_round_time_;
  Timer round_timer_;
};

}  // namespace libra
