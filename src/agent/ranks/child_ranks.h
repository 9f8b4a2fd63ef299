#pragma once

#include <map>
#include <set>

#include "affinity/cpu_assignment.h"
#include "agent/job_description.h"
#include "agent/ranks/rank_input.h"
#include "agent/ranks/rank_processes.h"
#include "image/inherited_files.h"
#include "process/background_spawner.h"
#include "process/group_killer.h"
#include "process/process_tree.h"
#include "process/signal_reader.h"
#include "process/spawn.h"
#include "process/standard_output.h"

namespace libra {

// Returns the path of the executable of `program`. Throws Error if it or the working directory is missing.
std::string locate_program(const Program& program);
// An image needs none, since its checkpoint has copies.
void check_programs_exist(const JobDescription& job);

// Runs ranks as children of this process, each in a process group of its own, and forwards their standard streams.
// Create it before any thread starts. The destructor waits until the output and any core dump are written.
class ChildRanks : public RankProcesses {
 public:
  ChildRanks(EventLoop& loop, const JobDescription& job, rlim_t descriptor_limit, RankInput::Handlers input_handlers);

  ~ChildRanks() override;

  void start_rank(RankStart start, RankHandlers handlers) override;
  void set_exit_handler(int local_index, const std::function<void(std::optional<int>)>& on_exit) override;
  void send_signal(int local_index, int signal_number) override;
  pid_t get_pid(int local_index) const override { return pids_.contains(local_index) ? pids_.at(local_index) : 0; }
  void signal_all_processes(int signal_number) override;
  bool has_active_process() const override;
  void kill_remaining_processes() override;
  bool drain_filters(bool is_overdue) override;
  bool is_output_blocked() const override { return output_.is_blocked(); }
  void flush_output(const std::function<void()>& on_flushed) override { output_.flush(on_flushed); }
  void sync_output_lines(const std::function<void(bool)>& on_synced) override { output_.sync_lines(on_synced); }
  void copy_partial_lines(const std::function<void(std::map<int, PartialLines>)>& handler) override {
    output_.copy_partial_lines(handler);
  }
  void hold_partial_lines(bool are_held) override { output_.hold_partial_lines(are_held); }
  void handle_input_reply(const InputReply& reply) override;
  InputPosition read_input_position() const override { return input_ ? input_->read_position() : InputPosition(); }
  std::optional<std::string> find_image_obstacle() const override;

 private:
  // A rank whose process is being created, with the descriptors that it inherits.
  struct Launch {
    RankStart start;
    RankHandlers handlers;
    FileDescriptor input;
    OutputPipes pipes;
    std::optional<GroupKiller> group_killer;
  };

  struct Child {
    int local_index;
    std::function<void(std::optional<int>)> on_exit;
  };

  SpawnOptions create_spawn_options(const Launch& launch, const Program& program);
  std::vector<InheritedFile> list_inherited_files(const Launch& launch) const;
  Environment create_environment(const RankStart& start, int program_index) const;
  void finish_launch(pid_t pid, const std::string& error);
  // Prints the binding to `error_descriptor` under --report-bindings.
  std::optional<CpuMask> select_affinity(const RankStart& start, int error_descriptor);
  FileDescriptor open_input(const RankStart& start);
  std::set<pid_t> list_processes() const;
  void reap_children();
  void handle_child_exit(pid_t pid, int wait_status);

  EventLoop& loop_;
  const JobDescription& job_;
  rlim_t descriptor_limit_;
  RankInput::Handlers input_handlers_;
  Environment environment_;
  SignalReader child_signal_reader_;
  StandardOutput output_;
  std::optional<CpuAssignment> cpu_assignment_;  // from the first rank that is bound
  std::optional<RankInput> input_;
  std::optional<PipeId> input_pipe_id_;  // of the stdin of rank 0
  std::map<pid_t, Child> children_;
  std::map<int, pid_t> pids_;
  std::vector<GroupKiller> group_killers_;
  std::shared_ptr<Launch> launch_;
  std::map<pid_t, int> unclaimed_wait_statuses_;  // of the unknown children that have exited during the launch
  BackgroundSpawner spawner_;
};

}  // namespace libra
