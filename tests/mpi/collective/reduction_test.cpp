#include <functional>
#include <numeric>

#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

// They cover short vectors, slices, and several rounds of slices within a node.
constexpr std::array kCounts = {0, 1, 30, 77, 4099, 140'003};

// Composes the affine maps x -> high * x + low, which is associative and not commutative.
std::uint64_t compose_maps(std::uint64_t left, std::uint64_t right) {
  const std::uint64_t left_factor = left >> 32 | 1;
  const std::uint64_t right_factor = right >> 32 | 1;
  return (left_factor * right_factor) << 32 | static_cast<std::uint32_t>(left * right_factor + right);
}

void compose_vectors(void* input, void* inout, int* count, MPI_Datatype* type) {
  MPI_Aint lower_bound = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_extent(*type, &lower_bound, &extent);
  const std::size_t stride = extent / sizeof(std::uint64_t);
  const auto* left = static_cast<const std::uint64_t*>(input);
  auto* right = static_cast<std::uint64_t*>(inout);
  for (std::size_t index = 0; index < *count * stride; index += stride)
    right[index] = compose_maps(left[index], right[index]);
}

struct TestOperation {
  MPI_Op handle;
  std::uint64_t (*combine)(std::uint64_t, std::uint64_t);

  // Reduces the vectors of the first `rank_count` ranks from left to right.
  Values reduce_prefix(int rank_count, int count) const {
    Values result = create_values(0, 0, count);
    for (int rank = 1; rank < rank_count; ++rank)
      std::ranges::transform(result, create_values(rank, rank, count), result.begin(), combine);
    return result;
  }
};

// Makes the call, given sendbuf, recvbuf and op.
using Reduce = std::function<void(void* input, void* output, MPI_Op operation)>;
using GetExpected = std::function<Values(const TestOperation&)>;

class ReductionTest : public CollectiveTest {
 protected:
  ReductionTest() { MPI_Op_create(compose_vectors, /*commute=*/0, &composition_); }
  ~ReductionTest() override { MPI_Op_free(&composition_); }

  // The expected values replace the first ones of the output buffer, and the others must not change.
  void expect_reduced(int count, bool allows_in_place, const GetExpected& get_expected, const Reduce& reduce) const {
    std::vector<TestOperation> operations = {{composition_, compose_maps}};
    if (stride_ == 1)
      operations.push_back({MPI_SUM, [](std::uint64_t left, std::uint64_t right) { return left + right; }});
    for (const TestOperation& operation : operations) {
      const Values expected_values = get_expected(operation);
      for (const bool is_in_place : list_in_place_choices()) {
        Buffer input(create_values(rank_, rank_, count), stride_);
        Buffer output = is_in_place && allows_in_place ? input : Buffer(count, stride_);
        Buffer expected = output;
        expected.write(0, expected_values);
        reduce(is_in_place && allows_in_place ? MPI_IN_PLACE : input.get_base(), output.get_base(), operation.handle);
        EXPECT_TRUE(output.matches(expected));
        EXPECT_TRUE(input.matches(create_values(rank_, rank_, count)));
      }
    }
  }

  void expect_reduced_and_scattered(const std::vector<int>& counts, const Reduce& reduce) const {
    const int total_count = std::reduce(counts.begin(), counts.end());
    const int first = std::reduce(counts.begin(), counts.begin() + rank_);
    const auto get_expected = [&](const TestOperation& operation) {
      const Values values = operation.reduce_prefix(peer_count_, total_count);
      return Values(values.begin() + first, values.begin() + first + counts[rank_]);
    };
    expect_reduced(total_count, true, get_expected, reduce);
  }

 private:
  MPI_Op composition_ = MPI_OP_NULL;
};

class ScanTest : public ReductionTest {};

INSTANTIATE_TEST_SUITE_P(Cases, ReductionTest, testing::ValuesIn(CollectiveTest::list_parameters(true)),
                         CollectiveTest::format_parameter);
INSTANTIATE_TEST_SUITE_P(Cases, ScanTest, testing::ValuesIn(CollectiveTest::list_parameters(false)),
                         CollectiveTest::format_parameter);

TEST_P(ReductionTest, Reduce) {
  for (const int root : list_roots()) {
    for (const int count : kCounts) {
      const auto get_expected = [&](const TestOperation& operation) {
        return is_root(root) ? operation.reduce_prefix(peer_count_, count) : Values();
      };
      expect_reduced(count, is_root(root), get_expected, [&](void* input, void* output, MPI_Op operation) {
        run_call(MPI_Reduce, MPI_Ireduce, MPI_Reduce_init, input, output, count, type_, operation, root);
      });
    }
  }
}

TEST_P(ReductionTest, Allreduce) {
  for (const int count : kCounts) {
    const auto get_expected = [&](const TestOperation& operation) {
      return operation.reduce_prefix(peer_count_, count);
    };
    expect_reduced(count, true, get_expected, [&](void* input, void* output, MPI_Op operation) {
      run_call(MPI_Allreduce, MPI_Iallreduce, MPI_Allreduce_init, input, output, count, type_, operation);
    });
  }
}

TEST_P(ReductionTest, ReduceScatterBlock) {
  for (const int approximate_total : kCounts) {
    // Both groups of an intercommunicator need the same total.
    const int count = (approximate_total + size_ * peer_count_ - 1) / (size_ * peer_count_) * peer_count_;
    expect_reduced_and_scattered(std::vector<int>(size_, count), [&](void* input, void* output, MPI_Op operation) {
      run_call(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, MPI_Reduce_scatter_block_init, input, output, count,
               type_, operation);
    });
  }
}

TEST_P(ReductionTest, ReduceScatter) {
  for (int remaining_count : kCounts) {
    std::vector<int> counts(size_);
    for (int rank = size_ - 1; rank > 0; --rank)
      remaining_count -= counts[rank] = rank % 3 == 1 ? 0 : remaining_count / 3;
    counts[0] = remaining_count;
    expect_reduced_and_scattered(counts, [&](void* input, void* output, MPI_Op operation) {
      run_call(MPI_Reduce_scatter, MPI_Ireduce_scatter, MPI_Reduce_scatter_init, input, output, counts.data(), type_,
               operation);
    });
  }
}

TEST_P(ScanTest, Scan) {
  for (const int count : kCounts) {
    const auto get_expected = [&](const TestOperation& operation) { return operation.reduce_prefix(rank_ + 1, count); };
    expect_reduced(count, true, get_expected, [&](void* input, void* output, MPI_Op operation) {
      run_call(MPI_Scan, MPI_Iscan, MPI_Scan_init, input, output, count, type_, operation);
    });
  }
}

TEST_P(ScanTest, Exscan) {
  for (const int count : kCounts) {
    const auto get_expected = [&](const TestOperation& operation) {
      return rank_ > 0 ? operation.reduce_prefix(rank_, count) : Values();
    };
    expect_reduced(count, true, get_expected, [&](void* input, void* output, MPI_Op operation) {
      run_call(MPI_Exscan, MPI_Iexscan, MPI_Exscan_init, input, output, count, type_, operation);
    });
  }
}

}  // namespace
}  // namespace libra::test
