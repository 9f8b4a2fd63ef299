// Saves and recoveries of shards with many blocks, which take the paths for large transfers.
#include <gtest/gtest.h>

#include "simulation/framework/seeds.h"
#include "simulation/storage/attempt_driver.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 40;
constexpr std::uint32_t kBlockSize = 64;
constexpr int kRanksPerNode = 2;

// Every fifth shard is empty.
Bytes create_shard(std::int64_t step, int rank) {
  Random random(step * 1000 + rank);
  Bytes shard(rank % 5 == 4 ? 0 : (30 + draw_below(random, 40)) * kBlockSize + draw_below(random, 2) * 7);
  for (std::byte& byte : shard) byte = static_cast<std::byte>(random());
  return shard;
}

class TransferScenario {
 public:
  TransferScenario(std::uint64_t seed, int node_count) : random_(seed) {
    options_.placement = Placement::create_even(kRanksPerNode * node_count, node_count);
    disk_.create_directory(options_.directory);
  }

  AttemptDriver& start_attempt(int save_count) {
    ++options_.epoch;
    driver_.emplace(random_, disk_, options_, 10 * options_.epoch, save_count);
    driver_->set_shard_creator(create_shard);
    return *driver_;
  }

  void fix_paces(Pace pace) {
    for (int index = 0; index < options_.placement.get_node_count(); ++index)
      driver_->get_attempt().fix_pace(index, pace);
  }

  // In the current attempt, whose saves are paced from now on.
  void set_busy_nodes(const std::set<int>& node_indices) {
    fix_paces(Pace::kLimited);
    for (int index = 0; index < options_.placement.get_node_count(); ++index)
      driver_->get_attempt().fix_busy_percent(index, node_indices.contains(index) ? 95 : 50);
  }
  // Call it before an attempt.
  void allow_skipping_holders() { options_.max_unpaced_size = 0; }
  void enable_lanes() { options_.min_lane_size = kBlockSize; }
  // The disks are full for a fragment that has another holder than by default.
  void refuse_moved_fragments() { refuses_moved_fragments_ = true; }

  void check_shards(std::int64_t step) {
    ASSERT_FALSE(driver_->get_failure());
    ASSERT_TRUE(driver_->has_ended());
    for (int rank = 0; rank < options_.placement.get_rank_count(); ++rank) {
      StorageNode& node = driver_->get_attempt().get_node(options_.placement.get_node_index(rank));
      const Version version = node.get_checkpoint().value_or(CommitRecord()).version;
      const auto file = disk_.open_file(node.get_store().get_shard_path(version, rank));
      Bytes contents(file->get_byte_count());
      file->read_bytes(0, contents);
      ASSERT_EQ(contents, create_shard(step, rank)) << "rank " << rank;
    }
  }

  void empty_disk(int node_index) { disk_.remove_path(join_path(options_.directory, format_node_name(node_index))); }
  // Flips a bit in each fragment on that node.
  void damage_fragments(int node_index) {
    NodeStore& store = driver_->get_attempt().get_node(node_index).get_store();
    const std::string directory = store.get_version_path(store.get_cache().confirmed_version);
    for (const std::string& name : disk_.list_directory(directory)) {
      if (!name.starts_with("fragment-")) continue;
      const auto file = disk_.open_file(join_path(directory, name));
      Bytes contents(file->get_byte_count());
      file->read_bytes(0, contents);
      contents[draw_below(random_, contents.size() / 2)] ^= std::byte{1};
      disk_.write_file(join_path(directory, name), contents, Durability::kDurable);
    }
  }

  int take_shard_creation_count() { return std::exchange(shard_creation_count_, 0); }
  int get_fragment_write_count(int node_index) { return fragment_write_counts_[format_node_name(node_index)]; }

 private:
  bool count_operation(DiskOperation operation, const std::string& path) {
    if (operation == DiskOperation::kCreate && path.find("/rank-") != std::string::npos) ++shard_creation_count_;
    const std::size_t offset = options_.directory.size() + 1;
    if (operation == DiskOperation::kWrite && path.find("fragment-") != std::string::npos)
      ++fragment_write_counts_[path.substr(offset, path.find('/', offset) - offset)];
    if (refuses_moved_fragments_ && operation == DiskOperation::kCreate && is_moved_fragment(path))
      throw_error(ErrorClass::kNoSpace, "cannot create {}", path);
    return true;
  }

  bool is_moved_fragment(const std::string& path) const {
    const std::size_t offset = path.rfind('/') + 1;
    const auto fragment = parse_fragment_name(path.substr(offset, path.rfind(kTemporarySuffix) - offset));
    if (!fragment) return false;
    const FileId& file = fragment->first;
    const int holder = options_.get_layout().list_holders(file.rank / kRanksPerNode)[file.fragment_index];
    return !path.starts_with(join_path(options_.directory, format_node_name(holder)) + '/');
  }

