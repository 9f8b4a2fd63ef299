#pragma once

#include <array>
#include <string>

#include "base/codec.h"

namespace libra {

enum class BindingUnit : std::uint8_t { kNone, kHardwareThread, kCore, kL1Cache, kL2Cache, kL3Cache, kNuma, kPackage };

// Indexed by BindingUnit.
inline constexpr std::array kBindingUnitNames{"none",    "hwthread", "core", "l1cache",
                                              "l2cache", "l3cache",  "numa", "package"};

// The value of --bind-to.
struct BindingPolicy {
  BindingUnit unit = BindingUnit::kNone;
  int unit_count = 1;  // for each rank

  std::string get_unit_name() const { return kBindingUnitNames.at(static_cast<std::size_t>(unit)); }

  LIBRA_FIELDS(unit, unit_count)
};

}  // namespace libra
