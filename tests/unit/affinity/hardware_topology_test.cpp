#include "affinity/hardware_topology.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace libra {
namespace {

using CpuLists = std::vector<CpuList>;

// Two packages with two kinds of memory and two cores each. As on Intel processors, CPUs i and i + 4 share a core.
CpuLists list_units(BindingUnit unit, const CpuList& allowed_cpus = {0, 1, 2, 3, 4, 5, 6, 7}) {
  ::setenv("HWLOC_SYNTHETIC", "package:2 [numa] [numa] l3:1 core:2 pu:2(indexes=0,4,1,5,2,6,3,7)", 1);
  return list_hardware_units({unit}, allowed_cpus);
}

TEST(HardwareTopology, ListsUnitsInLogicalOrder) {
  EXPECT_EQ(list_units(BindingUnit::kHardwareThread), (CpuLists{{0}, {4}, {1}, {5}, {2}, {6}, {3}, {7}}));
  EXPECT_EQ(list_units(BindingUnit::kCore), (CpuLists{{0, 4}, {1, 5}, {2, 6}, {3, 7}}));
  for (const BindingUnit unit : {BindingUnit::kL3Cache, BindingUnit::kNuma, BindingUnit::kPackage}) {
    EXPECT_EQ(list_units(unit), (CpuLists{{0, 1, 4, 5}, {2, 3, 6, 7}}));
  }
}

TEST(HardwareTopology, KeepsOnlyAllowedCpus) {
  EXPECT_EQ(list_units(BindingUnit::kCore, {1, 3, 5}), (CpuLists{{1, 5}, {3}}));
}

TEST(HardwareTopology, AMappingTakesTheSameNumberOfUnitsFromEachDomain) {
  const auto list_mapped_units = [](BindingUnit unit, int unit_count, int rank_count) {
    list_units(unit);
    return list_hardware_units({unit, unit_count, {BindingUnit::kPackage, rank_count}}, {0, 1, 2, 3, 4, 5, 6, 7});
  };
  EXPECT_EQ(list_mapped_units(BindingUnit::kCore, 1, 1), (CpuLists{{0, 4}, {2, 6}}));
  EXPECT_EQ(list_mapped_units(BindingUnit::kHardwareThread, 3, 1), (CpuLists{{0}, {4}, {1}, {2}, {6}, {3}}));
  EXPECT_EQ(list_mapped_units(BindingUnit::kPackage, 1, 2),
            (CpuLists{{0, 1, 4, 5}, {0, 1, 4, 5}, {2, 3, 6, 7}, {2, 3, 6, 7}}));
  EXPECT_THROW(list_mapped_units(BindingUnit::kCore, 2, 2), Error);
}

TEST(HardwareTopology, ListsNothingForAnAbsentLevel) { EXPECT_EQ(list_units(BindingUnit::kL2Cache), CpuLists()); }

}  // namespace
}  // namespace libra
