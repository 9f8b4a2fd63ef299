// Partitioned communication.
//
// The initialization calls match in order through a setup message, which names a tag for the pair's data. The data
// moves as one message once every partition is ready, so all partitions arrive together.
#pragma once

#include <span>

#include "bindings/request_handles.h"

namespace libra::bindings {

// `partition` describes the first of `partition_count` partitions.
Ref<PersistentOperation> prepare_partitioned_send(const TypedBuffer& partition, int partition_count, int destination,
                                                  int tag, Communicator& communicator);
Ref<PersistentOperation> prepare_partitioned_receive(const TypedBuffer& partition, int partition_count, int source,
                                                     int tag, Communicator& communicator);

void mark_partition_ready(int index, const RequestEntry& entry);
void mark_partition_range_ready(int first_index, int last_index, const RequestEntry& entry);
void mark_partition_list_ready(std::span<const int> indices, const RequestEntry& entry);
bool test_partition_arrival(MPI_Request handle, int index);

}  // namespace libra::bindings
