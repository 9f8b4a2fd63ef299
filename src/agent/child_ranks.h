#pragma once

#include <map>

#include "affinity/cpu_assignment.h"
#include "agent/job_description.h"
#include "agent/rank_input.h"
#include "agent/rank_processes.h"
#include "process/signal_reader.h"
#include "process/spawn.h"
#include "process/standard_output.h"

namespace libra {

// Returns the path of the executable of `program`. Throws Error if it or the working directory is missing.
std::string locate_program(const Program& program);

// Runs ranks as children of this process, each in a process group of its own, and forwards their standard streams.
// Create it before any thread starts. The destructor waits until the output is written.
class ChildRanks : public RankProcesses {
 public:
  ChildRanks(EventLoop& loop, const JobDescription& job, rlim_t descriptor_limit,
             RankInput::RequestSender send_input_request);

  void start_rank(const RankStart& start, ExitHandler on_exit) override;
  void send_signal(int local_index, int signal_number) override;
  bool is_stopped(int local_index) const override;
  void signal_all_processes(int signal_number) override;
  void kill_remaining_processes() override;
  void handle_input_reply(const InputReply& reply) override;

 private:
  struct Child {
    int local_index;
    ExitHandler on_exit;
  };

  SpawnOptions create_spawn_options(const RankStart& start) const;
  // Prints the binding to `error_descriptor` under --report-bindings.
  std::optional<CpuMask> select_affinity(const RankStart& start, int error_descriptor);
  FileDescriptor open_input(const RankStart& start);
  void reap_children();

  EventLoop& loop_;
  const JobDescription& job_;
  rlim_t descriptor_limit_;
  RankInput::RequestSender send_input_request_;
  Environment environment_;
  SignalReader child_signal_reader_;
  StandardOutput output_;
  std::optional<CpuAssignment> cpu_assignment_;  // from the first rank that is bound
  std::optional<RankInput> input_;
  std::map<pid_t, Child> children_;
  std::map<int, pid_t> pids_;
};

}  // namespace libra
