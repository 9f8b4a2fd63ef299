// The communicator constructors that need more than a call of src/construction.
#pragma once

#include <mpi.h>

#include <string_view>

#include "construction/duplication.h"
#include "construction/from_group.h"
#include "construction/split.h"

namespace libra::bindings {

// Runs `construct`, which may return null, and gives its result the known keys of `hints`. An invalid hint is an error
// before any communication.
template <typename Construct>
Ref<Communicator> construct_with_hints(const Hints& hints, const Construct& construct) {
  Hints accepted_hints = merge_hints({}, hints);
  Ref<Communicator> communicator = construct();
  if (communicator) communicator->set_hints(std::move(accepted_hints));
  return communicator;
}

Ref<Communicator> duplicate_with_info(Communicator& parent, const Hints& hints);
Duplication start_duplication_with_info(Communicator& parent, const Hints& hints);

Ref<Communicator> create_tagged_subcommunicator(Communicator& parent, const Group& group, int tag);
Ref<Communicator> create_communicator_from_group(const Group& group, std::string_view string_tag, const Hints& hints);
// An unguided split writes the resource type that it chose to `info`.
Ref<Communicator> split_communicator_by_type(Communicator& parent, int split_type, int key, MPI_Info info);

Ref<Communicator> connect_groups(Communicator& local_communicator, int local_leader, MPI_Comm peer_handle,
                                 int remote_leader, int tag);
Ref<Communicator> create_intercommunicator_from_groups(const Group& local_group, int local_leader,
                                                       const Group& remote_group, int remote_leader,
                                                       std::string_view string_tag, const Hints& hints);
Ref<Communicator> merge_groups(Communicator& intercommunicator, bool is_high);

// Without dynamic processes, MPI_Comm_disconnect is an MPI_Comm_free that synchronizes the members.
void disconnect_communicator(MPI_Comm& handle);

}  // namespace libra::bindings
