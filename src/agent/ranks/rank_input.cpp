#include "agent/ranks/rank_input.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "process/environment.h"

namespace libra {
namespace {

// FNV-1a, whose result does not depend on how the input is split into parts.
void append_bytes(InputSummary& summary, std::string_view bytes) {
  constexpr std::uint64_t kOffsetBasis = 0xcbf2'9ce4'8422'2325;
  constexpr std::uint64_t kPrime = 0x100'0000'01b3;
  std::uint64_t checksum = summary.byte_count == 0 ? kOffsetBasis : summary.checksum;
  for (const unsigned char byte : bytes) checksum = (checksum ^ byte) * kPrime;
  summary.checksum = checksum;
  summary.byte_count += bytes.size();
}

FileDescriptor reopen_file(const FileDescriptor& file, int flags) {
  return FileDescriptor(::open(format_text("/proc/self/fd/{}", file.get()).c_str(), flags | O_CLOEXEC));
}

}  // namespace

RankInput::RankInput(EventLoop& loop, const JobDescription& job, const Roster& roster, int node_index,
                     FileDescriptor pipe, Handlers handlers, InputPosition start_position)
    : job_(job),
      handlers_(std::move(handlers)),
      epoch_(roster.epoch),
      earlier_input_(roster.input),
      input_{.source_incarnation = roster.nodes[node_index].incarnation},
      start_position_(start_position),
      pipe_path_(reopen_file(pipe, O_PATH)),
      readers_(pipe.get()),
      writer_(loop, std::move(pipe), [this] { request_next_part(); }),
      timer_(loop, kLauncherHeartbeatInterval, [this](Duration time) { handle_tick(time); }) {
  const bool is_source =
      !job.is_join_mode || epoch_ == 1 || earlier_input_.source_incarnation == input_.source_incarnation;
  if (start_position.is_at_end) {
    passed_byte_count_ = start_position.byte_count;
    end_input();
  } else if (job.input_copy) {
    state_ = State::kEnded;
    write_bytes(*job.input_copy);
    end_input();
  } else if (is_source || (earlier_input_.has_ended && earlier_input_.byte_count == 0)) {
    start_delivery();
  } else if (earlier_input_.byte_count > 0) {
    request_next_part();
  } else {
    state_ = State::kMismatched;
  }
}

void RankInput::handle_reply(const InputReply& reply) {
  if (reply.epoch != epoch_) return;
  silence_ = {};
  (reply.is_probe ? is_probe_open_ : is_request_open_) = false;
  if (reply.is_probe) return;
  if (!reply.error_text.empty()) {
    error_text_ = reply.error_text;
    state_ = State::kMismatched;
    return;
  }
  state_ == State::kVerifying ? verify_part(reply.bytes) : deliver_part(reply.bytes);
}

void RankInput::start_delivery() {
  state_ = State::kDelivering;
  input_ = {.source_incarnation = input_.source_incarnation};
  report_summary();
  request_next_part();
}

void RankInput::request_next_part() {
  if (state_ == State::kEnded || !writer_.is_open()) return;
  if (earlier_input_.has_ended && input_.byte_count == earlier_input_.byte_count) return deliver_part({});
  is_request_open_ = true;
  handlers_.send_request({epoch_, input_.byte_count});
}

void RankInput::verify_part(std::string_view bytes) {
  append_bytes(input_, bytes.substr(0, earlier_input_.byte_count - input_.byte_count));
  const bool is_complete = input_.byte_count == earlier_input_.byte_count;
  if (!is_complete && !bytes.empty()) return request_next_part();
  if (is_complete && input_.checksum == earlier_input_.checksum) return start_delivery();
  state_ = State::kMismatched;
}

// The summary of the parts between the first and the last is reported by the timer, since each report goes to all
// nodes.
void RankInput::deliver_part(std::string_view bytes) {
  if (earlier_input_.has_ended) bytes = bytes.substr(0, earlier_input_.byte_count - input_.byte_count);
  const bool is_first = input_.byte_count == 0;
  append_bytes(input_, bytes);
  input_.has_ended = bytes.empty();
  if (is_first || input_.has_ended) report_summary();
  if (!input_.has_ended) return write_bytes(bytes);
  end_input();
}

void RankInput::write_bytes(std::string_view bytes) {
  const std::uint64_t skip_count =
      start_position_.byte_count - std::min(start_position_.byte_count, passed_byte_count_);
  passed_byte_count_ += bytes.size();
  writer_.write_bytes(bytes.substr(std::min<std::uint64_t>(skip_count, bytes.size())));
}

void RankInput::end_input() {
  if (passed_byte_count_ < start_position_.byte_count) {
    error_text_ =
        format_text("has a stdin of {} bytes, and the rank had read {} before its image; give it the same stdin",
                    passed_byte_count_, start_position_.byte_count);
    state_ = State::kMismatched;
    return;
  }
  state_ = State::kEnded;
  has_passed_end_ = true;
  writer_.close_destination();
}

InputPosition RankInput::read_position() const {
  int pipe_byte_count = 0;
  const FileDescriptor pipe = reopen_file(pipe_path_, O_RDONLY | O_NONBLOCK);
  check_system_call(pipe ? ::ioctl(pipe.get(), FIONREAD, &pipe_byte_count) : -1, "measure the unread stdin of rank 0");
  const std::uint64_t unread_byte_count = pipe_byte_count + writer_.get_queued_byte_count();
  return {std::max(passed_byte_count_ - unread_byte_count, start_position_.byte_count),
          has_passed_end_ && unread_byte_count == 0, passed_byte_count_ > 0};
}

void RankInput::report_summary() const {
  if (job_.is_join_mode && job_.max_restarts > 0) handlers_.report_summary(input_);
}

void RankInput::handle_tick(Duration observed_time) {
  if (state_ == State::kDelivering) {
    report_summary();
    if (is_request_open_ && !std::exchange(is_probe_open_, true))
      handlers_.send_request({.epoch = epoch_, .is_probe = true});
  }
  silence_ = is_request_open_ ? silence_ + observed_time : Duration::zero();
  const bool is_mismatched = state_ == State::kMismatched;
  const bool is_blocked =
      (is_mismatched || silence_ > get_launcher_silence_timeout(job_)) && readers_.has_blocked_descendant();
  blocked_time_ = is_blocked ? blocked_time_ + observed_time : Duration::zero();
  if (!is_blocked || (!is_mismatched && blocked_time_ < convert_to_duration(job_.restart_timeout_s))) return;
  handlers_.end_job(epoch_, describe_missing_input());
  state_ = State::kEnded;
  is_request_open_ = false;
}

std::string RankInput::describe_missing_input() const {
  if (!error_text_.empty()) return format_text("rank 0 reads stdin, but mpiexec {}", error_text_);
  if (state_ == State::kDelivering) {
    return format_text("rank 0 on {} reads stdin, but the launcher has been unreachable for {:.0f} s", get_host_name(),
                       convert_to_seconds(silence_));
  }
  return format_text(
      "rank 0 reads stdin, but the stdin of mpiexec on {} does not repeat the input of the earlier attempts; "
      "give every host the same stdin",
      get_host_name());
}

}  // namespace libra