  Random random_;
  NodeOptions options_{"/shared", StartMode::kFresh, 7, 0, 0, Placement::create_even(1, 1), kBlockSize, 2 * kBlockSize};
  int shard_creation_count_ = 0;
  bool refuses_moved_fragments_ = false;
  std::map<std::string, int> fragment_write_counts_;  // by node directory
  SimulatedDisk disk_{std::bind_front(&TransferScenario::count_operation, this)};
  std::optional<AttemptDriver> driver_;
};

TEST(TransferSimulation, StoresAndRebuildsLargeShardsAtChangingPaces) {
  simulation::run_seeds(kDefaultSeedCount, [](std::uint64_t seed) {
    const int node_count = 2 + static_cast<int>(seed % 11);
    TransferScenario scenario(seed, node_count);
    scenario.start_attempt(2).run_all_events();
    scenario.check_shards(11);
    for (int index = 0; index < 2; ++index) {
      scenario.empty_disk(static_cast<int>((seed + index) % node_count));
      scenario.start_attempt(0).run_all_events();
      scenario.check_shards(11);
    }
  });
}

TEST(TransferSimulation, PrefetchedShardsAreWrittenOnce) {
  TransferScenario scenario(1, 10);
  scenario.start_attempt(1).run_all_events();
  scenario.empty_disk(0);
  scenario.take_shard_creation_count();
  scenario.start_attempt(0).run_all_events();
  scenario.check_shards(10);
  EXPECT_EQ(scenario.take_shard_creation_count(), kRanksPerNode);
}

TEST(TransferSimulation, PrefetchFromDamagedFragmentsIsRepeatedFromIntactOnes) {
  simulation::run_seeds(kDefaultSeedCount, [](std::uint64_t seed) {
    TransferScenario scenario(seed, 10);
    scenario.start_attempt(1).run_all_events();
    scenario.damage_fragments(1 + static_cast<int>(seed % 9));
    scenario.empty_disk(0);
    scenario.start_attempt(0).run_all_events();
    scenario.check_shards(10);
  });
}

TEST(TransferSimulation, PausedNodeGetsOnePiecePerSender) {
  TransferScenario scenario(1, 10);
  AttemptDriver& driver = scenario.start_attempt(1);
  scenario.fix_paces(Pace::kLimited);
  driver.get_attempt().fix_pace(3, Pace::kPaused);
  driver.run_all_events();
  EXPECT_EQ(scenario.get_fragment_write_count(3), 9);
  EXPECT_GT(scenario.get_fragment_write_count(4), 2 * 8);
  EXPECT_EQ(driver.get_confirmed_step(), 0);
  driver.get_attempt().fix_pace(3, Pace::kLimited);
  driver.run_all_events();
  scenario.check_shards(10);
}

// The paused node is a data holder of some senders and the parity holder of one.
TEST(TransferSimulation, PausedHolderDelaysNoOtherHolder) {
  TransferScenario scenario(1, 10);
  AttemptDriver& driver = scenario.start_attempt(1);
  scenario.fix_paces(Pace::kLimited);
  driver.get_attempt().fix_pace(3, Pace::kPaused);
  driver.run_all_events();
  const int early_write_count = scenario.get_fragment_write_count(4);
  driver.get_attempt().fix_pace(3, Pace::kLimited);
  driver.run_all_events();
  const int own_stripe_count = static_cast<int>(
      (driver.get_attempt().get_node(3).get_checkpoint()->get_digest({3 * kRanksPerNode, 0}).byte_count - 1) /
          kBlockSize +
      1);
  EXPECT_EQ(scenario.get_fragment_write_count(4), early_write_count + own_stripe_count);
  for (const int lost_index : {0, 4}) scenario.empty_disk(lost_index);
  scenario.start_attempt(0).run_all_events();
  scenario.check_shards(10);
}

TEST(TransferSimulation, BusiestNodesHoldNoFragmentsAndAnyTwoDisksCanBeLost) {
  for (int first_index = 0; first_index < 10; ++first_index) {
    for (int second_index = first_index; second_index < 10; ++second_index) {
      TransferScenario scenario(first_index, 10);
      scenario.allow_skipping_holders();
      AttemptDriver& driver = scenario.start_attempt(1);
      scenario.set_busy_nodes({2, 7});
      driver.run_all_events();
      ASSERT_EQ(scenario.get_fragment_write_count(2) + scenario.get_fragment_write_count(7), 0);
      AttemptDriver& restart = scenario.start_attempt(0);
      restart.run_all_events();
      ASSERT_FALSE(restart.has_repaired());
      for (const int index : {first_index, second_index}) scenario.empty_disk(index);
      scenario.start_attempt(0).run_all_events();
      scenario.check_shards(10);
    }
  }
}

