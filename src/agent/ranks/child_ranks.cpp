#include "agent/ranks/child_ranks.h"

#include <algorithm>
#include <filesystem>

#include "affinity/hardware_topology.h"
#include "agent/ranks/caller_descriptors.h"
#include "agent/ranks/library_selection.h"
#include "agent/ranks/slurm_task_variables.h"
#include "agent/resources/host_sharing.h"
#include "base/rank_list.h"
#include "file_journal/node_state.h"
#include "image/host_fingerprint.h"
#include "process/cgroup_freezer.h"
#include "process/descriptors.h"
#include "process/process_files.h"
#include "transport/control_socket.h"
#include "transport/lease_page.h"

namespace libra {
namespace {

// It also works after an installation has replaced the file.
constexpr const char* kOwnExecutablePath = "/proc/self/exe";
constexpr Duration kCoreDumpPollInterval = std::chrono::milliseconds(50);

int find_program_index(const std::vector<Program>& programs, int rank) {
  int index = 0;
  while (rank >= programs[index].rank_count) rank -= programs[index++].rank_count;
  return index;
}

}  // namespace

std::string locate_program(const Program& program) {
  const std::string& name = program.arguments.front();
  if (program.working_directory.empty()) return find_executable(name);
  std::error_code error;
  if (!std::filesystem::is_directory(program.working_directory, error)) {
    throw_error(ErrorClass::kArgument, "--wdir={} is not a directory", program.working_directory);
  }
  const std::filesystem::path nested_path = std::filesystem::path(program.working_directory) / name;
  const bool is_nested = std::filesystem::is_regular_file(nested_path, error);
  return std::filesystem::absolute(find_executable(is_nested ? nested_path.string() : name));
}

void check_programs_exist(const JobDescription& job) {
  if (!job.is_image_resume) std::ranges::for_each(job.programs, locate_program);
}

ChildRanks::ChildRanks(EventLoop& loop, const JobDescription& job, rlim_t descriptor_limit,
                       RankInput::Handlers input_handlers)
    : loop_(loop),
      job_(job),
      descriptor_limit_(descriptor_limit),
      input_handlers_(std::move(input_handlers)),
      environment_(copy_environment()),
      child_signal_reader_(loop, {SIGCHLD}, [this](const SignalEvent&) { reap_children(); }),
      output_([](int, int) {}, job.output_label),
      spawner_(loop) {
  become_subreaper();
}

ChildRanks::~ChildRanks() {
  for (const pid_t pid : list_processes()) {
    if (!is_process_dumping_core(pid)) continue;
    output_.print_message(format_text("waiting for the core dump of process {} on {}", pid, get_host_name()));
    while (is_process_dumping_core(pid)) std::this_thread::sleep_for(kCoreDumpPollInterval);
  }
}

void ChildRanks::start_rank(RankStart start, RankHandlers handlers) {
  const int program_index = find_program_index(job_.programs, start.get_rank());
  const Program& program = job_.programs[program_index];
  Environment environment = create_environment(start, program_index);
  FileDescriptor input = open_input(start);
  auto launch =
      std::make_shared<Launch>(Launch{std::move(start), std::move(handlers), std::move(input), create_output_pipes()});
  // A restart follows this agent's exit at once. An image may come from a job that could restart.
  if (job_.max_restarts > 0 || launch->start.image_socket) launch->group_killer.emplace();
  environment.erase(kInheritedFilesVariable);
  if (launch->start.image_socket)
    environment[kInheritedFilesVariable] = format_inherited_files(list_inherited_files(*launch));
  // The capture of `launch` keeps the descriptors open after a cancellation.
  spawner_.spawn(
      [launch, &program, options = create_spawn_options(*launch, program),
       environment = std::move(environment)]() mutable {
        options.executable_path = launch->start.is_restore ? kOwnExecutablePath : locate_program(program);
        if (!launch->start.is_restore) select_mpi_library(options.executable_path, environment);
        options.environment = list_environment_entries(environment);
        return std::move(options);
      },
      std::bind_front(&ChildRanks::finish_launch, this));
  launch_ = std::move(launch);
}

// Leaves out what depends on the executable.
SpawnOptions ChildRanks::create_spawn_options(const Launch& launch, const Program& program) {
  const RankStart& start = launch.start;
  const OutputDescriptors& output = launch.pipes.write_ends;
  SpawnOptions options{
      .arguments = start.is_restore ? std::vector<std::string>{kRestorerProcessName} : program.arguments,
      .standard_descriptors = {launch.input.get(), output.output.get(), output.get_error_descriptor()},
      .descriptor_limit = descriptor_limit_,
      .working_directory = start.is_restore ? "" : program.working_directory,
      .affinity = select_affinity(start, output.get_error_descriptor())};
  for (const InheritedFile& file : list_inherited_files(launch)) {
    if (file.descriptor > STDERR_FILENO) options.inherited_descriptors.push_back(file.descriptor);
  }
  return options;
}

// A restored rank gets the new file of each name.
std::vector<InheritedFile> ChildRanks::list_inherited_files(const Launch& launch) const {
  const RankStart& start = launch.start;
  const std::pair<std::string_view, int> descriptors[] = {
      {kStandardStreamNames[STDIN_FILENO], launch.input.get()},
      {kStandardStreamNames[STDOUT_FILENO], launch.pipes.write_ends.output.get()},
      {kStandardStreamNames[STDERR_FILENO], launch.pipes.write_ends.get_error_descriptor()},
      {kImageSocketName, start.image_socket ? start.image_socket->get_descriptor() : -1},
      {"segment", start.get_segment().get_memory_descriptor()},
      {"doorbell", start.get_segment().get_agent_doorbell_descriptor()},
      {kControlSocketName, start.control_socket.get_descriptor()},
      {"lease", start.lease_file.get()},
      {"journal", journal_descriptor},
      {"group-killer", launch.group_killer ? launch.group_killer->get_child_descriptor() : -1}};
  std::vector<InheritedFile> files;
  if (start.image_socket) files = list_caller_files(start.is_restore);
  for (const auto& [name, descriptor] : descriptors) {
    if (descriptor >= 0) files.push_back(describe_inherited_file(name, descriptor));
  }
  return files;
}

Environment ChildRanks::create_environment(const RankStart& start, int program_index) const {
  Environment environment = environment_;
  set_slurm_task_variables({start.get_rank(), start.local_index, job_.placement.get_rank_count()}, environment);
  for (const auto& [name, value] : job_.programs[program_index].environment) environment[name] = value;
  for (const auto& [name, value] :
       {std::pair{"LIBRA_RANK", start.get_rank()},
        {"LIBRA_NODE_INDEX", start.roster.node_numbers[start.segments.get_configuration().node_index]},
        {"LIBRA_RESTART_COUNT", start.roster.get_restart_count()},
        {"LIBRA_APPNUM", program_index},
        {kSegmentDescriptorVariable, start.get_segment().get_memory_descriptor()},
        {kDoorbellDescriptorVariable, start.get_segment().get_agent_doorbell_descriptor()},
        {kControlDescriptorVariable, start.control_socket.get_descriptor()},
        {kLeaseDescriptorVariable, start.lease_file.get()}}) {
    environment[name] = std::to_string(value);
  }
  if (!start.lease_file) environment.erase(kLeaseDescriptorVariable);
  // Such a library may give the restorer threads and timers. The image has an environment of its own.
  for (const char* name : {"LD_PRELOAD", "LD_AUDIT"}) {
    if (start.is_restore) environment.erase(name);
  }
  // The index is unique among consecutive ranks, also after an image has brought other nodes to this host.
  if (journal_descriptor >= 0 && !start.is_restore)
    preload_file_journal(journal_descriptor, start.get_rank() % file_journal::NodeState::kMaxRankCount, environment);
  return environment;
}

void ChildRanks::finish_launch(pid_t pid, const std::string& error) {
  const std::shared_ptr<Launch> launch = std::move(launch_);
  const std::map<pid_t, int> wait_statuses = std::exchange(unclaimed_wait_statuses_, {});
  if (pid == 0) return launch->handlers.on_start_error(error);
  if (launch->group_killer) group_killers_.emplace_back(std::move(*launch->group_killer)).watch_group(pid);
  output_.add_child(std::move(launch->pipes.read_ends), launch->start.get_rank(), launch->start.partial_lines);
  children_[pid] = {launch->start.local_index, std::move(launch->handlers.on_exit)};
  pids_[launch->start.local_index] = pid;
  launch->handlers.on_start();
  if (wait_statuses.contains(pid)) handle_child_exit(pid, wait_statuses.at(pid));
}

// The agent itself stays unbound, so the node segment counts all usable cores of the host.
std::optional<CpuMask> ChildRanks::select_affinity(const RankStart& start, int error_descriptor) {
  if (job_.binding.unit == BindingUnit::kNone) return std::nullopt;
  if (!cpu_assignment_) {
    cpu_assignment_.emplace(job_.binding, list_hardware_units(job_.binding, CpuMask::list_allowed_cpus()));
  }
  const HostSharing host =
      compute_host_sharing(start.roster, start.roster.placement, start.segments.get_configuration().node_index);
  const CpuList& cpus = cpu_assignment_->select_cpus(host.preceding_rank_count + start.local_index, host.rank_count);
  if (job_.should_print_bindings) {
    write_blocking(error_descriptor, format_text("mpiexec: rank {} is bound to {} of {}\n", start.get_rank(),
                                                 format_rank_list(cpus, kMaxErrorTextLength, "CPU"), get_host_name()));
  }
  return CpuMask(cpus);
}

FileDescriptor ChildRanks::open_input(const RankStart& start) {
  if (start.get_rank() != 0) return open_null_device();
  Pipe pipe = create_pipe();
  input_pipe_id_ = read_pipe_id(::getpid(), pipe.read_end.get());
  input_.emplace(loop_, job_, start.roster, start.segments.get_configuration().node_index, std::move(pipe.write_end),
                 input_handlers_, start.input_position);
  return std::move(pipe.read_end);
}

void ChildRanks::set_exit_handler(int local_index, const std::function<void(std::optional<int>)>& on_exit) {
  children_.at(pids_.at(local_index)).on_exit = on_exit;
}

void ChildRanks::send_signal(int local_index, int signal_number) {
  const pid_t pid = pids_.at(local_index);
  // The group includes the program that a wrapper script runs. It is empty if the rank has moved to another one.
  if (::killpg(pid, signal_number) < 0) ::kill(pid, signal_number);
}

void ChildRanks::signal_all_processes(int signal_number) {
  if (signal_number == SIGKILL) {
    spawner_.cancel_request();
    launch_.reset();
  }
  std::set<pid_t> pids = list_processes();
  // A signal to a group also reaches a process that is being forked, but it cannot spare one.
  if (std::erase_if(pids, is_process_dumping_core) == 0) {
    for (const auto& [pid, child] : children_) send_signal(child.local_index, signal_number);
  }
  for (const pid_t pid : pids) ::kill(pid, signal_number);
}

// A zombie counts until this process has reaped it, since some of its threads may still run.
bool ChildRanks::has_active_process() const {
  return std::ranges::any_of(list_processes(), [](pid_t pid) {
    const TaskStatus status = read_process_status(pid);
    if (status.state == 'Z') return status.parent_pid == ::getpid();
    return !is_process_dumping_core(pid) && !is_process_frozen(pid);
  });
}

void ChildRanks::kill_remaining_processes() {
  signal_all_processes(SIGKILL);
  children_.clear();
  pids_.clear();
  unclaimed_wait_statuses_.clear();
  input_.reset();
  kill_descendants(is_process_dumping_core);
  if (std::ranges::none_of(list_processes(), is_process_dumping_core)) group_killers_.clear();
}

// The other processes may hold a write end of a filter's pipe. A filter's descendants belong to it.
bool ChildRanks::drain_filters(bool is_overdue) {
  std::set<pid_t> filter_pids;
  for (const pid_t pid : list_descendants(::getpid())) {
    const std::optional<PipeId> pipe_id = read_pipe_id(pid, STDIN_FILENO);
    if ((pipe_id && pipe_id != input_pipe_id_) || filter_pids.contains(read_process_status(pid).parent_pid)) {
      filter_pids.insert(pid);
    } else if (!is_process_dumping_core(pid)) {
      ::kill(pid, SIGKILL);
    }
  }
  if (filter_pids.empty()) return false;
  if (!is_overdue) return true;
  const pid_t pid = *filter_pids.begin();
  output_.print_message(
      format_text("killing process {} ({}) on {}, which has not ended with its input pipe within "
                  "--grace-period {:g}; its output may be incomplete",
                  pid, read_process_name(pid), get_host_name(), job_.grace_period_s));
  return false;
}

void ChildRanks::handle_input_reply(const InputReply& reply) {
  if (input_) input_->handle_reply(reply);
}

std::optional<std::string> ChildRanks::find_image_obstacle() const { return libra::find_image_obstacle(); }

std::set<pid_t> ChildRanks::list_processes() const {
  const std::vector<pid_t> descendants = list_descendants(::getpid());
  std::set<pid_t> pids(descendants.begin(), descendants.end());
  for (const auto& [pid, child] : children_) pids.insert(pid);
  return pids;
}

void ChildRanks::reap_children() {
  while (const auto event = poll_child_event()) handle_child_exit(event->pid, event->wait_status);
}

void ChildRanks::handle_child_exit(pid_t pid, int wait_status) {
  if (const auto entry = children_.extract(pid)) return entry.mapped().on_exit(wait_status);
  if (launch_) unclaimed_wait_statuses_[pid] = wait_status;
}

}  // namespace libra
