// Constructions from groups that the members already know, so only the context travels. Cost: a tree of logarithmic
// depth. A null result stands for MPI_COMM_NULL.
#pragma once

#include <string_view>

#include "communicator/communicator.h"

namespace libra {

// MPI_Comm_create: collective over `parent`, which may be an intercommunicator. Members of an intracommunicator may
// pass disjoint groups. Throws kNotSame on every rank if two members of a group disagree on it.
Ref<Communicator> create_subcommunicator(Communicator& parent, const Group& group);

// MPI_Comm_create_group: collective over `group` alone. Concurrent calls have different tags.
Ref<Communicator> create_subcommunicator(Communicator& parent, const Group& group, int tag);

// MPI_Comm_create_from_group.
Ref<Communicator> create_from_group(Engine& engine, const Group& group, std::string_view string_tag);

// MPI_Intercomm_create_from_groups: collective over both groups. It needs no leaders.
Ref<Communicator> create_from_groups(Engine& engine, const Group& local_group, const Group& remote_group,
                                     std::string_view string_tag);

}  // namespace libra
