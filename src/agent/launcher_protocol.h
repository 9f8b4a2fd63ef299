// The control messages between an agent and its launcher. When the launcher closes the stream, the agent kills its
// ranks and exits.
#pragma once

#include <string>
#include <variant>

#include "agent/job_description.h"
#include "membership/job.h"

namespace libra {

inline constexpr Duration kLauncherHeartbeatInterval = std::chrono::seconds(1);

// The silence after which a launcher and an agent consider each other lost.
inline Duration get_launcher_silence_timeout(const JobDescription& job) {
  if (job.failure_timeout_s == 0) return std::chrono::years(1);
  return std::max(convert_to_duration(job.failure_timeout_s), 4 * kLauncherHeartbeatInterval);
}

struct AgentHeartbeat {
  LIBRA_FIELDS()
};

// Lines for stderr.
struct Diagnostic {
  std::string text;
  // Set if every agent of this epoch sends the text, which the launcher then prints once.
  std::optional<std::uint64_t> epoch;

  LIBRA_FIELDS(text, epoch)
};

// Asks for the next part of the launcher's stdin. One request is open at a time.
struct InputRequest {
  std::uint64_t epoch = 0;
  std::uint64_t offset = 0;
  // Asks only for an immediate reply, which shows that the launcher is reachable. The open request stays open.
  bool is_probe = false;

  LIBRA_FIELDS(epoch, offset, is_probe)
};

// The job has a checkpoint. Sent once, for the resume hint that the launcher prints if it loses its agents.
struct CheckpointNotice {
  LIBRA_FIELDS()
};

// The exit status of a job that has succeeded, but lost output.
inline constexpr int kOutputLossStatus = 1;

// From the relay of a remote agent: output that reached neither the launcher nor a log.
struct OutputLoss {
  std::string text;

  LIBRA_FIELDS(text)
};

// The last checkpoint is not archived, so the job fails even if its outcome is a success.
struct ArchiveFailure {
  std::string text;

  LIBRA_FIELDS(text)
};

// From a node of the last attempt: the last checkpoint is archived, or there is nothing to archive.
struct ArchiveSuccess {
  LIBRA_FIELDS()
};

// The job has formed. Sent by each node of the first attempt.
struct StartNotice {
  LIBRA_FIELDS()
};

// From a node whose ranks have returned 0: whether a part of their output may still be in the agent. The job can
// succeed without that node from then on.
struct FlushNotice {
  bool is_pending = false;

  LIBRA_FIELDS(is_pending)
};

// Asks the launcher to write the lines that this agent has passed on so far, and to sync streams that are files. The
// reply is the same message. Ids ascend, and a reply also answers the earlier requests.
struct OutputSyncMarker {
  std::uint64_t id = 0;

  LIBRA_FIELDS(id)
};

// The ranks get an image before an interrupt ends them, which may take longer than the grace period.
struct FinalImageNotice {
  LIBRA_FIELDS()
};

// Only heartbeats, FlushNotice and OutputLoss follow the JobOutcome. The agent exits once its output is written.
using AgentMessage =
    std::variant<AgentHeartbeat, Diagnostic, InputRequest, JobOutcome, CheckpointNotice, OutputLoss, ArchiveFailure,
                 ArchiveSuccess, StartNotice, FlushNotice, OutputSyncMarker, FinalImageNotice>;

struct InputReply {
  std::uint64_t epoch = 0;
  std::string bytes;  // empty at the end of the input
  bool is_probe = false;
  std::string error_text;  // why there is no further input

  LIBRA_FIELDS(epoch, bytes, is_probe, error_text)
};

// Ends the job. If `exit_status` stands for a signal, the ranks receive that signal.
struct InterruptRequest {
  int exit_status = 1;
  std::string text;

  LIBRA_FIELDS(exit_status, text)
};

struct SignalRequest {
  int signal_number = 0;
  // All nodes receive the request, so that ranks which it stops have not failed.
  bool is_job_wide = false;

  LIBRA_FIELDS(signal_number, is_job_wide)
};

using LauncherMessage = std::variant<InputReply, InterruptRequest, SignalRequest, OutputSyncMarker>;

}  // namespace libra
