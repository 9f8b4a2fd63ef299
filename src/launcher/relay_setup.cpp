#include "launcher/relay_setup.h"

#include <sys/wait.h>

#include <algorithm>
#include <iostream>
#include <iterator>

#include "agent/ranks/child_ranks.h"
#include "launcher/agent_endpoint.h"
#include "launcher/ssh_tree.h"
#include "process/descriptors.h"

namespace libra {

RelayBootstrap read_bootstrap() {
  const std::string text(std::istreambuf_iterator<char>(std::cin), {});
  ByteView input = std::as_bytes(std::span(text));
  if (const auto version = codec::read_new_value<std::string>(input); version != LIBRA_VERSION) {
    throw_error(ErrorClass::kOther, "{} has Libra {}, but the launcher has {}", get_host_name(), LIBRA_VERSION,
                version);
  }
  auto bootstrap = decode<RelayBootstrap>(std::as_bytes(std::span(text)));
  Address& address = bootstrap.launcher_address;
  if (address.host == create_wildcard_address().host) address.host = find_launch_address().host;
  return bootstrap;
}

void prepare_relay_process(const RelayBootstrap& bootstrap) {
  for (const auto& [name, value] : bootstrap.environment) ::setenv(name.c_str(), value.c_str(), 1);
  const auto try_enter = [](const std::string& path) { return ::chdir(path.c_str()) == 0; };
  if (std::ranges::none_of(bootstrap.working_directories, try_enter))
    throw_system_error("cannot enter " + bootstrap.working_directories.back());
  check_programs_exist(bootstrap.job);
}

void leave_ssh_session() {
  if (check_system_call(::fork(), "create the relay process") > 0) std::_Exit(0);
  ::setsid();
  const FileDescriptor null_device = open_null_device();
  for (int descriptor = 0; descriptor <= STDERR_FILENO; ++descriptor) ::dup2(null_device.get(), descriptor);
}

SubtreeStart::SubtreeStart(RelayBootstrap bootstrap) {
  if (bootstrap.hosts.empty()) return;
  command_ = bootstrap.ssh_command.front();
  is_spare_ = bootstrap.hosts.front().slot >= bootstrap.job.placement.get_node_count();
  for (const std::vector<RemoteHost>& subtree : split_into_subtrees(std::span(bootstrap.hosts).subspan(1))) {
    bootstrap.hosts = subtree;
    host_names_[start_subtree(bootstrap, STDOUT_FILENO, STDERR_FILENO)] = subtree.front().name;
  }
}

void SubtreeStart::wait_for_start() const {
  // A login script may have left other children, which need not exit.
  for (std::size_t count = 0; count < host_names_.size();) {
    int wait_status = 0;
    const pid_t pid = check_system_call(::wait(&wait_status), "wait for an ssh session");
    if (!host_names_.contains(pid)) continue;
    ++count;
    if (wait_status != 0 && !is_spare_)
      throw_error(ErrorClass::kOther, "{}", describe_start_failure(command_, host_names_.at(pid), wait_status));
  }
}

}  // namespace libra
