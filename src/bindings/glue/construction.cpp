#include "bindings/glue/construction.h"

#include "bindings/arguments.h"
#include "bindings/communicator_handles.h"
#include "bindings/glue/communicator.h"
#include "bindings/glue/info.h"
#include "bindings/info_handles.h"
#include "construction/agreement.h"
#include "construction/intercommunicator.h"
#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

static_assert(static_cast<int>(SplitType::kShared) == MPI_COMM_TYPE_SHARED &&
              static_cast<int>(SplitType::kResourceGuided) == MPI_COMM_TYPE_RESOURCE_GUIDED);

void check_string_tag(std::string_view string_tag) {
  if (string_tag.size() <= MPI_MAX_STRINGTAG_LEN) return;
  throw_error(ErrorClass::kArgument, "stringtag has {} characters, but MPI_MAX_STRINGTAG_LEN is {}", string_tag.size(),
              MPI_MAX_STRINGTAG_LEN);
}

void check_leader(const Group& group, int leader, const char* parameter) {
  if (group.get_size() > 0 && (leader < 0 || leader >= group.get_size())) {
    throw_invalid_value(ErrorClass::kRank, parameter, leader, "is not a rank of its group");
  }
}

}  // namespace

Ref<Communicator> duplicate_with_info(Communicator& parent, const Hints& hints) {
  return construct_with_hints(hints, [&] { return duplicate_communicator(parent); });
}

Duplication start_duplication_with_info(Communicator& parent, const Hints& hints) {
  Duplication duplication;
  construct_with_hints(hints, [&] { return (duplication = start_duplication(parent)).communicator; });
  return duplication;
}

Ref<Communicator> create_tagged_subcommunicator(Communicator& parent, const Group& group, int tag) {
  return create_subcommunicator(require_intracommunicator(parent), group, tag);
}

Ref<Communicator> create_communicator_from_group(const Group& group, std::string_view string_tag, const Hints& hints) {
  check_string_tag(string_tag);
  return construct_with_hints(hints, [&] { return create_from_group(get_runtime().get_engine(), group, string_tag); });
}

Ref<Communicator> split_communicator_by_type(Communicator& parent, int split_type, int key, MPI_Info info) {
  Ref<Communicator> result = split_by_type(parent, static_cast<SplitType>(split_type), key, read_info(info, "info"));
  if (result && split_type == MPI_COMM_TYPE_HW_UNGUIDED && info_table.find(info) != nullptr) {
    set_info_value(info, kResourceTypeKey, result->get_hints().at(kResourceTypeKey));
  }
  return result;
}

Ref<Communicator> connect_groups(Communicator& local_communicator, int local_leader, MPI_Comm peer_handle,
                                 int remote_leader, int tag) {
  return create_intercommunicator(require_intracommunicator(local_communicator), local_leader, [&] {
    return RemoteLeader{&read_communicator(peer_handle, "peer_comm"), remote_leader, read_tag(tag, "tag")};
  });
}

Ref<Communicator> create_intercommunicator_from_groups(const Group& local_group, int local_leader,
                                                       const Group& remote_group, int remote_leader,
                                                       std::string_view string_tag, const Hints& hints) {
  check_leader(local_group, local_leader, "local_leader");
  check_leader(remote_group, remote_leader, "remote_leader");
  check_string_tag(string_tag);
  return construct_with_hints(
      hints, [&] { return create_from_groups(get_runtime().get_engine(), local_group, remote_group, string_tag); });
}

Ref<Communicator> merge_groups(Communicator& intercommunicator, bool is_high) {
  return merge_intercommunicator(require_intercommunicator(intercommunicator), is_high);
}

void disconnect_communicator(MPI_Comm& handle) {
  // free_communicator rejects the predefined communicators, whose other members must not be waited for.
  if (handle != MPI_COMM_WORLD && handle != MPI_COMM_SELF) {
    run_construction_step(create_barrier(read_communicator(handle, "comm")));
  }
  free_communicator(handle);
}

}  // namespace libra::bindings
