// Arguments that are not significant on a rank may have any value there.
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

template <typename Pointer>
Pointer create_invalid() {
  return reinterpret_cast<Pointer>(std::uintptr_t{0xdead0});
}

// The arguments of a buffer with one int for each peer, or invalid ones.
struct Blocks {
  Blocks(bool is_significant, int peer_count, int value) : values(peer_count, value), ones(peer_count, 1) {
    for (int peer = 0; peer < peer_count; ++peer) offsets.push_back(peer);
    if (!is_significant) return;
    base = values.data();
    count = 1;
    counts = ones.data();
    displacements = offsets.data();
    type = MPI_INT;
  }

  std::vector<int> values, ones, offsets;
  void* base = create_invalid<void*>();
  int count = -7;
  const int* counts = create_invalid<int*>();
  const int* displacements = create_invalid<int*>();
  MPI_Datatype type = create_invalid<MPI_Datatype>();
};

void check_rooted_collectives(MPI_Comm comm, int root, bool is_root, bool is_leaf, int peer_count) {
  for (const bool has_counts : {false, true}) {
    Blocks all(is_root, peer_count, 0), own(is_leaf, 1, 5);
    if (has_counts) {
      MPI_Gatherv(own.base, own.count, own.type, all.base, all.counts, all.displacements, all.type, root, comm);
    } else {
      MPI_Gather(own.base, own.count, own.type, all.base, all.count, all.type, root, comm);
    }
    EXPECT_THAT(all.values, testing::Each(is_root ? 5 : 0));
    own.values[0] = 0;
    if (has_counts) {
      MPI_Scatterv(all.base, all.counts, all.displacements, all.type, own.base, own.count, own.type, root, comm);
    } else {
      MPI_Scatter(all.base, all.count, all.type, own.base, own.count, own.type, root, comm);
    }
    EXPECT_EQ(own.values[0], is_leaf ? 5 : 0);
  }
  const bool is_participant = is_root || is_leaf;
  Blocks input(is_leaf, 1, 1), output(is_root, 1, 0), shared(is_participant, 1, is_root ? 9 : 0);
  MPI_Op operation = is_participant ? MPI_SUM : MPI_OP_NULL;
  MPI_Reduce(input.base, output.base, shared.count, shared.type, operation, root, comm);
  EXPECT_EQ(output.values[0], is_root ? peer_count : 0);
  MPI_Bcast(shared.base, shared.count, shared.type, root, comm);
  EXPECT_EQ(shared.values[0], is_participant ? 9 : 0);
}

TEST(IgnoredArgumentTest, RootedCollectives) {
  check_rooted_collectives(MPI_COMM_WORLD, 1, get_rank() == 1, true, get_size());
}

TEST(IgnoredArgumentTest, RootedCollectivesOfAnIntercommunicator) {
  const bool is_leaf = get_rank() % 2 == 1;
  MPI_Comm half = MPI_COMM_NULL, intercommunicator = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, is_leaf, 0, &half);
  // Only the leaders use the peer communicator and the remote leader.
  const bool is_leader = get_rank(half) == 0;
  MPI_Intercomm_create(half, 0, is_leader ? MPI_COMM_WORLD : create_invalid<MPI_Comm>(), is_leader ? !is_leaf : -77, 0,
                       &intercommunicator);
  const int root = is_leaf ? 0 : is_leader ? MPI_ROOT : MPI_PROC_NULL;
  check_rooted_collectives(intercommunicator, root, root == MPI_ROOT, is_leaf, get_size() / 2);
  MPI_Comm_free(&intercommunicator);
  MPI_Comm_free(&half);
}

TEST(IgnoredArgumentTest, ArgumentsOfAnInPlaceBuffer) {
  Blocks all(true, get_size(), 0), none(false, 0, 0);
  all.values[get_rank()] = 4;
  MPI_Allgather(MPI_IN_PLACE, none.count, none.type, all.base, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Allgatherv(MPI_IN_PLACE, none.count, none.type, all.base, all.counts, all.displacements, MPI_INT, MPI_COMM_WORLD);
  MPI_Alltoall(MPI_IN_PLACE, none.count, none.type, all.base, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Alltoallv(MPI_IN_PLACE, none.counts, none.displacements, none.type, all.base, all.counts, all.displacements,
                MPI_INT, MPI_COMM_WORLD);
  MPI_Gather(MPI_IN_PLACE, none.count, none.type, all.base, 1, MPI_INT, 0, MPI_COMM_SELF);
  MPI_Scatter(all.base, 1, MPI_INT, MPI_IN_PLACE, none.count, none.type, 0, MPI_COMM_SELF);
  EXPECT_THAT(all.values, testing::Each(4));
}

TEST(IgnoredArgumentTest, ReceiveBufferOfTheFirstRankOfExscan) {
  int value = 1, sum = 0;
  MPI_Exscan(&value, get_rank() == 0 ? &value : &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  EXPECT_EQ(value, 1);
  EXPECT_EQ(sum, get_rank());
}

TEST(IgnoredArgumentTest, EmptyBlocksNeedNoDatatype) {
  const std::vector<int> zeros(get_size());
  EXPECT_EQ(MPI_Alltoallv(nullptr, zeros.data(), zeros.data(), MPI_DATATYPE_NULL, nullptr, zeros.data(), zeros.data(),
                          MPI_DATATYPE_NULL, MPI_COMM_WORLD),
            MPI_SUCCESS);
}

TEST(IgnoredArgumentTest, BuffersWithoutNeighbours) {
  const int rank = get_rank(), peer = 1 - rank;
  MPI_Comm graph = MPI_COMM_NULL;
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, rank == 1, &peer, MPI_UNWEIGHTED, rank == 0, &peer, MPI_UNWEIGHTED,
                                 MPI_INFO_NULL, 0, &graph);
  for (const auto collective : {MPI_Neighbor_allgather, MPI_Neighbor_alltoall}) {
    int value = rank == 0 ? 6 : 0;
    collective(rank == 0 ? &value : nullptr, 1, MPI_INT, rank == 1 ? &value : nullptr, 1, MPI_INT, graph);
    EXPECT_EQ(value, rank <= 1 ? 6 : 0);
  }
  MPI_Comm_free(&graph);
}

TEST(IgnoredArgumentTest, BuffersOfANullPeer) {
  MPI_Status status;
  MPI_Sendrecv(nullptr, 3, MPI_INT, MPI_PROC_NULL, 0, nullptr, 3, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &status);
  EXPECT_EQ(status.MPI_SOURCE, MPI_PROC_NULL);
  MPI_Sendrecv_replace(nullptr, 3, MPI_INT, MPI_PROC_NULL, 0, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &status);
  MPI_Message message = MPI_MESSAGE_NO_PROC;
  MPI_Mrecv(nullptr, 3, MPI_INT, &message, &status);
  EXPECT_MPI_ERROR(MPI_Sendrecv_replace(nullptr, 3, MPI_INT, MPI_PROC_NULL, 0, 0, 0, MPI_COMM_SELF, &status),
                   MPI_ERR_BUFFER);
}

}  // namespace
}  // namespace libra::test
