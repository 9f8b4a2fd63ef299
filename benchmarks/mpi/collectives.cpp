// Every collective of the standard, with its data flow and its three forms.
#include "cases.h"
#include "collective_trial.h"

namespace benchmarks {
namespace {

using enum Flow;
using enum Combination;

constexpr Pattern kBroadcast{kFromRoot, kConcatenation, false};
constexpr Pattern kScatter{kFromRoot, kConcatenation, true};
constexpr Pattern kGather{kToRoot, kConcatenation, false};
constexpr Pattern kReduce{kToRoot, kSum, false};
constexpr Pattern kAllreduce{kAmongAll, kSum, false};
constexpr Pattern kReduceScatter{kAmongAll, kSum, true};
constexpr Pattern kScan{kAmongAll, kInclusivePrefix, false};
constexpr Pattern kExscan{kAmongAll, kExclusivePrefix, false};
constexpr Pattern kAllgather{kAmongAll, kConcatenation, false};
constexpr Pattern kAlltoall{kAmongAll, kConcatenation, true};
constexpr Pattern kNeighborAllgather{kAmongNeighbors, kConcatenation, false};
constexpr Pattern kNeighborAlltoall{kAmongNeighbors, kConcatenation, true};

Call bind_barrier(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Barrier, MPI_Ibarrier, MPI_Barrier_init, data.comm);
}

Call bind_bcast(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Bcast, MPI_Ibcast, MPI_Bcast_init, data.is_root ? data.send : data.receive, data.count, MPI_DOUBLE,
              data.root, data.comm);
}

Call bind_reduce(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Reduce, MPI_Ireduce, MPI_Reduce_init, data.send, data.receive, data.count, MPI_DOUBLE, MPI_SUM,
              data.root, data.comm);
}

Call bind_allreduce(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Allreduce, MPI_Iallreduce, MPI_Allreduce_init, data.send, data.receive, data.count, MPI_DOUBLE,
              MPI_SUM, data.comm);
}

Call bind_scan(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Scan, MPI_Iscan, MPI_Scan_init, data.send, data.receive, data.count, MPI_DOUBLE, MPI_SUM, data.comm);
}

Call bind_exscan(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Exscan, MPI_Iexscan, MPI_Exscan_init, data.send, data.receive, data.count, MPI_DOUBLE, MPI_SUM,
              data.comm);
}

Call bind_reduce_scatter_block(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, MPI_Reduce_scatter_block_init, data.send,
              data.receive, data.count, MPI_DOUBLE, MPI_SUM, data.comm);
}

Call bind_reduce_scatter(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Reduce_scatter, MPI_Ireduce_scatter, MPI_Reduce_scatter_init, data.send, data.receive, data.counts,
              MPI_DOUBLE, MPI_SUM, data.comm);
}

Call bind_gather(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Gather, MPI_Igather, MPI_Gather_init, data.send, data.count, MPI_DOUBLE, data.receive, data.count,
              MPI_DOUBLE, data.root, data.comm);
}

Call bind_gatherv(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Gatherv, MPI_Igatherv, MPI_Gatherv_init, data.send, data.count, MPI_DOUBLE, data.receive, data.counts,
              data.offsets, MPI_DOUBLE, data.root, data.comm);
}

Call bind_scatter(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Scatter, MPI_Iscatter, MPI_Scatter_init, data.send, data.count, MPI_DOUBLE, data.receive, data.count,
              MPI_DOUBLE, data.root, data.comm);
}

Call bind_scatterv(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Scatterv, MPI_Iscatterv, MPI_Scatterv_init, data.send, data.counts, data.offsets, MPI_DOUBLE,
              data.receive, data.count, MPI_DOUBLE, data.root, data.comm);
}

Call bind_allgather(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Allgather, MPI_Iallgather, MPI_Allgather_init, data.send, data.count, MPI_DOUBLE, data.receive,
              data.count, MPI_DOUBLE, data.comm);
}

Call bind_allgatherv(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Allgatherv, MPI_Iallgatherv, MPI_Allgatherv_init, data.send, data.count, MPI_DOUBLE, data.receive,
              data.counts, data.offsets, MPI_DOUBLE, data.comm);
}

