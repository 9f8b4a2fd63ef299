#pragma once

#include "affinity/binding_policy.h"
#include "affinity/cpu_mask.h"

namespace libra {

// Returns the CPUs of each unit of this host, such as each core, in hwloc's logical order, where neighbours share
// caches. Only `allowed_cpus` appear, and no list is empty or repeated. Throws Error if hwloc is not installed.
// With a mapping, the result has the units of one rank after another instead, and ranks may share one.
std::vector<CpuList> list_hardware_units(const BindingPolicy& policy, const CpuList& allowed_cpus);

}  // namespace libra
