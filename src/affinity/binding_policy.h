#pragma once

#include <array>
#include <string>

#include "base/codec.h"

namespace libra {

enum class BindingUnit : std::uint8_t { kNone, kHardwareThread, kCore, kL1Cache, kL2Cache, kL3Cache, kNuma, kPackage };

// Indexed by BindingUnit.
inline constexpr std::array kBindingUnitNames{"none",    "hwthread", "core", "l1cache",
                                              "l2cache", "l3cache",  "numa", "package"};

// From --map-by ppr:N:UNIT: each such domain of a host gets `rank_count` consecutive ranks.
struct DomainMapping {
  BindingUnit domain = BindingUnit::kNone;
  int rank_count = 0;

  LIBRA_FIELDS(domain, rank_count)
};

// The value of --bind-to.
struct BindingPolicy {
  BindingUnit unit = BindingUnit::kNone;
  int unit_count = 1;  // for each rank
  DomainMapping mapping;

  std::string get_unit_name() const { return kBindingUnitNames.at(static_cast<std::size_t>(unit)); }

  LIBRA_FIELDS(unit, unit_count, mapping)
};

}  // namespace libra
