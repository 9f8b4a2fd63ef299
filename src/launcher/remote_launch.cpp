#include "launcher/remote_launch.h"

#include <algorithm>
#include <filesystem>

#include "launcher/agent_endpoint.h"
#include "launcher/host_limits.h"
#include "launcher/input_reader.h"
#include "launcher/job_steps.h"
#include "launcher/launcher.h"
#include "launcher/lost_hosts.h"
#include "launcher/relay_hub.h"
#include "launcher/ssh_tree.h"
#include "network/socket.h"

namespace libra {
namespace {

constexpr std::size_t kMaxListedHostCount = 10;

// Returns the wildcard address if only the relays can tell, as for an alias in the ssh configuration.
Address select_launcher_address(const JobPlan& plan) {
  if (plan.mode == LaunchMode::kSlurm) return create_wildcard_address();
  try {
    for (const std::string& name : plan.host_names) {
      if (is_own_host_name(name)) continue;
      const Address address = resolve_host(name.substr(name.find('@') + 1), 1);
      if (!is_loopback(address)) return find_local_address(address);
    }
  } catch (const Error&) {
    return create_wildcard_address();
  }
  return create_loopback_address();
}

// Variables that describe the login session or the host stay as the remote side sets them.
Environment list_exported_variables() {
  Environment environment = copy_environment();
  std::erase_if(environment, [](const auto& variable) {
    const std::string& name = variable.first;
    return name.starts_with("SSH_") || name.starts_with("XDG_") || name == "HOSTNAME" || name == "DISPLAY";
  });
  return environment;
}

// A link in the path may exist on every host, and its target only on this one.
std::vector<std::string> list_working_directories() {
  std::vector<std::string> paths{std::filesystem::current_path()};
  const std::string shell_path = find_variable("PWD").value_or("");
  std::error_code error;
  if (shell_path.starts_with('/') && std::filesystem::equivalent(shell_path, ".", error)) paths.push_back(shell_path);
  return paths;
}

// ifhn= rules the automatic selection out, as --interface does.
NetworkSelector create_network_selector(const JobPlan& plan) {
  NetworkOptions options = plan.network;
  for (const auto& [name, interface_host] : plan.interface_hosts) options.selectors.push_back(interface_host);
  return {std::move(options), plan.host_names, plan.job.placement.get_node_count()};
}

class RemoteLaunch {
 public:
  RemoteLaunch(JobPlan& plan, Endpoint endpoint, TimePoint launch_time)
      : plan_(plan),
        bootstrap_{.job = plan.job,
                   .key = generate_job_key(),
                   .launcher_address = endpoint.address,
                   .working_directories = list_working_directories(),
                   .has_merged_output = is_output_merged(),
                   .network = plan.network},
        hub_(loop_, bootstrap_.key, std::move(endpoint), launch_time, create_network_selector(plan),
             {.on_error =
                  [this](int slot, const RelayError& error) {
                    handle_start_failure(is_spare(slot), {error.exit_status, error.text});
                  },
              .on_all_connected = [this] { kill_sruns(); },
              .on_network_selected = [this](const NetworkSelector& selector) { report_network(selector); },
              .on_exit = [this](int slot) { launcher_.handle_relay_exit(slot); }}),
        launcher_(loop_, plan.job, add_agents()),
        join_timer_(loop_, [this] { check_for_missing_hosts(); }) {}

  int run(const std::string& ssh_command) {
    plan_.mode == LaunchMode::kSlurm ? start_job_steps() : start_ssh_tree(ssh_command);
    join_timer_.start_after(convert_to_duration(plan_.job.join_timeout_s));
    return launcher_.run([this] { hub_.shut_down_relays(); });
  }

  bool has_step_failed() const { return has_step_failed_; }

 private:
  void report_network(const NetworkSelector& selector) {
    plan_.job.network_description = selector.describe_result();
    for (const std::string& text : selector.get_warnings()) launcher_.print_message(text);
  }

  std::vector<AgentHandle> add_agents() {
    std::vector<AgentHandle> agents;
    agents.reserve(plan_.host_names.size());
    for (const std::string& name : plan_.host_names) agents.push_back(hub_.add_agent(name));
    return agents;
  }

  // `start` receives the descriptors for stdout and stderr.
  pid_t start_helper(const std::function<pid_t(int, int)>& start, std::function<void(int wait_status)> on_exit) {
    OutputPipes pipes = create_output_pipes();
    const pid_t pid = start(pipes.write_ends.output.get(), pipes.write_ends.get_error_descriptor());
    launcher_.add_helper(pid, std::move(pipes.read_ends), std::move(on_exit));
    return pid;
  }

