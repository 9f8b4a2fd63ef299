// The contents of MPI_Status. Its internal words hold the byte count (two words) and the cancellation flag.
#pragma once

#include <mpi.h>

#include <cstring>

#include "communicator/communicator.h"
#include "datatype/element_count.h"
#include "p2p/request.h"

namespace libra::bindings {

inline std::int64_t get_status_byte_count(const MPI_Status& status) {
  std::int64_t byte_count = 0;
  std::memcpy(&byte_count, status.MPI_internal, sizeof byte_count);
  return byte_count;
}
inline void set_status_byte_count(MPI_Status& status, std::int64_t byte_count) {
  std::memcpy(status.MPI_internal, &byte_count, sizeof byte_count);
}

inline bool is_status_cancelled(const MPI_Status& status) { return status.MPI_internal[2] != 0; }
inline void set_status_cancelled(MPI_Status& status, bool is_cancelled) {
  status.MPI_internal[2] = is_cancelled ? 1 : 0;
}
inline int get_status_source(const MPI_Status& status) { return status.MPI_SOURCE; }
inline void set_status_source(MPI_Status& status, int source) { status.MPI_SOURCE = source; }
inline int get_status_tag(const MPI_Status& status) { return status.MPI_TAG; }
inline void set_status_tag(MPI_Status& status, int tag) { status.MPI_TAG = tag; }
inline int get_status_error(const MPI_Status& status) { return status.MPI_ERROR; }
inline void set_status_error(MPI_Status& status, int code) { status.MPI_ERROR = code; }

// Both return MPI_UNDEFINED if the message ends inside an instance or an element.
inline std::int64_t get_status_count(const MPI_Status& status, const Datatype& type) {
  return count_instances(type, get_status_byte_count(status)).value_or(MPI_UNDEFINED);
}
inline std::int64_t get_status_elements(const MPI_Status& status, const Datatype& type) {
  return count_basic_elements(type, get_status_byte_count(status)).value_or(MPI_UNDEFINED);
}
inline void set_status_elements(MPI_Status& status, const Datatype& type, std::int64_t element_count) {
  set_status_byte_count(status, count_element_bytes(type, element_count));
}

// Leaves MPI_ERROR unchanged, as the standard requires.
inline void write_status(MPI_Status* status, const Completion& completion, const Communicator& communicator) {
  if (status == MPI_STATUS_IGNORE) return;
  status->MPI_SOURCE = completion.source >= 0 ? communicator.find_peer_rank(completion.source) : completion.source;
  status->MPI_TAG = completion.tag;
  set_status_byte_count(*status, completion.byte_count);
  set_status_cancelled(*status, completion.is_cancelled);
}

inline void write_empty_status(MPI_Status* status) {
  if (status != MPI_STATUS_IGNORE) *status = {MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_SUCCESS};
}

}  // namespace libra::bindings
