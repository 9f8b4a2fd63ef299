#include "mpi/collective/fixture.h"

namespace libra::test {
namespace {

// A grid of size x 1 x 1 whose first two dimensions are periodic: a rank is its own neighbour twice, and has two
// null neighbours.
class NeighborTest : public CollectiveTest {
 protected:
  static constexpr int kDegree = 6;

  void SetUp() override {
    CollectiveTest::SetUp();
    const std::array dimensions = {size_, 1, 1};
    const std::array periods = {1, 1, 0};
    MPI_Comm parent = communicator_;
    MPI_Cart_create(parent, 3, dimensions.data(), periods.data(), /*reorder=*/0, &communicator_);
    MPI_Comm_free(&parent);
  }

  Buffer create_input(const BlockLayout& layout) const {
    Buffer input(layout.total_count, stride_);
    for (int index = 0; index < kDegree; ++index)
      input.write(layout.displacements[index], create_values(rank_, index, layout.counts[index]));
    return input;
  }

  // In an alltoall a block comes from the neighbour's block for the opposite direction, in an allgather from its first.
  Buffer create_expected_output(const BlockLayout& layout, bool is_alltoall) const {
    const std::array sources = {(rank_ + size_ - 1) % size_, (rank_ + 1) % size_, rank_, rank_};
    Buffer output(layout.total_count, stride_);
    for (int index = 0; index < std::ssize(sources); ++index) {
      output.write(layout.displacements[index],
                   create_values(sources.at(index), is_alltoall ? index ^ 1 : 0, layout.counts[index]));
    }
    return output;
  }

  const BlockLayout uniform_ = BlockLayout::create_uniform(kDegree, 900);
  const BlockLayout varying_ = BlockLayout::create_reversed({5000, 5000, 2, 2, 7, 0});
};

INSTANTIATE_TEST_SUITE_P(Cases, NeighborTest, testing::ValuesIn(CollectiveTest::list_parameters(false)),
                         CollectiveTest::format_parameter);

TEST_P(NeighborTest, Allgather) {
  const int count = uniform_.counts[0];
  Buffer output(uniform_.total_count, stride_);
  run_call(MPI_Neighbor_allgather, MPI_Ineighbor_allgather, MPI_Neighbor_allgather_init,
           create_input(uniform_).get_base(), count, type_, output.get_base(), count, type_);
  EXPECT_TRUE(output.matches(create_expected_output(uniform_, false)));
}

TEST_P(NeighborTest, Allgatherv) {
  const BlockLayout layout = BlockLayout::create_reversed(uniform_.counts);
  Buffer output(layout.total_count, stride_);
  run_call(MPI_Neighbor_allgatherv, MPI_Ineighbor_allgatherv, MPI_Neighbor_allgatherv_init,
           create_input(uniform_).get_base(), layout.counts[0], type_, output.get_base(), layout.counts.data(),
           layout.displacements.data(), type_);
  EXPECT_TRUE(output.matches(create_expected_output(layout, false)));
}

TEST_P(NeighborTest, Alltoall) {
  const int count = uniform_.counts[0];
  Buffer output(uniform_.total_count, stride_);
  run_call(MPI_Neighbor_alltoall, MPI_Ineighbor_alltoall, MPI_Neighbor_alltoall_init, create_input(uniform_).get_base(),
           count, type_, output.get_base(), count, type_);
  EXPECT_TRUE(output.matches(create_expected_output(uniform_, true)));
}

TEST_P(NeighborTest, Alltoallv) {
  const int* counts = varying_.counts.data();
  const int* displacements = varying_.displacements.data();
  Buffer output(varying_.total_count, stride_);
  run_call(MPI_Neighbor_alltoallv, MPI_Ineighbor_alltoallv, MPI_Neighbor_alltoallv_init,
           create_input(varying_).get_base(), counts, displacements, type_, output.get_base(), counts, displacements,
           type_);
  EXPECT_TRUE(output.matches(create_expected_output(varying_, true)));
}

TEST_P(NeighborTest, Alltoallw) {
  const int* counts = varying_.counts.data();
  const std::vector<MPI_Datatype> types(kDegree, type_);
  std::vector<MPI_Aint> offsets(varying_.displacements.begin(), varying_.displacements.end());
  for (MPI_Aint& offset : offsets) offset *= stride_ * static_cast<MPI_Aint>(sizeof(std::uint64_t));
  Buffer output(varying_.total_count, stride_);
  run_call(MPI_Neighbor_alltoallw, MPI_Ineighbor_alltoallw, MPI_Neighbor_alltoallw_init,
           create_input(varying_).get_base(), counts, offsets.data(), types.data(), output.get_base(), counts,
           offsets.data(), types.data());
  EXPECT_TRUE(output.matches(create_expected_output(varying_, true)));
}

}  // namespace
}  // namespace libra::test
