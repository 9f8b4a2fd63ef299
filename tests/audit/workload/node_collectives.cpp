// Long collectives among the ranks of one node, which pass through shared memory. Their members depend on the
// placement, so the results do not enter the model's state. Instead each rank computes every member's input and its own
// result.
#include <bit>
#include <deque>

#include "errors.h"
#include "record_log.h"
#include "traffic.h"

namespace audit {
namespace {

enum Purpose { call_key = 300, call_kind, call_size, call_root, call_form };
enum Kind { allreduce, reduce, alltoall, broadcast };

constexpr std::array kind_names{"allreduce", "reduce", "alltoall", "broadcast"};

using Values = std::vector<double>;

// Returns the elements per member: 2 to 128 KiB, or in one call of 32 a share of up to 6 MiB. Every second count is a
// power of two or next to one, where the algorithms change.
int draw_slice_count(std::uint64_t number, int member_count) {
  if (number % 32 == 0) return static_cast<int>(256 + (number >> 16) % (786'432 / member_count));
  const std::uint64_t power = 256U << (number >> 8) % 7;
  return static_cast<int>(number % 2 == 0 ? power / 2 + 128 + (number >> 16) % (power / 2)
                                          : power - 1 + (number >> 16) % 3);
}

class NodeCall {
 public:
  NodeCall(const Model& model, int call_index) : node_(model.node), key_(model.draw_number(call_key, call_index)) {
    CALL_MPI(MPI_Comm_rank, node_, &rank_);
    CALL_MPI(MPI_Comm_size, node_, &member_count_);
    kind_ = static_cast<Kind>(hash_values(key_, call_kind) % kind_names.size());
    root_ = static_cast<int>(hash_values(key_, call_root) % member_count_);
    slice_count_ = draw_slice_count(hash_values(key_, call_size), member_count_);
    count_ = slice_count_ * member_count_ + (kind_ == alltoall ? 0 : static_cast<int>(key_ % 3));
    const std::uint64_t form = hash_values(key_, call_form);
    is_blocking_ = form % 4 != 0;
    is_in_place_ = kind_ == broadcast || ((form >> 8) % 3 == 0 && (kind_ != reduce || rank_ == root_));
    input_ = create_input(rank_, 0, count_);
    output_ = is_in_place_ ? input_ : Values(count_);
  }

  // A nonblocking call stays active during the following ones.
  void start_call() {
    const void* input = is_in_place_ ? MPI_IN_PLACE : input_.data();
    double* output = output_.data();
    if (kind_ == allreduce) {
      call_function(MPI_Allreduce, MPI_Iallreduce, input, output, count_, MPI_DOUBLE, MPI_SUM);
    } else if (kind_ == reduce) {
      call_function(MPI_Reduce, MPI_Ireduce, input, output, count_, MPI_DOUBLE, MPI_SUM, root_);
    } else if (kind_ == alltoall) {
      call_function(MPI_Alltoall, MPI_Ialltoall, input, slice_count_, MPI_DOUBLE, output, slice_count_, MPI_DOUBLE);
    } else {
      call_function(MPI_Bcast, MPI_Ibcast, output, count_, MPI_DOUBLE, root_);
    }
  }

  void wait_for_call() { CALL_MPI(MPI_Wait, &request_, MPI_STATUS_IGNORE); }

  void record_result(std::int64_t step) const {
    if (kind_ == reduce && rank_ != root_) return;
    write_record("node_collective", step, kind_names[kind_], member_count_, count_ * sizeof(double),
                 hash_elements(output_), hash_elements(compute_expected_output()));
  }

 private:
  template <typename... Arguments>
  void call_function(auto blocking_function, auto nonblocking_function, Arguments... arguments) {
    check_result(
        is_blocking_ ? blocking_function(arguments..., node_) : nonblocking_function(arguments..., node_, &request_),
        kind_names[kind_]);
  }

  // The values have all 53 bits and both signs, so the bits of a sum depend on its order.
  Values create_input(int member, int first_index, int count) const {
    const std::uint64_t multiplier = hash_values(key_, member) | 1;
    Values values(count);
    for (int index = 0; index < count; ++index) {
      values[index] = static_cast<double>(static_cast<std::int64_t>(multiplier * (first_index + index + 1)));
    }
    return values;
  }

  // Uses the order of docs/collectives.md.
  Values sum_along_tree(int first_member, int member_count) const {
    if (member_count == 1) return create_input(first_member, 0, count_);
    const auto left_count = static_cast<int>(std::bit_floor(static_cast<unsigned>(member_count - 1)));
    Values sums = sum_along_tree(first_member, left_count);
    const Values right_sums = sum_along_tree(first_member + left_count, member_count - left_count);
    for (int index = 0; index < count_; ++index) sums[index] += right_sums[index];
    return sums;
  }

  Values compute_expected_output() const {
    if (kind_ == broadcast) return create_input(root_, 0, count_);
    if (kind_ != alltoall) return sum_along_tree(0, member_count_);
    Values values;
    for (int member = 0; member < member_count_; ++member) {
      const Values block = create_input(member, rank_ * slice_count_, slice_count_);
      values.insert(values.end(), block.begin(), block.end());
    }
    return values;
  }

  MPI_Comm node_;
  std::uint64_t key_;
  Kind kind_ = allreduce;
  int rank_ = 0;
  int member_count_ = 0;
  int root_ = 0;
  int slice_count_ = 0;
  int count_ = 0;
  bool is_blocking_ = true;
  bool is_in_place_ = false;
  Values input_;
  Values output_;
  MPI_Request request_ = MPI_REQUEST_NULL;
};

}  // namespace

// The calls run back to back, so that a fast rank reuses shared buffers while a slow one is in the previous call.
void run_node_collectives(const Model& model, int call_count) {
  std::deque<NodeCall> calls;
  for (int index = 0; index < call_count; ++index) calls.emplace_back(model, index);
  for (NodeCall& call : calls) call.start_call();
  for (NodeCall& call : calls) call.wait_for_call();
  for (const NodeCall& call : calls) call.record_result(model.step);
}

}  // namespace audit