  void start_ssh_tree(const std::string& ssh_command) {
    bootstrap_.environment = list_exported_variables();
    bootstrap_.ssh_command = split_text(ssh_command, " \t");
    if (bootstrap_.ssh_command.empty()) throw_error(ErrorClass::kArgument, "--ssh-command has an empty value");
    // No node depends on the session of a spare.
    std::vector<RemoteHost> remote_nodes, remote_spares;
    for (int slot = 0; slot < std::ssize(plan_.host_names); ++slot) {
      const RemoteHost host{slot, plan_.host_names[slot], plan_.interface_hosts[plan_.host_names[slot]]};
      is_own_host_name(host.name) ? start_hosts({host})
                                  : (is_spare(slot) ? remote_spares : remote_nodes).push_back(host);
    }
    for (const std::vector<RemoteHost>& hosts : {remote_nodes, remote_spares}) {
      for (const std::vector<RemoteHost>& subtree : split_into_subtrees(hosts)) start_hosts(subtree);
    }
  }

  void start_hosts(const std::vector<RemoteHost>& hosts) {
    RelayBootstrap bootstrap = bootstrap_;
    bootstrap.hosts = hosts;
    const bool is_local = is_own_host_name(hosts.front().name);
    // The environment of a local relay describes the user's own login.
    if (Address& address = bootstrap.launcher_address; is_local && address.host == create_wildcard_address().host)
      address.host = find_external_address().host;
    start_helper(
        [&](int output, int error) {
          return is_local ? start_relays({}, false, bootstrap, output, error) : start_subtree(bootstrap, output, error);
        },
        [this, hosts, command = is_local ? "mpiexec" : bootstrap_.ssh_command.front()](int wait_status) {
          // A session can outlast the start of its hosts, and then no longer matters.
          const auto is_missing = [slots = hub_.list_missing_slots()](const RemoteHost& host) {
            return std::ranges::binary_search(slots, host.slot);
          };
          if (wait_status == 0 || std::ranges::none_of(hosts, is_missing)) return;
          handle_start_failure(is_spare(hosts.front().slot),
                               {1, describe_start_failure(command, hosts.front().name, wait_status)});
        });
  }

  bool is_spare(int slot) const { return slot >= plan_.job.placement.get_node_count(); }

  void handle_start_failure(bool is_spare_host, const JobOutcome& outcome) {
    if (!is_spare_host) return launcher_.abort_job(outcome);
    launcher_.print_message(format_text("warning: the job has one spare less: {}", outcome.text));
  }

  // srun only starts a step, and is then killed: despite --no-kill it would kill the step when a connection to a
  // slurmstepd is reset, a node reboots, or it gets SIGTERM.
  void start_job_steps() {
    bootstrap_.environment = list_task_request_variables();
    if (plan_.should_release_allocation) bootstrap_.batch_host = find_variable("SLURMD_NODENAME").value_or("");
    bootstrap_.slurm_node_names = plan_.host_names;
    for (const std::vector<std::string>& command : plan_job_steps(plan_.host_names)) {
      srun_pids_.push_back(
          start_helper([&](int output, int error) { return start_relays(command, false, bootstrap_, output, error); },
                       [this](int wait_status) { handle_srun_exit(wait_status); }));
    }
  }

  void handle_srun_exit(int wait_status) {
    const std::vector<int> slots = hub_.list_missing_slots();
    has_step_failed_ = !slots.empty();
    if (has_step_failed_) abort_launch(describe_start_failure("srun", format_hosts(slots), wait_status));
  }

  void kill_sruns() {
    for (const pid_t pid : srun_pids_) launcher_.kill_helper(pid);
  }

  void check_for_missing_hosts() {
    std::vector<int> slots = hub_.list_missing_slots();
    std::erase_if(slots, [this](int slot) { return is_spare(slot); });
    if (slots.empty()) return kill_sruns();
    abort_launch(
        format_text("no agent started on {} within --join-timeout={}", format_hosts(slots), plan_.job.join_timeout_s));
  }

  std::string format_hosts(const std::vector<int>& slots) const {
    std::string text;
    for (const int slot : std::span(slots).first(std::min(slots.size(), kMaxListedHostCount))) {
      text += (text.empty() ? "" : ",") + plan_.host_names[slot];
    }
    return slots.size() > kMaxListedHostCount ? format_text("{},... ({} hosts)", text, slots.size()) : text;
  }

  void abort_launch(const std::string& text) { launcher_.abort_job({1, text}); }

  JobPlan& plan_;
  EventLoop loop_;
  RelayBootstrap bootstrap_;
  RelayHub hub_;
  Launcher launcher_;
  Timer join_timer_;
  std::vector<pid_t> srun_pids_;
  bool has_step_failed_ = false;
};

}  // namespace

int run_remote_job(JobPlan plan, const std::string& ssh_command) {
  const TimePoint launch_time = Clock::now();
  check_host_limits(std::ssize(plan.host_names));
  plan.job.input_copy = read_complete_input();
  if (plan.mode == LaunchMode::kSlurm) replace_lost_hosts(plan, query_remaining_hosts());
  for (;;) {
    auto launch = std::make_unique<RemoteLaunch>(plan, open_endpoint(select_launcher_address(plan), plan.network.ports),
                                                 launch_time);
    const int exit_status = launch->run(ssh_command);
    if (exit_status != 1 || !launch->has_step_failed()) return exit_status;
    launch.reset();
    if (!replace_lost_hosts(plan, list_responsive_hosts(plan.host_names))) return exit_status;
  }
}

}  // namespace libra
