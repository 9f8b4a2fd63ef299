// Compares floating-point results, bit by bit, with a sequential evaluation of the documented tree. That reference
// knows nothing of placement, count or arrival order.
#include <bit>
#include <chrono>
#include <cmath>
#include <thread>

#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

// Mixed signs and magnitudes make the rounding of a sum depend on its association.
double create_addend(int rank, int index) {
  const std::uint64_t bits = (rank * 1'000'003ULL + index + 1) * 0x9e3779b97f4a7c15;
  return std::ldexp(static_cast<double>(static_cast<std::int64_t>(bits ^ bits >> 29)),
                    static_cast<int>(bits >> 59) - 64);
}

double sum_subtree(int begin, int end, int index) {
  if (end - begin == 1) return create_addend(begin, index);
  const int middle = begin + static_cast<int>(std::bit_ceil<unsigned>(end - begin) / 2);
  return sum_subtree(begin, middle, index) + sum_subtree(middle, end, index);
}

// Adds the largest subtrees before `rank`, which is positive, from left to right.
double sum_prefix(int rank, int index) {
  const int begin = rank & (rank - 1);
  return begin == 0 ? sum_subtree(0, rank, index) : sum_prefix(begin, index) + sum_subtree(begin, rank, index);
}

template <typename GetValue>
Values list_bits(int count, GetValue get_value) {
  Values values(count);
  for (int index = 0; index < count; ++index) values[index] = std::bit_cast<std::uint64_t>(get_value(index));
  return values;
}

class ReproducibilityTest : public CollectiveTest {
 protected:
  static constexpr std::array kCounts = {1, 3, 30, 100, 1024, 4096, 40'001};

  // Also delays some ranks, so that the arrival order differs between the counts.
  Buffer create_input(int count) const {
    if ((rank_ + count) % 3 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return {list_bits(count, [&](int index) { return create_addend(rank_, index); }), 1};
  }

  Values list_expected_sums(int count, int first_index = 0) const {
    return list_bits(count, [&](int index) { return sum_subtree(0, size_, first_index + index); });
  }
};

INSTANTIATE_TEST_SUITE_P(Cases, ReproducibilityTest, testing::ValuesIn(CollectiveTest::list_parameters(false)),
                         CollectiveTest::format_parameter);

TEST_P(ReproducibilityTest, Allreduce) {
  for (const int count : kCounts) {
    Buffer buffer = create_input(count);
    run_call(MPI_Allreduce, MPI_Iallreduce, MPI_Allreduce_init, MPI_IN_PLACE, buffer.get_base(), count, MPI_DOUBLE,
             MPI_SUM);
    EXPECT_TRUE(buffer.matches(list_expected_sums(count)));
  }
}

TEST_P(ReproducibilityTest, Reduce) {
  for (const int count : kCounts) {
    const int root = count % size_;
    Buffer output(count, 1);
    run_call(MPI_Reduce, MPI_Ireduce, MPI_Reduce_init, create_input(count).get_base(), output.get_base(), count,
             MPI_DOUBLE, MPI_SUM, root);
    EXPECT_TRUE(output.matches(is_root(root) ? list_expected_sums(count) : Values(count, kUnwritten)));
  }
}

TEST_P(ReproducibilityTest, ReduceScatter) {
  for (const int count : {1, 4096}) {
    Buffer output(count, 1);
    run_call(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, MPI_Reduce_scatter_block_init,
             create_input(count * size_).get_base(), output.get_base(), count, MPI_DOUBLE, MPI_SUM);
    EXPECT_TRUE(output.matches(list_expected_sums(count, count * rank_)));
  }
}

TEST_P(ReproducibilityTest, Exscan) {
  for (const int count : kCounts) {
    Buffer buffer = create_input(count);
    run_call(MPI_Exscan, MPI_Iexscan, MPI_Exscan_init, MPI_IN_PLACE, buffer.get_base(), count, MPI_DOUBLE, MPI_SUM);
    EXPECT_TRUE(rank_ == 0 || buffer.matches(list_bits(count, [&](int index) { return sum_prefix(rank_, index); })));
  }
}

TEST_P(ReproducibilityTest, ExactSumRoundsOnce) {
  // The large values cancel only across ranks, and each 1 is below their precision.
  const std::vector<double> values = {1e300 * (rank_ == 0 ? 1 : 0), 1.0, -1e300 * (rank_ == size_ - 1 ? 1 : 0)};
  double sum = 0;
  EXPECT_EQ(MPIX_Allreduce_exact_sum(values.data(), std::ssize(values), &sum, communicator_), MPI_SUCCESS);
  EXPECT_EQ(sum, size_);
}

}  // namespace
}  // namespace libra::test
