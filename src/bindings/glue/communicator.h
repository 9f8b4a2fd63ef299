// The local properties of a communicator.
#pragma once

#include <mpi.h>

#include <string>
#include <string_view>

#include "communicator/communicator.h"

namespace libra::bindings {

// Each returns `communicator`, or throws if it is of the other kind.
Communicator& require_intracommunicator(Communicator& communicator);
Communicator& require_intercommunicator(Communicator& communicator);

inline int get_communicator_size(const Communicator& communicator) { return communicator.get_size(); }
inline int get_communicator_rank(const Communicator& communicator) { return communicator.get_rank(); }
inline Ref<const Group> get_local_group(const Communicator& communicator) { return &communicator.get_group(); }

inline bool is_intercommunicator(const Communicator& communicator) { return communicator.is_intercommunicator(); }
int get_remote_size(Communicator& communicator);
Ref<const Group> get_remote_group(Communicator& communicator);

// Also accepts MPI_COMM_NULL.
std::string get_communicator_name(MPI_Comm handle);
std::string trim_object_name(std::string_view name);
void set_communicator_name(Communicator& communicator, std::string_view name);

Hints get_communicator_info(const Communicator& communicator);
void set_communicator_info(Communicator& communicator, const Hints& hints);

}  // namespace libra::bindings
