#include "launcher/ignored_settings.h"

#include <cstdio>

namespace libra {

void report_ignored_settings(const CommandLine& command, LaunchMode mode) {
  try {
    // A rehearsal on one host should show a misspelled name.
    if (mode == LaunchMode::kLocal && !command.network.selectors.empty())
      select_address(command.network, list_network_interfaces(), create_loopback_address());
  } catch (const Error& error) {
    std::fprintf(stderr, "mpiexec: warning: %s; a job on one host needs none\n", error.what());
  }
  for (const std::string& name : command.mca_names) {
    if (name.ends_with("_if_include") || name.ends_with("_if_exclude"))
      std::fprintf(stderr, "mpiexec: warning: --mca %s is ignored; --interface selects the network\n", name.c_str());
  }
}

}  // namespace libra
