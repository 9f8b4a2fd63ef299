// What storage does while a node is only suspected.
#include "simulation/job/scenario_fixture.h"

namespace libra::simulation {
namespace {

class EarlyRecoveryScenario : public JobScenario {
 protected:
  // Step 1 stays the last checkpoint for longer than a verdict takes.
  SimulatedJob& start_with_spares(int spare_count) {
    return start_job({.cluster = {.node_count = 6, .spare_count = spare_count, .should_restart_on_survivors = true},
                      .save_interval = 30s});
  }

  // By path, of all hosts.
  std::set<std::string> list_early_shards() {
    std::set<std::string> paths;
    for (int host = 0; host < job_->cluster.get_slot_count(); ++host) {
      const std::string& directory = job_->get_cache(job_->cluster.get_agent(host)).early_directory;
      for (const std::string& name : job_->disks.get_disk(host).list_directory(directory))
        paths.insert(storage::join_path(directory, name));
    }
    return paths;
  }
};

TEST_F(EarlyRecoveryScenario, TheSuccessorsOfLostNodesHaveTheirShardsAtTheVerdict) {
  for (const int spare_count : {0, 1, 2}) {
    SimulatedJob& job = start_with_spares(spare_count);
    for (const int host : {1, 3}) job.cut_power(host, DiskDamage::kEmpty);
    run_for(9s);
    const std::set<std::string> paths = list_early_shards();
    ASSERT_EQ(job.cluster.count_attempts(), 1);
    std::map<std::shared_ptr<storage::Inode>, int> hosts;  // of the early shards
    for (int host = 0; host < job.cluster.get_slot_count(); ++host) {
      for (const std::string& path : paths)
        storage::capture_failure([&] { hosts[job.disks.get_disk(host).get_inode(path)] = host; });
    }
    EXPECT_GE(hosts.size(), 4);
    wait_for_start_count(2);
    for (const auto& [inode, host] : hosts) {
      const std::string path = job.disks.list_checkpoint_paths(host).back();
      const auto is_same_file = [&](const auto& entry) { return entry.second == inode; };
      EXPECT_TRUE(std::ranges::any_of(job.disks.get_disk(host).get_inode(path)->entries, is_same_file)) << path;
    }
    EXPECT_THAT(list_early_shards(), testing::IsEmpty());
    expect_success({0, 1});
  }
}

TEST_F(EarlyRecoveryScenario, AWrongSuspicionLeavesNoFile) {
  SimulatedJob& job = start_with_spares(1);
  job.pause_agent(2, 8s);
  wait_until([&] { return !list_early_shards().empty(); }, 8s);
  run_for(12s);
  EXPECT_THAT(list_early_shards(), testing::IsEmpty());
  expect_success({0});
}

TEST_F(EarlyRecoveryScenario, FilesThatChangeAfterTheirEarlyVerificationAreRebuilt) {
  for (const int damaged_host : {0, 6}) {
    SimulatedJob& job = start_with_spares(1);
    job.cut_power(2, DiskDamage::kEmpty);
    run_for(9s);
    storage::SimulatedDisk& disk = job.disks.get_disk(damaged_host);
    std::set<std::string> paths = list_early_shards();
    if (damaged_host == 0) paths = {storage::join_path(job.disks.list_checkpoint_paths(0).back(), "rank-1")};
    ASSERT_FALSE(paths.empty());
    for (const std::string& path : paths)
      disk.write_file(path, Bytes(disk.open_file(path)->get_byte_count()), storage::Durability::kDurable);
    expect_success({0, 1});
  }
}

}  // namespace
}  // namespace libra::simulation
