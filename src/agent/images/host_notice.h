#pragma once

#include "image/host_fingerprint.h"

namespace libra {

// From node 0 to all agents, spares included, at the job's start.
struct HostNotice {
  std::string host_name;
  HostFingerprint fingerprint;

  LIBRA_FIELDS(host_name, fingerprint)
};

// Returns a warning if one of the hosts could not take over a node of the other.
inline std::optional<std::string> compare_hosts(const HostNotice& first, const HostNotice& second) {
  for (const auto& [source, target] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    if (const std::optional<std::string> mismatch = find_host_mismatch(source->fingerprint, target->fingerprint)) {
      return format_text("warning: host {} cannot restore the images of host {}: {}", target->host_name,
                         source->host_name, *mismatch);
    }
  }
  return std::nullopt;
}

}  // namespace libra
