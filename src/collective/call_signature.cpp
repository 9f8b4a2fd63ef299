#include "collective/call_signature.h"

#include <array>

#include "base/format.h"

namespace libra {

std::string_view get_kind_name(CollectiveKind kind) {
  static constexpr std::array<std::string_view, kCollectiveKindCount> kNames = {"MPI_Barrier",
                                                                                "MPI_Bcast",
                                                                                "MPI_Reduce",
                                                                                "MPI_Allreduce",
                                                                                "MPI_Scan",
                                                                                "MPI_Exscan",
                                                                                "MPI_Reduce_scatter_block",
                                                                                "MPI_Reduce_scatter",
                                                                                "MPI_Gather",
                                                                                "MPI_Gatherv",
                                                                                "MPI_Scatter",
                                                                                "MPI_Scatterv",
                                                                                "MPI_Allgather",
                                                                                "MPI_Allgatherv",
                                                                                "MPI_Alltoall",
                                                                                "MPI_Alltoallv",
                                                                                "MPI_Alltoallw",
                                                                                "MPI_Neighbor_allgather",
                                                                                "MPI_Neighbor_allgatherv",
                                                                                "MPI_Neighbor_alltoall",
                                                                                "MPI_Neighbor_alltoallv",
                                                                                "MPI_Neighbor_alltoallw",
                                                                                "MPIX_Allreduce_exact_sum",
                                                                                "check_collectives_agree"};
  return kNames[static_cast<std::size_t>(kind)];
}

std::string CallSignature::describe() const {
  if (is_construction) return "communicator construction";
  std::string arguments;
  if (root != kNone) arguments += format_text(", root={}", root);
  if (byte_count != kNone) arguments += format_text(", byte_count={}", byte_count);
  if (operation != OperationId::kUser)
    arguments += format_text(", op={}", get_predefined_operation(operation).get_name());
  if (element_type != TypeId::kNone)
    arguments += format_text(", datatype={}", get_predefined_type(element_type).get_name());
  return format_text("{}{}({})", is_nonblocking ? "nonblocking " : "", get_kind_name(kind), arguments.erase(0, 2));
}

}  // namespace libra