Call bind_alltoall(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Alltoall, MPI_Ialltoall, MPI_Alltoall_init, data.send, data.count, MPI_DOUBLE, data.receive,
              data.count, MPI_DOUBLE, data.comm);
}

Call bind_alltoallv(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Alltoallv, MPI_Ialltoallv, MPI_Alltoallv_init, data.send, data.counts, data.offsets, MPI_DOUBLE,
              data.receive, data.counts, data.offsets, MPI_DOUBLE, data.comm);
}

Call bind_alltoallw(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Alltoallw, MPI_Ialltoallw, MPI_Alltoallw_init, data.send, data.counts, data.byte_offsets,
              data.datatypes, data.receive, data.counts, data.byte_offsets, data.datatypes, data.comm);
}

Call bind_neighbor_allgather(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Neighbor_allgather, MPI_Ineighbor_allgather, MPI_Neighbor_allgather_init, data.send, data.count,
              MPI_DOUBLE, data.receive, data.count, MPI_DOUBLE, data.comm);
}

Call bind_neighbor_allgatherv(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Neighbor_allgatherv, MPI_Ineighbor_allgatherv, MPI_Neighbor_allgatherv_init, data.send, data.count,
              MPI_DOUBLE, data.receive, data.counts, data.offsets, MPI_DOUBLE, data.comm);
}

Call bind_neighbor_alltoall(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Neighbor_alltoall, MPI_Ineighbor_alltoall, MPI_Neighbor_alltoall_init, data.send, data.count,
              MPI_DOUBLE, data.receive, data.count, MPI_DOUBLE, data.comm);
}

Call bind_neighbor_alltoallv(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Neighbor_alltoallv, MPI_Ineighbor_alltoallv, MPI_Neighbor_alltoallv_init, data.send, data.counts,
              data.offsets, MPI_DOUBLE, data.receive, data.counts, data.offsets, MPI_DOUBLE, data.comm);
}

Call bind_neighbor_alltoallw(const CallBinder& bind, const Operands& data) {
  return bind(MPI_Neighbor_alltoallw, MPI_Ineighbor_alltoallw, MPI_Neighbor_alltoallw_init, data.send, data.counts,
              data.address_offsets, data.datatypes, data.receive, data.counts, data.address_offsets, data.datatypes,
              data.comm);
}

CaseTable::mapped_type create_case(const Pattern& pattern, CallFactory create_call) {
  return [=](Trial& trial) { measure_collective(trial, pattern, create_call); };
}

}  // namespace

CaseTable get_collective_cases() {
  // A barrier is an allreduce of 0 bytes as far as its data goes.
  return {{"barrier", create_case(kAllreduce, bind_barrier)},
          {"bcast", create_case(kBroadcast, bind_bcast)},
          {"reduce", create_case(kReduce, bind_reduce)},
          {"allreduce", create_case(kAllreduce, bind_allreduce)},
          {"scan", create_case(kScan, bind_scan)},
          {"exscan", create_case(kExscan, bind_exscan)},
          {"reduce_scatter_block", create_case(kReduceScatter, bind_reduce_scatter_block)},
          {"reduce_scatter", create_case(kReduceScatter, bind_reduce_scatter)},
          {"gather", create_case(kGather, bind_gather)},
          {"gatherv", create_case(kGather, bind_gatherv)},
          {"scatter", create_case(kScatter, bind_scatter)},
          {"scatterv", create_case(kScatter, bind_scatterv)},
          {"allgather", create_case(kAllgather, bind_allgather)},
          {"allgatherv", create_case(kAllgather, bind_allgatherv)},
          {"alltoall", create_case(kAlltoall, bind_alltoall)},
          {"alltoallv", create_case(kAlltoall, bind_alltoallv)},
          {"alltoallw", create_case(kAlltoall, bind_alltoallw)},
          {"neighbor_allgather", create_case(kNeighborAllgather, bind_neighbor_allgather)},
          {"neighbor_allgatherv", create_case(kNeighborAllgather, bind_neighbor_allgatherv)},
          {"neighbor_alltoall", create_case(kNeighborAlltoall, bind_neighbor_alltoall)},
          {"neighbor_alltoallv", create_case(kNeighborAlltoall, bind_neighbor_alltoallv)},
          {"neighbor_alltoallw", create_case(kNeighborAlltoall, bind_neighbor_alltoallw)}};
}

}  // namespace benchmarks
