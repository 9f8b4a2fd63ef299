// A save whose commit fails on a full disk.
#include <gtest/gtest.h>

#include "simulation/storage/attempt_driver.h"
#include "simulation/storage/disk_array.h"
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
  AgentCache cache;
  SimulatedAttempt attempt(random);
  attempt.add_node(disk, options, cache);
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

// The first save fails in the sync that follows its attempt record. So do the next `error_count` writes of that record.
// The job is interrupted `operation_limit` disk operations after the failure, or with further errors after the start of
// the second save. Returns false if it has ended before.
bool check_start_after_interruption(int error_count, int operation_limit) {
  NodeOptions options{"/local", StartMode::kResumeOrStart, 7, 1, 0, Placement::create_even(1, 1)};
  bool has_committed = false;
  bool has_failed = false;
  bool is_interruptible = error_count == 0;
  SimulatedDisk disk{[&](DiskOperation operation, const std::string& path) {
    is_interruptible |= has_failed && path.ends_with("rank-0.tmp");
    if (has_failed && is_interruptible && --operation_limit == 0) throw Interruption{};
    has_committed |= operation == DiskOperation::kRename && path.ends_with(kCommitFileName);
    const bool is_record_sync = operation == DiskOperation::kSyncDirectory && path.ends_with(format_attempt_name(1));
    const bool is_record_write = operation == DiskOperation::kCreate && path.ends_with("record.tmp");
    if (has_failed ? is_record_write && error_count-- > 0 : has_committed && is_record_sync) {
      has_failed = true;
      throw_error(ErrorClass::kIo, "Input/output error");
    }
    return true;
  }};
  disk.create_directory(options.directory);
  Random random(1);
  try {
    AttemptDriver(random, disk, options, 1, 2).run_all_events();
    return false;
  } catch (const Interruption&) {
    error_count = 0;
  }
  ++options.job_id;
  AttemptDriver next_job(random, disk, options, 3, 0);
  next_job.run_all_events();
  EXPECT_EQ(next_job.get_failure().value_or(Failure()).text, "");
  return true;
}

TEST(RevokedSave, AnInterruptionAfterAFailedFirstCommitRefusesNoStart) {
  for (const int error_count : {0, 3}) {
    int operation_limit = 1;
    while (check_start_after_interruption(error_count, operation_limit)) ++operation_limit;
    EXPECT_GT(operation_limit, 20);
  }
}

}  // namespace
}  // namespace libra::storage
