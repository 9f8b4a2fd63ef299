// Seeded histories of one run in two scratch directories and one archive.
#include <gtest/gtest.h>

#include "simulation/framework/seeds.h"
#include "simulation/storage/attempt_driver.h"
#include "simulation/storage/promise_checker.h"
#include "simulation/storage/simulated_disk.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 200;
constexpr int kJobCount = 10;
constexpr int kRankCount = 3;

class BranchScenario {
 public:
  explicit BranchScenario(std::uint64_t seed) : random_(seed) {
    for (const char* directory : {"/first", "/second", "/shared"}) disk_.create_directory(directory);
  }

  // Every job names the archive, and is repeated with --allow-older-checkpoint if that is not sealed.
  void alternate_directories() {
    run_job("/first", "/shared", StartMode::kFresh);
    for (int index = 0; index < kJobCount; ++index) {
      const char* directory = draw(2) == 0 ? "/first" : "/second";
      is_interrupted_ = draw(2) == 0;
      std::string failure = run_job(directory, "/shared");
      is_interrupted_ = false;  // An interrupted rollback gives up no checkpoint, which is then a real branch.
      if (failure.find("--allow-older-checkpoint") != std::string::npos)
        failure = run_job(directory, "/shared", StartMode::kResume, {.allows_older = true});
      check_promise(failure.empty(), "job {} in {} failed: {}", index, directory, failure);
    }
  }

  // A backup of the first directory and its original both save, without knowing of each other.
  void continue_backup() {
    run_job("/first", "", StartMode::kFresh);
    for (int count = draw(3); count > 0; --count) run_job("/first", "");
    disk_.restore_snapshot("second", disk_.take_snapshot("first"));
    for (int count = 1 + draw(4); count > 0; --count) run_job("/first", "");
    for (int count = 1 + draw(4); count > 0; --count) run_job("/second", "/shared");
    const std::string failure = run_job("/first", "/shared");
    check_promise(failure.find("conflicting job ids") != std::string::npos, "two branches give '{}'", failure);
  }

  // The backup saves the later steps, and then gets a node directory of the original.
  void mix_node_directories() {
    run_job("/first", "", StartMode::kFresh);
    disk_.restore_snapshot("second", disk_.take_snapshot("first"));
    for (const char* directory : {"/first", "/second"}) {
      for (int count = 1 + draw(4); count > 0; --count) run_job(directory, "");
    }
    const std::int64_t last_step = next_step_ - 1;
    disk_.rename_file("/first/node-0", "/second/" + format_node_name(kRankCount));
    const std::string failure = run_job("/second", "");
    check_promise(!failure.empty() || resumed_step_ == last_step, "resumed from step {} instead of {}", resumed_step_,
                  last_step);
  }

 private:
  int draw(std::size_t limit) { return draw_below(random_, limit); }

  // Returns the text of the job's failure, if any.
  std::string run_job(const char* directory, const char* archive_directory, StartMode mode = StartMode::kResume,
                      RollbackRequest rollback = {}) {
    NodeOptions options{directory, mode, random_(), 1, 0, Placement::create_even(kRankCount, 1 + draw(kRankCount))};
    options.archive_directory = archive_directory;
    options.rollback = rollback;
    const int save_count = 1 + draw(3);
    AttemptDriver job(random_, disk_, options, std::exchange(next_step_, next_step_ + save_count), save_count);
    for (int count = is_interrupted_ ? draw(300) : 0; count > 0; --count) job.run_next_event();
    if (!is_interrupted_) job.run_all_events();
    resumed_step_ = job.get_resumed_step();
    return job.get_failure().value_or(Failure()).text;
  }

  Random random_;
  SimulatedDisk disk_{[](DiskOperation, const std::string&) { return true; }};
  std::int64_t next_step_ = 1;
  std::int64_t resumed_step_ = 0;
  bool is_interrupted_ = false;
};

TEST(BranchSimulation, TakesNoOldDirectoryForABranch) {
  simulation::run_seeds(kDefaultSeedCount, [](std::uint64_t seed) { BranchScenario(seed).alternate_directories(); });
}

TEST(BranchSimulation, RefusesTwoContinuationsOfOneCheckpoint) {
  simulation::run_seeds(kDefaultSeedCount, [](std::uint64_t seed) { BranchScenario(seed).continue_backup(); });
}

TEST(BranchSimulation, TakesNoEarlierStepFromAnotherNodeDirectory) {
  simulation::run_seeds(kDefaultSeedCount, [](std::uint64_t seed) { BranchScenario(seed).mix_node_directories(); });
}

}  // namespace
}  // namespace libra::storage
