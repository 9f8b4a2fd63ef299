#pragma once

namespace libra {

// The number of cores that this process can keep busy: its affinity mask, limited by the CPU quotas of its cgroups.
int count_usable_cores();

}  // namespace libra
