#include "launcher/attached_launch.h"

#include <poll.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "launcher/agent_endpoint.h"
#include "launcher/inherited_children.h"
#include "launcher/job_plan.h"
#include "launcher/local_launch.h"
#include "launcher/parse_number.h"
#include "launcher/pmi_client.h"
#include "launcher/shell_quoting.h"
#include "launcher/task_gathering.h"
#include "launcher/task_network_selection.h"
#include "network/socket.h"
#include "process/descriptors.h"
#include "process/process_tree.h"
#include "process/signal_recorder.h"
#include "transport/control_socket.h"
#include "transport/foreign_launcher.h"

namespace libra {
namespace {

constexpr Duration kTaskExitTimeout = std::chrono::seconds(2);

int read_count_variable(const std::string& name) { return parse_count(name, find_variable(name).value_or(""), 0); }

JobPlan read_job_options() {
  try {
    JobPlan plan = plan_job(parse_option_text(find_variable("LIBRA_OPTIONS").value_or("")), {});
    JobDescription& job = plan.job;
    if (job.binding.unit != BindingUnit::kNone) {
      throw_error(ErrorClass::kArgument, "--bind-to={} needs Libra's mpiexec; use srun --cpu-bind",
                  job.binding.get_unit_name());
    }
    if (!job.output_label.empty())
      throw_error(ErrorClass::kArgument, "rank labels need Libra's mpiexec; use srun --label");
    job.spare_count = job.max_restarts = 0;
    job.resume_command.clear();
    return plan;
  } catch (const Error& error) {
    throw_error(ErrorClass::kArgument, "LIBRA_OPTIONS: {}", error.what());
  }
}

void publish_job(PmiClient& pmi, const JobPlan& plan, AgentOptions& agent) {
  agent.key = generate_job_key();
  const int node_count = plan.job.placement.get_node_count();
  agent.endpoint = node_count == 1 ? open_endpoint(create_loopback_address())
                                   : open_agent_endpoint(find_task_address(), plan.network);
  pmi.put_bytes("libra-key", encode(agent.key.bytes));
  pmi.put_value("libra-rendezvous", format_address(agent.endpoint.address));
  agent.rendezvous_addresses = {agent.endpoint.address};
  announce_network_selection(pmi, plan.network, node_count, agent);
}

void look_up_job(PmiClient& pmi, const NetworkOptions& network, AgentOptions& agent) {
  agent.key.bytes = decode<decltype(JobKey::bytes)>(pmi.get_bytes("libra-key"));
  agent.rendezvous_addresses = {resolve_address(pmi.get_value("libra-rendezvous"))};
  agent.endpoint = open_agent_endpoint(find_local_address(agent.rendezvous_addresses.front()), network);
}

void send_setup(const ControlSocket& socket, const TaskSetup& setup) {
  socket.send_message(ControlService::kAttachment, encode(setup));
}

// Slurm's server has no MPI_APPNUM. A rank with the command of rank 0 then has 0, and any other has none.
void pass_barrier(PmiClient& pmi, const JobDescription& job, int rank, const ControlSocket& socket) {
  const std::string command_hash = std::to_string(std::hash<std::string>()(format_shell_command(job.command)));
  if (rank == 0) pmi.put_value("libra-command", command_hash);
  pmi.wait_at_barrier();
  int program_index = pmi.get_program_index();
  if (program_index < 0 && pmi.get_value("libra-command") == command_hash) program_index = 0;
  send_setup(socket, TaskVariables{{"LIBRA_RANK", rank},
                                   {"LIBRA_NODE_INDEX", job.placement.get_node_index(rank)},
                                   {"LIBRA_RESTART_COUNT", 0},
                                   {"LIBRA_APPNUM", program_index}});
}

bool wait_for_event(const ControlSocket& socket, short event, TimePoint deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline - Clock::now(), Duration()));
  pollfd request{socket.get_descriptor(), event, 0};
  return ::poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

// The agent has only stopped the ranks that it would have killed (see agent/ranks/attached_ranks.h). The others have
// shut down their sockets.
void end_stopped_tasks(std::vector<FileDescriptor> task_sockets, int exit_status) {
  std::vector<std::pair<ControlSocket, pid_t>> remaining_tasks;
  for (FileDescriptor& descriptor : task_sockets) {
    ControlSocket socket(std::move(descriptor));
    if (wait_for_event(socket, POLLHUP, Clock::now())) continue;
    const pid_t pid = get_peer_credentials(socket.get_descriptor()).pid;
    const bool is_exiting = wait_for_event(socket, POLLRDHUP, Clock::now());
    if (!is_exiting) send_setup(socket, exit_status);
    if (pid > 0) ::kill(pid, SIGCONT);
    if (!is_exiting && pid > 0) remaining_tasks.emplace_back(std::move(socket), pid);
  }
  const TimePoint deadline = Clock::now() + kTaskExitTimeout;
  for (const auto& [socket, pid] : remaining_tasks) {
    if (!wait_for_event(socket, POLLRDHUP, deadline) && !is_process_dumping_core(pid)) ::kill(pid, SIGKILL);
  }
}

int run_node(PmiClient& pmi, JobPlan& plan, int node_index, const ControlSocket& task_socket, pid_t recorder_pid,
             TimePoint deadline) {
  JobDescription& job = plan.job;
  AgentOptions agent{.slot = node_index, .signal_recorder_pid = recorder_pid};
  const TaskCollector collector;
  pmi.put_value(format_text("libra-node-{}", node_index), collector.get_name());
  if (node_index == 0) publish_job(pmi, plan, agent);
  pass_barrier(pmi, job, job.placement.get_first_rank(node_index), task_socket);
  if (node_index != 0) look_up_job(pmi, plan.network, agent);
  select_task_network(pmi, plan.network, job.placement.get_node_count(), agent);
  job.network_description = describe_network(list_network_interfaces(), agent.endpoint.address);
  pmi.finalize();
  // These stay open until this process has printed the outcome, which keeps the ranks from exiting.
  std::vector<FileDescriptor> task_sockets(job.placement.get_local_rank_count(node_index));
  task_sockets.front().reset(::dup(task_socket.get_descriptor()));
  collector.collect_tasks(task_sockets, deadline);
  for (const FileDescriptor& socket : task_sockets) agent.task_sockets.push_back(socket.get());
  const int exit_status = run_single_agent(job, std::move(agent));
  end_stopped_tasks(std::move(task_sockets), std::max(exit_status, 1));
  return exit_status;
}

std::vector<std::string> read_command(pid_t pid) {
  std::error_code error;
  std::vector<std::string> words{std::filesystem::read_symlink(format_text("/proc/{}/exe", pid), error)};
  if (error) return {};
  std::ifstream arguments(format_text("/proc/{}/cmdline", pid));
  arguments.ignore(std::numeric_limits<std::streamsize>::max(), '\0');
  for (std::string word; std::getline(arguments, word, '\0');) words.push_back(word);
  return words;
}

int attach_task(const ControlSocket& task_socket, pid_t task_pid, pid_t recorder_pid) {
  JobPlan plan = read_job_options();
  JobDescription& job = plan.job;
  job.command = read_command(task_pid);
  storage::add_argument_paths(job.command, 1, "", job.argument_paths);
  const TimePoint deadline = Clock::now() + convert_to_duration(job.join_timeout_s);
  PmiClient pmi(FileDescriptor(read_count_variable("PMI_FD")), deadline);
  job.placement = parse_process_mapping(pmi.get_value("PMI_process_mapping"), read_count_variable("PMI_SIZE"));
  const int rank = read_count_variable("PMI_RANK");
  if (rank >= job.placement.get_rank_count())
    throw_error(ErrorClass::kOther, "PMI_RANK={} is not below PMI_SIZE", rank);
  const int node_index = job.placement.get_node_index(rank);
  const int local_index = rank - job.placement.get_first_rank(node_index);
  if (local_index == 0) return run_node(pmi, plan, node_index, task_socket, recorder_pid, deadline);
  pass_barrier(pmi, job, rank, task_socket);
  wait_for_network_selection(pmi);
  submit_task(pmi.get_value(format_text("libra-node-{}", node_index)), local_index, task_socket.get_descriptor());
  pmi.finalize();
  return 0;
}

}  // namespace

int run_task_helper(FileDescriptor task_socket, pid_t recorder_pid, int recorder_descriptor) {
  const pid_t task_pid = ::getppid();
  if (check_system_call(::fork(), "create the helper process") > 0) return 0;
  FileDescriptor recorder_pipe;
  if (recorder_pid == 0 && needs_signal_recorder()) {
    recorder_pid = fork_signal_recorder(recorder_pipe);
    if (recorder_pipe) recorder_descriptor = recorder_pipe.release();
    // The recorder must end with its pipe. If it were killed, its child would pass to this process and then orphan the
    // task's process group, which sends SIGHUP to a stopped rank.
    record_inherited_children();
  }
  ::setpgid(0, 0);
  const ControlSocket socket(std::move(task_socket));
  try {
    // The rank may wait for the end of a pipe that it opened before MPI_Init.
    close_other_descriptors({STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO, socket.get_descriptor(), recorder_descriptor,
                             read_count_variable("PMI_FD")});
    const int exit_status = attach_task(socket, task_pid, recorder_pid);
    if (exit_status != 0) send_setup(socket, std::string("the job has failed"));
    return exit_status;
  } catch (const Error& error) {
    send_setup(socket, std::string(error.what()));
    return 1;
  }
}

}  // namespace libra
