#include "communicator/mapping_placement.h"

#include <optional>

#include "p2p/engine.h"

namespace libra {
namespace {

std::optional<Placement> mapping_placement;

}  // namespace

void set_mapping_placement(Placement placement) { mapping_placement = std::move(placement); }

const Placement& get_mapping_placement(const Engine& engine) {
  return mapping_placement ? *mapping_placement : engine.get_placement();
}

}  // namespace libra
