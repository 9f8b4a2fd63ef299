#include "launcher/option_table.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>
#include <filesystem>

#include "launcher/balance_syntax.h"
#include "launcher/binding_syntax.h"
#include "launcher/parse_number.h"
#include "launcher/report_file.h"
#include "launcher/time_limit.h"

namespace libra {
namespace {

constexpr double kMaxTimeoutS = 1e7;
// Several heartbeats must fit into the timeout.
constexpr double kMinFailureTimeoutS = 0.5;
// Above the interval at which the deadlock detector notices a rank that polls.
constexpr double kMinProgressTimeoutS = 5;
constexpr double kMinStorageTimeoutS = 0.5;
constexpr double kMinCheckpointIntervalS = 0.01;

using TextHandler = std::function<void(const std::string&)>;

std::string get_first_name(const std::string& names) { return names.substr(0, names.find(',')); }

// An empty description hides the option from --help.
CLI::Option* add_text(CLI::App& parser, const std::string& names, const std::string& value_name,
                      const std::string& description, const TextHandler& handler) {
  const auto handle_values = [handler](const CLI::results_t& values) {
    std::ranges::for_each(values, handler);
    return true;
  };
  CLI::Option* option = parser.add_option(names, handle_values, description)->type_name(value_name);
  return description.empty() ? option->group("") : option;
}

// Shells do not expand a tilde after "--option=" or in quotes.
CLI::Option* add_path(CLI::App& parser, const std::string& names, const std::string& value_name,
                      const std::string& description, const TextHandler& handler) {
  return add_text(
      parser, names, value_name, description, [handler, name = get_first_name(names)](const std::string& path) {
        if (path.starts_with('~')) {
          throw_error(ErrorClass::kArgument,
                      "{}={} starts with a ~ that the shell has not expanded; use $HOME, or ./~ for a literal name",
                      name, path);
        }
        handler(path);
      });
}

template <typename Value>
void add_string(CLI::App& parser, const std::string& names, const std::string& value_name,
                const std::string& description, Value& value) {
  add_text(parser, names, value_name, description, [&value](const std::string& text) { value = text; });
}

template <typename Value>
void add_count(CLI::App& parser, const std::string& names, const std::string& description, int minimum, Value& value) {
  add_text(parser, names, "N", description, [&value, minimum, name = get_first_name(names)](const std::string& text) {
    value = parse_count(name, text, minimum);
  });
}

// Zero is always valid.
void add_seconds(CLI::App& parser, const std::string& name, const std::string& description, double minimum_s,
                 double& value) {
  add_text(parser, name, "SECONDS", format_text("{} [{}]", description, value), [=, &value](const std::string& text) {
    value = parse_number<double>(text).value_or(-1);
    if (value == 0 || (value >= minimum_s && value <= kMaxTimeoutS)) return;
    throw_error(ErrorClass::kArgument, "{}={} is not {}a number of seconds from {} to {:.0f}", name, text,
                minimum_s > 0 ? "0 or " : "", minimum_s, kMaxTimeoutS);
  });
}

// "NAME" alone exports the launcher's value, which matters for those that ssh would not pass on, such as DISPLAY.
void add_variable(CLI::App& parser, const std::string& names, const std::string& description,
                  Environment& environment) {
  add_text(parser, names, "NAME[=VALUE]", description, [&environment, names](const std::string& text) {
    const std::size_t separator = text.find('=');
    if (separator == 0) throw_error(ErrorClass::kArgument, "{}={} has no variable name", get_first_name(names), text);
    const auto value = separator == std::string::npos ? find_variable(text) : text.substr(separator + 1);
    if (value) environment[text.substr(0, separator)] = *value;
  })->take_all();
}

void apply_mapping_policy(const MappingPolicy& policy, CommandLine& command) {
  if (policy.ranks_per_node) command.ranks_per_node = policy.ranks_per_node;
  if (policy.domain_mapping) command.domain_mapping = policy.domain_mapping;
  if (policy.cores_per_rank) command.cores_per_rank = policy.cores_per_rank;
}

void define_binding_options(CLI::App& parser, CommandLine& command) {
  const auto set_binding = [&command](const std::string& text) { command.binding = parse_binding_policy(text); };
  add_text(parser, "--bind-to,--binding", "UNIT[:N]",
           "Bind each rank to N units: hwthread, core, l3cache, numa or package [none]", set_binding);
  for (const std::string unit : {"none", "core", "socket"}) {
    parser.add_flag_callback("--bind-to-" + unit, [=] { set_binding(unit); })->group("");
  }
  parser.add_flag_callback(
      "--report-bindings", [&command] { command.job.should_print_bindings = true; },
      "Print the CPUs of each bound rank");
  add_text(parser, "--balance-cores", "MODE[:MS]",
           "Exchange the ranks of slow and fast cores: auto, off, rotate, pull or both [auto:20]",
           [&command](const std::string& text) { command.job.balance = parse_balance_settings(text); });
}

void define_placement_options(CLI::App& parser, CommandLine& command, Program& program) {
  add_count(parser, "-n,-c,--np", "Number of ranks", 1, program.rank_count);
  add_count(parser, "--ranks-per-node,-N,--ppn,--npernode", "Ranks on each node", 1, command.ranks_per_node);
  add_text(parser, "--map-by", "POLICY", "",
           [&command](const std::string& text) { apply_mapping_policy(parse_mapping_policy(text), command); });
  add_count(parser, "--virtual-nodes", "Run N nodes on this machine", 1, command.virtual_node_count);
  add_string(parser, "--hosts,-H,--host", "A,B:SLOTS", "Start the nodes through ssh", command.hosts);
  add_path(parser, "--hostfile,-f,--machinefile", "FILE", "Read the hosts from a file",
           [&command](const std::string& path) { command.host_file = path; });
  add_string(parser, "--ssh-command,--launcher-exec", "COMMAND", "The remote shell and its options [ssh]",
             command.ssh_command);
  add_count(parser, "--nodes", "Join mode: number of nodes", 1, command.node_count);
  add_count(parser, "--node-index", "Join mode: index of this host", 0, command.node_index);
  add_string(parser, "--rendezvous", "HOST:PORT[,...]", "Join mode: where the hosts meet", command.rendezvous);
  add_path(parser, "--key-file", "FILE", "Join mode: the secret that the hosts share",
           [&command](const std::string& path) { command.key_file = path; });
  add_count(parser, "--spare-nodes", "Further nodes that replace lost ones", 0, command.job.spare_count);
}

void add_start_mode(CLI::App& parser, StartMode mode, const std::string& description, JobDescription& job) {
  const auto set_mode = [&job, mode] {
    if (job.start_mode != StartMode::kFresh && job.start_mode != mode) {
      throw_error(ErrorClass::kArgument, "{} contradicts {}", get_option_name(std::min(job.start_mode, mode)),
                  get_option_name(std::max(job.start_mode, mode)));
    }
    job.start_mode = mode;
  };
  parser.add_flag_callback(get_option_name(mode), set_mode, description);
}

void define_recovery_options(CLI::App& parser, CommandLine& command) {
  JobDescription& job = command.job;
  add_path(parser, "--checkpoint-dir", "DIRECTORY", "Node I stores checkpoints under DIRECTORY/node-I",
           [&job](const std::string& path) { job.checkpoint_directory = std::filesystem::absolute(path); });
  add_path(parser, "--archive-dir", "DIRECTORY", "Also copy checkpoints to DIRECTORY, on shared storage",
           [&job](const std::string& path) { job.archive_directory = std::filesystem::absolute(path); });
  add_start_mode(parser, StartMode::kResume, "Continue from the last checkpoint", job);
  add_start_mode(parser, StartMode::kResumeOrStart,
                 "Continue an unfinished job with this command, or start if there is no checkpoint", job);
  add_start_mode(parser, StartMode::kDiscard, "Start afresh although a checkpoint exists", job);
  add_text(parser, "--resume-from", "STEP", "Continue from the kept checkpoint of this step",
           [&job](const std::string& text) {
             job.rollback.step = parse_number<std::int64_t>(text);
             if (!job.rollback.step) throw_error(ErrorClass::kArgument, "--resume-from={} is not a step number", text);
           });
  parser.add_flag_callback(
      "--allow-older-checkpoint", [&job] { job.rollback.allows_older = true; },
      "Continue from the newest complete checkpoint if a later one may be lost");
  add_path(parser, "--rollback-exclude", "GLOB", "Never roll back the files that match; may be repeated",
           [&job](const std::string& glob) { job.rollback_exclusions.push_back(glob); })
      ->take_all();
  add_count(parser, "--max-restarts",
            "Restarts in a row without a checkpoint of a later step [3 with --checkpoint-dir, else 0]", 0,
            command.max_restarts);
  add_count(parser, "--checkpoint-redundancy", "Node disks that a checkpoint can lose [2, or 1 on two nodes]", 0,
            command.checkpoint_redundancy);
  add_text(parser, "--restart-on-survivors", "yes|no", "Without a spare, run a lost node's ranks on the others [yes]",
           [&job](const std::string& text) {
             if (text != "yes" && text != "no")
               throw_error(ErrorClass::kArgument, "--restart-on-survivors={} is not yes or no", text);
             job.should_restart_on_survivors = text == "yes";
           });
  add_seconds(parser, "--storage-timeout", "Stall after which a node's disk has failed; 0 for never",
              kMinStorageTimeoutS, job.storage_timeout_s);
  add_seconds(parser, "--failure-timeout", "Silence after which a rank or node has failed; 0 for debuggers",
              kMinFailureTimeoutS, job.failure_timeout_s);
  add_seconds(parser, "--progress-timeout",
              "Time outside MPI after which a rank that the job waits for has failed; 0 for never",
              kMinProgressTimeoutS, job.progress_timeout_s);
  add_text(parser, "--time-limit", "TIME",
           "Stop at a checkpoint within SECONDS or H:MM:SS; 0 for never [the allocation's]",
           [&job](const std::string& text) {
             job.time_limit_s = parse_time_limit(text);
             job.is_time_limit_explicit = true;
           });
  parser.add_flag_callback(
      "--requeue-on-batch-host-loss", [&command] { command.should_release_allocation = true; },
      "Requeue the Slurm job if it stops or fails after the loss of this host");
  add_text(parser, "--slow-hosts", "ACTION",
           "What to do about a host that is slower than the others: move, warn or ignore [move]",
           [&job](const std::string& text) {
             const std::map<std::string, SlowHostMode> modes{
                 {"move", SlowHostMode::kMove}, {"warn", SlowHostMode::kWarn}, {"ignore", SlowHostMode::kIgnore}};
             if (!modes.contains(text))
               throw_error(ErrorClass::kArgument, "--slow-hosts={} is not move, warn or ignore", text);
             job.slow_host_mode = modes.at(text);
           });
  add_seconds(parser, "--grace-period", "Time for survivors to exit", 0, job.grace_period_s);
  add_seconds(parser, "--join-timeout", "Time for all nodes to join", 0, job.join_timeout_s);
  add_seconds(parser, "--restart-timeout", "Time for lost nodes to be replaced", 0, job.restart_timeout_s);
}

void define_image_options(CLI::App& parser, JobDescription& job) {
  add_text(parser, "--checkpoint-mode", "MODE", "What a checkpoint holds: auto, image or application [auto]",
           [&job](const std::string& text) {
             const std::map<std::string, CheckpointMode> modes{{"auto", CheckpointMode::kAuto},
                                                               {"image", CheckpointMode::kImage},
                                                               {"application", CheckpointMode::kApplication}};
             if (!modes.contains(text))
               throw_error(ErrorClass::kArgument, "--checkpoint-mode={} is not auto, image or application", text);
             job.checkpoint_mode = modes.at(text);
           });
  add_seconds(parser, "--checkpoint-interval", "Time between images; 0 selects it from their cost",
              kMinCheckpointIntervalS, job.checkpoint_interval_s);
  add_seconds(parser, "--checkpoint-pacing", "Longest time for which a save uses only idle cores; 0 for never", 0,
              job.checkpoint_pacing_s);
  add_text(parser, "--node-mtbf", "DAYS",
           format_text("Mean time between failures of one node, for that selection [{}]", job.node_mtbf_days),
           [&job](const std::string& text) {
             job.node_mtbf_days = parse_number<double>(text).value_or(0);
             if (!(job.node_mtbf_days > 0))
               throw_error(ErrorClass::kArgument, "--node-mtbf={} is not a positive number of days", text);
           });
}

void define_report_options(CLI::App& parser, JobDescription& job) {
  parser.add_flag_callback(
      "--report", [&job] { job.should_print_report = true; }, "Print where the time went");
  add_path(parser, "--report-json", "FILE", "Write that report as JSON", [&job](const std::string& path) {
    job.report_path = std::filesystem::absolute(path);
    check_report_path(job.report_path);
  });
}

void define_network_option(CLI::App& parser, JobDescription& job) {
  const auto set_mode = [&job](const std::string& text) {
    const std::map<std::string, NetworkMode> modes{
        {"auto", NetworkMode::kAuto}, {"agent", NetworkMode::kAgent}, {"direct", NetworkMode::kDirect}};
    if (!modes.contains(text)) throw_error(ErrorClass::kArgument, "--network={} is not auto, agent or direct", text);
    job.network_mode = modes.at(text);
  };
  // The variable must not override the option of an earlier section.
  add_text(parser, "--network", "MODE", "Path of messages between nodes: auto, agent or direct [auto]", set_mode)
      ->envname(job.programs.size() == 1 ? "LIBRA_NETWORK" : "");
  add_text(parser, "--fabric", "PROVIDER", "libfabric provider for direct links: auto, none or a name [auto]",
           [&job](const std::string& text) {
             if (text.empty())
               throw_error(ErrorClass::kArgument, "--fabric is empty; expected auto, none or a provider");
             job.fabric = text;
           })
      ->envname(job.programs.size() == 1 ? "LIBRA_FABRIC" : "");
}

void define_interface_options(CLI::App& parser, NetworkOptions& network) {
  add_text(parser, "--interface,--iface", "LIST",
           "Interfaces or subnets for traffic between nodes [the fastest shared one]",
           [&network](const std::string& text) { network.selectors = parse_interface_selectors("--interface", text); });
  add_text(parser, "--port-range", "FIRST-LAST", "Listen only on these TCP ports",
           [&network](const std::string& text) { network.ports = parse_port_range(text); });
}

void define_label_options(CLI::App& parser, JobDescription& job) {
  parser.add_flag_callback(
      "-l,--label,--prepend-rank,--tag-output", [&job] { job.output_label = "[%r] "; },
      "Start each line of output with [RANK]");
  add_string(parser, "--prepend-pattern", "TEXT", "Start it with TEXT, in which %r is the rank", job.output_label);
}

// These ask for what Libra does anyway, or tune another library.
void define_ignored_options(CLI::App& parser, CommandLine& command) {
  parser.add_flag("--oversubscribe,--allow-run-as-root,--use-hwthread-cpus,--genvall,--envall")->group("");
  add_text(parser, "--mca", "NAME", "", [&command](const std::string& setting) {
    const std::string name = setting.substr(0, setting.find('='));
    if (name != "btl_tcp_if_include" && name != "btl_tcp_if_exclude") return command.mca_names.push_back(name);
    std::vector<std::string>& selectors =
        name.ends_with("include") ? command.network.selectors : command.network.excluded_selectors;
    std::ranges::copy(parse_interface_selectors("--mca " + name, setting.substr(name.size() + 1)),
                      std::back_inserter(selectors));
  })->take_all();
  add_text(parser, "--genvlist,--envlist", "NAME", "", [](const std::string&) {})->take_all();
}

}  // namespace

void define_options(CLI::App& parser, CommandLine& command, Environment& job_environment, Program& program) {
  define_placement_options(parser, command, program);
  define_binding_options(parser, command);
  define_recovery_options(parser, command);
  define_image_options(parser, command.job);
  define_report_options(parser, command.job);
  define_network_option(parser, command.job);
  parser.add_flag_callback(
      "--strict-send", [&command] { command.job.is_strict_send = true; }, "Make every standard send synchronous");
  define_interface_options(parser, command.network);
  define_label_options(parser, command.job);
  add_path(parser, "--wdir,--wd", "DIRECTORY", "Working directory of this program",
           [&program](const std::string& path) { program.working_directory = std::filesystem::absolute(path); });
  add_variable(parser, "-x", "Set a variable for all programs", job_environment);
  add_variable(parser, "--genv", "The same, also as -genv NAME VALUE", job_environment);
  add_variable(parser, "--env", "Set a variable for this program", program.environment);
  define_ignored_options(parser, command);
  parser.set_version_flag("-V,--version", "mpiexec (Libra) " LIBRA_VERSION);
}

bool accepts_any_name(const CLI::Option& option) {
  const std::string value_name = option.get_type_name();
  return value_name == "FILE" || value_name == "DIRECTORY" || value_name.starts_with("NAME");
}

}  // namespace libra
