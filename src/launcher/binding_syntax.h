// The values of --bind-to and --map-by, as Open MPI and MPICH spell them.
#pragma once

#include <optional>
#include <string>

#include "affinity/binding_policy.h"

namespace libra {

// Parses "UNIT[:COUNT][:overload-allowed]". Throws an Error that names the value.
BindingPolicy parse_binding_policy(const std::string& text);

// What --map-by can change. Ranks are always placed in blocks.
struct MappingPolicy {
  std::optional<int> ranks_per_node;            // from "ppr:R:node"
  std::optional<DomainMapping> domain_mapping;  // from "ppr:R:UNIT"
  std::optional<int> cores_per_rank;            // from "PE=N"
};

// Throws an Error that names the value.
MappingPolicy parse_mapping_policy(const std::string& text);

}  // namespace libra
