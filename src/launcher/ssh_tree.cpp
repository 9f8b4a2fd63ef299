#include "launcher/ssh_tree.h"

#include "base/memory_mapping.h"
#include "launcher/remote_shell.h"
#include "launcher/shell_quoting.h"
#include "process/process_tree.h"

namespace libra {
namespace {

FileDescriptor create_bootstrap_file(const RelayBootstrap& bootstrap) {
  const Bytes bytes = encode(bootstrap);
  FileDescriptor file = create_memory_file("libra-bootstrap", bytes.size());
  check_system_call(::pwrite(file.get(), bytes.data(), bytes.size(), 0), "write the job description");
  return file;
}

}  // namespace

std::vector<std::vector<RemoteHost>> split_into_subtrees(std::span<const RemoteHost> hosts) {
  const std::size_t part_count = std::min(hosts.size(), kSshFanOut);
  std::vector<std::vector<RemoteHost>> parts(part_count);
  for (std::size_t index = 0; index < hosts.size(); ++index) parts[index % part_count].push_back(hosts[index]);
  return parts;
}

pid_t start_relays(std::vector<std::string> launch_command, bool is_remote_shell, const RelayBootstrap& bootstrap,
                   int output_descriptor, int error_descriptor) {
  std::vector<std::string> relay_command{get_own_executable_path(), kRelayOption};
  if (is_remote_shell) {
    relay_command.emplace_back(kGreetOption);
    relay_command = {format_shell_command(relay_command)};
    find_executable(launch_command.front());
    launch_command.insert(launch_command.begin(), {get_own_executable_path(), kRemoteShellOption});
  }
  launch_command.insert(launch_command.end(), relay_command.begin(), relay_command.end());
  const FileDescriptor input = create_bootstrap_file(bootstrap);
  return spawn_process({.executable_path = find_executable(launch_command.front()),
                        .arguments = launch_command,
                        .environment = list_environment_entries(copy_environment()),
                        .standard_descriptors = {input.get(), output_descriptor, error_descriptor},
                        .is_foreground = is_remote_shell});
}

pid_t start_subtree(const RelayBootstrap& bootstrap, int output_descriptor, int error_descriptor) {
  std::vector<std::string> command = bootstrap.ssh_command;
  command.push_back(bootstrap.hosts.front().name);
  return start_relays(std::move(command), true, bootstrap, output_descriptor, error_descriptor);
}

std::string describe_start_failure(const std::string& command, const std::string& host_name, int wait_status) {
  return format_text("cannot start an agent on {}: {} {}", host_name, command, describe_exit(wait_status));
}

}  // namespace libra