TEST(TransferSimulation, CheckpointWithLanesIsRepairedOnlyAfterALoss) {
  TransferScenario scenario(1, 4);
  scenario.enable_lanes();
  AttemptDriver& driver = scenario.start_attempt(2);
  driver.get_attempt().set_min_thread_count(2);
  driver.run_all_events();
  EXPECT_GT(driver.get_attempt().get_node(0).get_checkpoint()->fragment_sets.size(), 4);
  for (const bool has_loss : {false, true, false}) {
    if (has_loss) scenario.empty_disk(1);
    AttemptDriver& restart = scenario.start_attempt(0);
    restart.get_attempt().set_min_thread_count(2);
    restart.run_all_events();
    EXPECT_EQ(restart.has_repaired(), has_loss);
    EXPECT_GT(restart.get_attempt().get_node(0).get_checkpoint()->fragment_sets.size(), 4);
    scenario.check_shards(11);
  }
}

TEST(TransferSimulation, NodeThatHasNotBegunALargeSaveGetsOneWindowPerSender) {
  TransferScenario scenario(1, 10);
  scenario.allow_skipping_holders();
  AttemptDriver& driver = scenario.start_attempt(0);
  scenario.set_busy_nodes({});
  scenario.fix_paces(Pace::kFullSpeed);
  driver.run_all_events();
  int confirmation_count = 0;
  for (int index = 9; index >= 0; --index) {
    EXPECT_LE(scenario.get_fragment_write_count(0), 9 * 2);
    std::vector<RankShard> shards;
    for (int rank = index * kRanksPerNode; rank < (index + 1) * kRanksPerNode; ++rank) {
      const Bytes shard = create_shard(10, rank);
      shards.push_back({{.step_ranks = {{10, rank}}}, create_memory_reader("state", shard), shard.size()});
    }
    driver.get_attempt().get_node(index).start_save(
        shards, [&](const SaveVerdict& verdict) { confirmation_count += verdict.failure ? 0 : 1; });
    driver.run_all_events();
  }
  EXPECT_EQ(confirmation_count, 10);
  scenario.check_shards(10);
}

TEST(TransferSimulation, SaveWithoutSpaceForSkippedHoldersIsRepeatedWithAll) {
  TransferScenario scenario(1, 10);
  scenario.allow_skipping_holders();
  scenario.refuse_moved_fragments();
  AttemptDriver& driver = scenario.start_attempt(2);
  scenario.set_busy_nodes({2});
  driver.run_all_events();
  scenario.check_shards(11);
  EXPECT_EQ(driver.get_attempt().get_node(0).get_checkpoint()->version % (1ULL << 32), kRepetitionStride + 2);
}

TEST(TransferSimulation, AbandoningFailsOneSaveAtMost) {
  int failure_count = 0;
  simulation::run_seeds(kDefaultSeedCount, [&](std::uint64_t seed) {
    TransferScenario scenario(seed, 12);
    AttemptDriver& driver = scenario.start_attempt(3);
    while (driver.get_confirmed_step() == 0) driver.run_next_event();
    for (std::uint64_t count = seed % 40 * 200; count > 0 && driver.get_confirmed_step() == 10; --count)
      driver.run_next_event();
    StorageNode& node = driver.get_attempt().get_node(0);
    if (node.get_checkpoint()->step != 10) return;
    node.abandon_save();
    driver.run_all_events();
    ASSERT_TRUE(driver.has_ended());
    ASSERT_EQ(driver.get_confirmed_step(), 12);
    failure_count += driver.get_failure() ? 1 : 0;
    scenario.empty_disk(5);
    scenario.start_attempt(0).run_all_events();
    scenario.check_shards(12);
  });
  EXPECT_GT(failure_count, 0);
}

TEST(TransferSimulation, RequestOnAnyNodeExpeditesExactlyOneSave) {
  TransferScenario scenario(1, 12);
  AttemptDriver& driver = scenario.start_attempt(2);
  scenario.fix_paces(Pace::kPaused);
  for (const std::int64_t step : {10, 11}) {
    driver.run_all_events();
    EXPECT_LT(driver.get_confirmed_step(), step);
    driver.get_attempt().get_node(11).expedite_save();
    driver.run_all_events();
    EXPECT_EQ(driver.get_confirmed_step(), step);
  }
  scenario.check_shards(11);
}

}  // namespace
}  // namespace libra::storage
