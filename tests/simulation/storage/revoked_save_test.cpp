// A save whose commit fails on a full disk.
#include <gtest/gtest.h>

#include "simulation/storage/simulated_attempt.h"
#include "simulation/storage/simulated_disk.h"
#include "storage/inventory.h"

namespace libra::storage {
namespace {

// Without the void range, a commit record that returns on another node's old disk would count.
TEST(RevokedSave, AFullDiskVoidsItOnceItsShardsAreDeleted) {
  constexpr SeriesId kSeries = 7;
  constexpr Version kVersion = compose_version(1, 1);
  const NodeOptions options{"/local", StartMode::kFresh, kSeries, 1, 0, Placement::create_even(1, 1)};
  const std::string path = get_checkpoint_path(options.get_node_directory(), kSeries, kVersion);
  SimulatedDisk disk{[&](DiskOperation operation, const std::string&) {
    if (operation == DiskOperation::kCreate && !disk.list_directory(path).empty())
      throw_error(ErrorClass::kNoSpace, "No space left on device");
    return true;
  }};
  disk.create_directory(options.directory);
  Random random(1);
  JobMemory memory;
  SimulatedAttempt attempt(random);
  attempt.add_node(disk, options, memory);
  StorageNode& node = attempt.get_node(0);
  Outcome failure;
  const auto start_save = [&] {
    node.start_save({{{.step_ranks = {{1, 0}}}, create_memory_reader("state", Bytes(1)), 1}},
                    [&](const SaveVerdict& verdict) { failure = verdict.failure; });
  };
  node.start_recovery({}, {[&](const std::optional<Refusal>&) { attempt.post_task(0, start_save); }});
  while (attempt.run_next_event()) {
  }
  EXPECT_TRUE(failure.has_value());
  Inventory inventory;
  inventory.scan_node_directory(disk, options.get_node_directory());
  EXPECT_TRUE(inventory.series[kSeries].is_void(kVersion));
}

}  // namespace
}  // namespace libra::storage
