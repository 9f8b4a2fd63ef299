#include "mpi/communicator/fixture.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

namespace libra::test {

void CommunicatorTest::TearDown() {
  for (MPI_Comm& communicator : communicators_) {
    if (communicator != MPI_COMM_NULL) MPI_Comm_free(&communicator);
  }
  for (MPI_Group& group : groups_) {
    if (group != MPI_GROUP_NULL) MPI_Group_free(&group);
  }
  for (MPI_Info& info : infos_) MPI_Info_free(&info);
}

MPI_Group CommunicatorTest::create_group(const Ranks& world_ranks) {
  MPI_Group& world = add_group();
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group& group = add_group();
  MPI_Group_incl(world, static_cast<int>(world_ranks.size()), world_ranks.data(), &group);
  return group;
}

MPI_Info CommunicatorTest::create_info(const std::map<std::string, std::string>& entries) {
  MPI_Info_create(&infos_.emplace_back());
  for (const auto& [key, value] : entries) MPI_Info_set(infos_.back(), key.c_str(), value.c_str());
  return infos_.back();
}

MPI_Comm CommunicatorTest::duplicate_communicator(MPI_Comm parent) {
  MPI_Comm_dup(parent, &add_communicator());
  return communicators_.back();
}

MPI_Comm CommunicatorTest::split_communicator(MPI_Comm parent, int color, int key) {
  MPI_Comm_split(parent, color, key, &add_communicator());
  return communicators_.back();
}

Ranks CommunicatorTest::list_world_ranks(MPI_Group group) {
  int size = 0;
  MPI_Group_size(group, &size);
  Ranks ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  Ranks world_ranks(size);
  MPI_Group_translate_ranks(group, size, ranks.data(), create_group(list_all_world_ranks()), world_ranks.data());
  return world_ranks;
}

void CommunicatorTest::expect_members(MPI_Comm communicator, const Ranks& local_ranks, const Ranks& remote_ranks) {
  int is_intercommunicator = -1;
  MPI_Comm_test_inter(communicator, &is_intercommunicator);
  ASSERT_EQ(is_intercommunicator, remote_ranks.empty() ? 0 : 1);
  MPI_Comm_group(communicator, &add_group());
  EXPECT_EQ(list_world_ranks(groups_.back()), local_ranks);
  EXPECT_EQ(local_ranks.at(get_rank(communicator)), get_rank());
  EXPECT_EQ(gather_values(communicator, get_rank()), remote_ranks.empty() ? local_ranks : remote_ranks);
  if (remote_ranks.empty()) return;
  MPI_Comm_remote_group(communicator, &add_group());
  EXPECT_EQ(list_world_ranks(groups_.back()), remote_ranks);
}

void CommunicatorTest::expect_members_or_null(MPI_Comm communicator, const Ranks& world_ranks) {
  if (std::count(world_ranks.begin(), world_ranks.end(), get_rank()) > 0)
    return expect_members(communicator, world_ranks);
  EXPECT_EQ(communicator, MPI_COMM_NULL);
}

Ranks select_world_ranks(const std::function<bool(int)>& is_selected) {
  Ranks ranks = list_all_world_ranks();
  std::erase_if(ranks, std::not_fn(is_selected));
  return ranks;
}

Ranks list_all_world_ranks() {
  Ranks ranks(get_size());
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

Ranks reverse_ranks(const Ranks& ranks) { return {ranks.rbegin(), ranks.rend()}; }

std::vector<int> gather_values(MPI_Comm communicator, int value) {
  int is_intercommunicator = 0;
  MPI_Comm_test_inter(communicator, &is_intercommunicator);
  int peer_count = get_size(communicator);
  if (is_intercommunicator != 0) MPI_Comm_remote_size(communicator, &peer_count);
  std::vector<int> values(peer_count);
  MPI_Allgather(&value, 1, MPI_INT, values.data(), 1, MPI_INT, communicator);
  return values;
}

int get_node_index() {
  const char* const node_index = std::getenv("LIBRA_NODE_INDEX");
  return node_index != nullptr ? std::stoi(node_index) : 0;
}

std::string get_hint(MPI_Comm communicator, const char* key) {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Comm_get_info(communicator, &info);
  char value[MPI_MAX_INFO_VAL] = "";
  int capacity = sizeof value;
  int is_present = 0;
  MPI_Info_get_string(info, key, &capacity, value, &is_present);
  MPI_Info_free(&info);
  return value;
}

}  // namespace libra::test
