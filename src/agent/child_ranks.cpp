#include "agent/child_ranks.h"

#include <filesystem>

#include "affinity/hardware_topology.h"
#include "agent/host_sharing.h"
#include "agent/library_selection.h"
#include "base/rank_list.h"
#include "process/descriptors.h"
#include "process/process_tree.h"
#include "transport/control_socket.h"
#include "transport/lease_page.h"

namespace libra {
namespace {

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

ChildRanks::ChildRanks(EventLoop& loop, const JobDescription& job, rlim_t descriptor_limit,
                       RankInput::RequestSender send_input_request)
    : loop_(loop),
      job_(job),
      descriptor_limit_(descriptor_limit),
      send_input_request_(std::move(send_input_request)),
      environment_(copy_environment()),
      child_signal_reader_(loop, {SIGCHLD}, [this](int) { reap_children(); }) {
  become_subreaper();
}

void ChildRanks::start_rank(const RankStart& start, ExitHandler on_exit) {
  SpawnOptions options = create_spawn_options(start);
  const FileDescriptor input = open_input(start);
  OutputPipes pipes = create_output_pipes();
  options.standard_descriptors = {input.get(), pipes.write_ends.output.get(), pipes.write_ends.get_error_descriptor()};
  options.affinity = select_affinity(start, pipes.write_ends.get_error_descriptor());
  const pid_t pid = spawn_process(options);
  output_.add_child(std::move(pipes.read_ends));
  children_[pid] = {start.local_index, std::move(on_exit)};
  pids_[start.local_index] = pid;
}

SpawnOptions ChildRanks::create_spawn_options(const RankStart& start) const {
  const int rank = start.segment.get_first_rank() + start.local_index;
  const int program_index = find_program_index(job_.programs, rank);
  const Program& program = job_.programs[program_index];
  SpawnOptions options{
      .executable_path = locate_program(program),
      .arguments = program.arguments,
      .inherited_descriptors = {start.segment.get_memory_descriptor(), start.segment.get_agent_doorbell_descriptor(),
                                start.control_descriptor},
      .descriptor_limit = descriptor_limit_,
      .working_directory = program.working_directory};
  Environment environment = environment_;
  for (const auto& [name, value] : program.environment) environment[name] = value;
  for (const auto& [name, value] :
       {std::pair{"LIBRA_RANK", rank},
        {"LIBRA_NODE_INDEX", start.roster.node_numbers[start.segment.get_configuration().node_index]},
        {"LIBRA_RESTART_COUNT", start.roster.restart_count},
        {"LIBRA_APPNUM", program_index},
        {kSegmentDescriptorVariable, options.inherited_descriptors[0]},
        {kDoorbellDescriptorVariable, options.inherited_descriptors[1]},
        {kControlDescriptorVariable, options.inherited_descriptors[2]}}) {
    environment[name] = std::to_string(value);
  }
  if (start.lease_descriptor >= 0) {
    options.inherited_descriptors.push_back(start.lease_descriptor);
    environment[kLeaseDescriptorVariable] = std::to_string(start.lease_descriptor);
  } else {
    environment.erase(kLeaseDescriptorVariable);
  }
  select_mpi_library(options.executable_path, environment);
  options.environment = list_environment_entries(environment);
  return options;
}

// The agent itself stays unbound, so the node segment counts all usable cores of the host.
std::optional<CpuMask> ChildRanks::select_affinity(const RankStart& start, int error_descriptor) {
  if (job_.binding.unit == BindingUnit::kNone) return std::nullopt;
  if (!cpu_assignment_) {
    cpu_assignment_.emplace(job_.binding, list_hardware_units(job_.binding, CpuMask::list_allowed_cpus()));
  }
  const HostSharing host =
      compute_host_sharing(start.roster, start.roster.placement, start.segment.get_configuration().node_index);
  const CpuList& cpus = cpu_assignment_->select_cpus(host.preceding_rank_count + start.local_index, host.rank_count);
  if (job_.should_print_bindings) {
    write_blocking(error_descriptor, format_text("mpiexec: rank {} is bound to {} of {}\n",
                                                 start.segment.get_first_rank() + start.local_index,
                                                 format_rank_list(cpus, kMaxErrorTextLength, "CPU"), get_host_name()));
  }
  return CpuMask(cpus);
}

FileDescriptor ChildRanks::open_input(const RankStart& start) {
  if (start.segment.get_first_rank() + start.local_index != 0) return open_null_device();
  Pipe pipe = create_pipe();
  input_.emplace(loop_, start.roster.epoch, std::move(pipe.write_end), send_input_request_);
  return std::move(pipe.read_end);
}

void ChildRanks::send_signal(int local_index, int signal_number) {
  const pid_t pid = pids_.at(local_index);
  // The group includes the program that a wrapper script runs. It is empty if the rank has moved to another one.
  if (::killpg(pid, signal_number) < 0) ::kill(pid, signal_number);
}

bool ChildRanks::is_stopped(int local_index) const { return is_process_stopped(pids_.at(local_index)); }

// A signal to a group also reaches a process that is being forked.
void ChildRanks::signal_all_processes(int signal_number) {
  for (const auto& [pid, child] : children_) send_signal(child.local_index, signal_number);
  for (const pid_t pid : list_descendants(::getpid())) ::kill(pid, signal_number);
}

void ChildRanks::kill_remaining_processes() {
  children_.clear();
  pids_.clear();
  input_.reset();
  kill_descendants();
}

void ChildRanks::handle_input_reply(const InputReply& reply) {
  if (input_) input_->handle_reply(reply);
}

void ChildRanks::reap_children() {
  while (const auto event = poll_child_event()) {
    const auto entry = children_.extract(event->pid);
    if (entry) entry.mapped().on_exit(entry.mapped().local_index, event->wait_status);
  }
}

}  // namespace libra
