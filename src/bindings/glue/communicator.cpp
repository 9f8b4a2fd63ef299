#include "bindings/glue/communicator.h"

#include "bindings/communicator_handles.h"

namespace libra::bindings {
namespace {

Communicator& require_kind(Communicator& communicator, bool expects_intercommunicator) {
  if (communicator.is_intercommunicator() == expects_intercommunicator) return communicator;
  throw_error(ErrorClass::kCommunicator, "{} is not an {}",
              describe_context(communicator.get_engine(), communicator.get_context()),
              expects_intercommunicator ? "intercommunicator" : "intracommunicator");
}

}  // namespace

Communicator& require_intracommunicator(Communicator& communicator) { return require_kind(communicator, false); }

Communicator& require_intercommunicator(Communicator& communicator) { return require_kind(communicator, true); }

int get_remote_size(Communicator& communicator) { return require_intercommunicator(communicator).get_peer_count(); }

Ref<const Group> get_remote_group(Communicator& communicator) {
  return &require_intercommunicator(communicator).get_peer_group();
}

std::string get_communicator_name(MPI_Comm handle) {
  return handle == MPI_COMM_NULL ? "MPI_COMM_NULL" : read_local_communicator(handle, "comm").get_name();
}

std::string trim_object_name(std::string_view name) {
  name = name.substr(0, MPI_MAX_OBJECT_NAME - 1);
  // The standard makes trailing spaces insignificant.
  return std::string(name.substr(0, name.find_last_not_of(' ') + 1));
}

void set_communicator_name(Communicator& communicator, std::string_view name) {
  communicator.set_name(trim_object_name(name));
}

Hints get_communicator_info(const Communicator& communicator) { return add_default_hints(communicator.get_hints()); }

void set_communicator_info(Communicator& communicator, const Hints& hints) {
  communicator.set_hints(merge_hints(communicator.get_hints(), hints));
}

}  // namespace libra::bindings
