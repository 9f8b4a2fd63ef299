// The syntax of mpiexec's command line. job_plan.h gives the options their meaning.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent/job_description.h"
#include "launcher/binding_syntax.h"
#include "launcher/network_options.h"

namespace libra {

struct CommandLine {
  // Its placement, binding, redundancy, command and max_restarts are not set. A program without -n has a rank_count of
  // 0.
  JobDescription job;
  std::optional<int> ranks_per_node;
  std::optional<BindingPolicy> binding;
  std::optional<int> cores_per_rank;
  std::optional<DomainMapping> domain_mapping;
  std::optional<int> virtual_node_count;
  std::optional<int> max_restarts;
  std::optional<int> checkpoint_redundancy;
  std::optional<std::string> hosts;
  std::optional<std::string> host_file;
  std::string ssh_command = "ssh";
  std::optional<int> node_count;
  std::optional<int> node_index;
  std::optional<std::string> rendezvous;
  std::optional<std::string> key_file;
  NetworkOptions network;
  bool should_release_allocation = false;
  std::vector<std::string> mca_names;  // of the settings without effect
  // The text that --help or --version asks for. No other field is valid if it is set.
  std::optional<std::string> information;
};

// `arguments` starts with the name of the command. Throws an Error that names the offending option.
CommandLine parse_command_line(const std::vector<std::string>& arguments);

// The same for options without a program, quoted as for a shell. The job gets one program without arguments.
CommandLine parse_option_text(const std::string& text);

}  // namespace libra
