// hwloc is loaded on use, so that a host needs it only for --bind-to. Debian's static archive is no alternative: it
// needs libudev, which exists only as a shared library.
#include "affinity/hardware_topology.h"

#include <dlfcn.h>
#include <hwloc.h>

#include <algorithm>
#include <memory>

#include "base/error.h"

// NOLINTNEXTLINE(bugprone-macro-parentheses): the argument is a function name.
#define LIBRA_HWLOC_FUNCTION(name) reinterpret_cast<decltype(&name)>(find_symbol(#name))

namespace libra {
namespace {

static_assert(HWLOC_API_VERSION >> 16 == 2, "kLibraryName is the soname of hwloc 2");
constexpr const char* kLibraryName = "libhwloc.so.15";

// Indexed by BindingUnit.
constexpr std::array kObjectTypes{HWLOC_OBJ_MACHINE, HWLOC_OBJ_PU,      HWLOC_OBJ_CORE,     HWLOC_OBJ_L1CACHE,
                                  HWLOC_OBJ_L2CACHE, HWLOC_OBJ_L3CACHE, HWLOC_OBJ_NUMANODE, HWLOC_OBJ_PACKAGE};
static_assert(kObjectTypes.size() == kBindingUnitNames.size());

void* find_symbol(const char* name) {
  void* library = ::dlopen(kLibraryName, RTLD_NOW);
  void* symbol = library != nullptr ? ::dlsym(library, name) : nullptr;
  if (symbol != nullptr) return symbol;
  throw_error(ErrorClass::kOther, "--bind-to needs hwloc 2 (Debian package libhwloc15): {}", ::dlerror());
}

std::shared_ptr<hwloc_topology> load_topology() {
  hwloc_topology_t handle = nullptr;
  check_system_call(LIBRA_HWLOC_FUNCTION(hwloc_topology_init)(&handle), "hwloc_topology_init");
  std::shared_ptr<hwloc_topology> topology(handle, LIBRA_HWLOC_FUNCTION(hwloc_topology_destroy));
  // Otherwise hwloc visits every CPU, also those outside the inherited mask. Versions before 2.5 refuse the flag.
  LIBRA_HWLOC_FUNCTION(hwloc_topology_set_flags)(handle, HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
  check_system_call(LIBRA_HWLOC_FUNCTION(hwloc_topology_load)(handle), "hwloc_topology_load");
  return topology;
}

std::vector<CpuList> list_units(const std::shared_ptr<hwloc_topology>& topology, BindingUnit unit,
                                const CpuList& allowed_cpus) {
  const auto is_set = LIBRA_HWLOC_FUNCTION(hwloc_bitmap_isset);
  const hwloc_obj_type_t type = kObjectTypes.at(static_cast<std::size_t>(unit));
  const int depth = LIBRA_HWLOC_FUNCTION(hwloc_get_type_depth)(topology.get(), type);
  std::vector<CpuList> units;
  for (const hwloc_obj* object = LIBRA_HWLOC_FUNCTION(hwloc_get_obj_by_depth)(topology.get(), depth, 0);
       object != nullptr; object = object->next_cousin) {
    CpuList cpus;
    std::ranges::copy_if(allowed_cpus, std::back_inserter(cpus), [&](int cpu) { return is_set(object->cpuset, cpu); });
    // Several kinds of memory make several NUMA nodes with the same CPUs.
    if (!cpus.empty() && std::ranges::find(units, cpus) == units.end()) units.push_back(std::move(cpus));
  }
  return units;
}

}  // namespace

std::vector<CpuList> list_hardware_units(const BindingPolicy& policy, const CpuList& allowed_cpus) {
  const auto topology = load_topology();
  const auto [domain, rank_count] = policy.mapping;
  if (rank_count == 0) return list_units(topology, policy.unit, allowed_cpus);
  const std::size_t required_count = static_cast<std::size_t>(rank_count) * policy.unit_count;
  std::vector<CpuList> selected_units;
  for (const CpuList& domain_cpus : list_units(topology, domain, allowed_cpus)) {
    const std::vector<CpuList> units = list_units(topology, policy.unit, domain_cpus);
    if (units.empty() || (policy.unit_count > 1 && units.size() < required_count)) {
      throw_error(ErrorClass::kArgument, "--map-by ppr:{}:{} needs {} of unit {} in each, but one has {}", rank_count,
                  BindingPolicy{domain}.get_unit_name(), required_count, policy.get_unit_name(), units.size());
    }
    const std::size_t used_count = std::min(units.size(), required_count);
    for (std::size_t index = 0; index < required_count; ++index)
      selected_units.push_back(units[index * used_count / required_count]);
  }
  return selected_units;
}

}  // namespace libra
