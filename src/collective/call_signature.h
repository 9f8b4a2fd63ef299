#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "collective/word_hash.h"
#include "datatype/operation.h"

namespace libra {

// The plain, v and w forms of an operation are consecutive, in the order of BlockForm.
enum class CollectiveKind : std::uint8_t {
  kBarrier,
  kBroadcast,
  kReduce,
  kAllreduce,
  kScan,
  kExscan,
  kReduceScatterBlock,
  kReduceScatter,
  kGather,
  kGatherv,
  kScatter,
  kScatterv,
  kAllgather,
  kAllgatherv,
  kAlltoall,
  kAlltoallv,
  kAlltoallw,
  kNeighborAllgather,
  kNeighborAllgatherv,
  kNeighborAlltoall,
  kNeighborAlltoallv,
  kNeighborAlltoallw,
  kExactSum,
  kAgreementCheck,
};

inline constexpr std::size_t kCollectiveKindCount = static_cast<std::size_t>(CollectiveKind::kAgreementCheck) + 1;

// The name of the blocking MPI function.
std::string_view get_kind_name(CollectiveKind kind);

// The arguments that all members of a call must agree on. A field that does not apply keeps its default.
struct CallSignature {
  static constexpr int kNone = -1;

  CollectiveKind kind = CollectiveKind::kBarrier;
  int root = kNone;
  std::int64_t byte_count = kNone;
  std::uint64_t counts_hash = 0;  // of the counts that every member passes
  OperationId operation = OperationId::kUser;
  TypeId element_type = TypeId::kNone;  // set only with a predefined operation
  bool is_construction = false;         // The library makes the call to construct a communicator.
  bool is_nonblocking = false;          // or persistent; such a call never matches a blocking one

  bool has_user_operation() const {
    return operation == OperationId::kUser && kind >= CollectiveKind::kReduce && kind <= CollectiveKind::kReduceScatter;
  }

  std::uint64_t compute_hash() const {
    const auto shift = [](auto field, int bit_count) { return static_cast<std::uint64_t>(field) << bit_count; };
    return hash_words(shift(is_construction, 0) | shift(is_nonblocking, 1) | shift(kind, 2) | shift(operation, 8) |
                          shift(element_type, 16) | shift(root, 32),
                      byte_count, counts_hash);
  }
  // For example "MPI_Reduce(root=0, byte_count=8, op=MPI_SUM, datatype=MPI_DOUBLE)".
  std::string describe() const;
};

}  // namespace libra
