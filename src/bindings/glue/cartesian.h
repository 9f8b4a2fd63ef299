#pragma once

#include <span>
#include <utility>

#include "communicator/communicator.h"

namespace libra::bindings {

Ref<Communicator> create_cartesian_communicator(Communicator& parent, std::span<const int> sizes,
                                                std::span<const int> periods, bool reorder);
Ref<Communicator> split_cartesian_communicator(Communicator& parent, std::span<const int> kept_dimensions);
int map_cartesian_rank(Communicator& parent, std::span<const int> sizes, std::span<const int> periods);

int count_dimensions(const Communicator& communicator);
void describe_cartesian_grid(const Communicator& communicator, std::span<int> sizes, std::span<int> periods,
                             std::span<int> coordinates);
int get_cartesian_rank(const Communicator& communicator, std::span<const int> coordinates);
void get_cartesian_coordinates(const Communicator& communicator, int rank, std::span<int> coordinates);
// Returns the source and the destination.
std::pair<int, int> shift_cartesian_rank(const Communicator& communicator, int direction, int displacement);

}  // namespace libra::bindings
