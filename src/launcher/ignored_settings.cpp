#include "launcher/ignored_settings.h"

#include <cstdio>

namespace libra {

void report_ignored_settings(const CommandLine& command) {
  for (const std::string& name : command.mca_names) {
    if (name.ends_with("_if_include") || name.ends_with("_if_exclude"))
      std::fprintf(stderr, "mpiexec: warning: --mca %s is ignored; --interface selects the network\n", name.c_str());
  }
}

}  // namespace libra
