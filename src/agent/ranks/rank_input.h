#pragma once

#include <functional>

#include "agent/images/input_position.h"
#include "agent/launcher_protocol.h"
#include "process/observer_timer.h"
#include "process/pipe_readers.h"
#include "process/stream_writer.h"

namespace libra {

// Pulls the launcher's stdin, from its first byte, into the stdin pipe of rank 0. It holds one part at a time, so a
// rank that does not read stops the transfer.
//
// In join mode each host has a stdin of its own, so the rank gets it only if it starts with the bytes that earlier
// attempts got. Input that is unavailable is never replaced by an end of file: the pipe stays open, and the job ends
// if the rank blocks on it.
class RankInput {
 public:
  struct Handlers {
    std::function<void(const InputRequest&)> send_request;
    std::function<void(const InputSummary&)> report_summary;
    std::function<void(std::uint64_t epoch, const std::string& text)> end_job;
  };

  // `node_index` is that of this agent. A restored rank gets the input from `start_position` on.
  RankInput(EventLoop& loop, const JobDescription& job, const Roster& roster, int node_index, FileDescriptor pipe,
            Handlers handlers, InputPosition start_position = {});

  void handle_reply(const InputReply& reply);
  // The rank must not read meanwhile.
  InputPosition read_position() const;

 private:
  enum class State : std::uint8_t { kVerifying, kDelivering, kMismatched, kEnded };

  void start_delivery();
  void request_next_part();
  void verify_part(std::string_view bytes);
  void deliver_part(std::string_view bytes);
  void write_bytes(std::string_view bytes);
  void report_summary() const;
  void end_input();
  void handle_tick(Duration observed_time);
  std::string describe_missing_input() const;

  const JobDescription& job_;
  Handlers handlers_;
  std::uint64_t epoch_;
  InputSummary earlier_input_;
  InputSummary input_;  // the part that has been verified or delivered
  State state_ = State::kVerifying;
  std::string error_text_;  // of the launcher's read, in the state kMismatched
  bool is_request_open_ = false;
  bool is_probe_open_ = false;
  Duration silence_{};       // of the launcher, or of its stdin during the verification
  Duration blocked_time_{};  // of the rank, while the input is unavailable
  InputPosition start_position_;
  std::uint64_t passed_byte_count_ = 0;  // given to the writer, or skipped before the start position
  bool has_passed_end_ = false;
  FileDescriptor pipe_path_;  // refers to the pipe without being one of its ends
  PipeReaders readers_;
  StreamWriter writer_;
  ObserverTimer timer_;
};

}  // namespace libra
