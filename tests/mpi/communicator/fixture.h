#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {

using Ranks = std::vector<int>;

// Owns the handles that a test creates.
class CommunicatorTest : public testing::Test {
 protected:
  void TearDown() override;

  // Returns an output argument for a new communicator.
  MPI_Comm& add_communicator() { return communicators_.emplace_back(MPI_COMM_NULL); }
  MPI_Group& add_group() { return groups_.emplace_back(MPI_GROUP_NULL); }
  MPI_Group create_group(const Ranks& world_ranks);
  MPI_Info create_info(const std::map<std::string, std::string>& entries);
  MPI_Comm duplicate_communicator(MPI_Comm parent = MPI_COMM_WORLD);
  MPI_Comm split_communicator(MPI_Comm parent, int color, int key);

  Ranks list_world_ranks(MPI_Group group);
  // Checks the groups that `communicator` reports, and that its messages come from those ranks.
  void expect_members(MPI_Comm communicator, const Ranks& local_ranks, const Ranks& remote_ranks = {});
  // Expects MPI_COMM_NULL on the ranks outside `world_ranks`.
  void expect_members_or_null(MPI_Comm communicator, const Ranks& world_ranks);

 private:
  std::deque<MPI_Comm> communicators_;
  std::deque<MPI_Group> groups_;
  std::vector<MPI_Info> infos_;
};

class MultiRankCommunicatorTest : public CommunicatorTest {
 protected:
  void SetUp() override {
    if (get_size() < 2) GTEST_SKIP() << "needs 2 ranks";
  }
};

Ranks select_world_ranks(const std::function<bool(int)>& is_selected);
Ranks list_all_world_ranks();
Ranks reverse_ranks(const Ranks& ranks);
// Returns `value` of each peer.
std::vector<int> gather_values(MPI_Comm communicator, int value);
// The launcher's view of the placement, independent of any communicator.
int get_node_index();
// Returns an empty string for an absent key.
std::string get_hint(MPI_Comm communicator, const char* key);

}  // namespace libra::test
