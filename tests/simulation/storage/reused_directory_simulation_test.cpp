// Seeded histories of runs that share one scratch directory and have an archive each. Jobs discard the directory,
// resume any run with or without clearing it, and are interrupted at a random event.
#include <gtest/gtest.h>

#include "simulation/framework/seeds.h"
#include "simulation/storage/attempt_driver.h"
#include "simulation/storage/disk_array.h"
#include "simulation/storage/promise_checker.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 300;
constexpr int kJobCount = 12;
constexpr int kRankCount = 3;
constexpr std::int64_t kStepsPerRun = 1000;

class ReuseScenario {
 public:
  ReuseScenario(std::uint64_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) { clear_scratch(); }

  void run_jobs() {
    for (int index = 0; index < kJobCount; ++index) {
      if (draw(5) == 0) clear_scratch();
      runs_.empty() || draw(2) == 0 ? start_run() : resume_run(runs_[draw(runs_.size())]);
      for (const Run& run : runs_) check_archive(run);
    }
  }

 private:
  // The steps of different runs differ.
  struct Run {
    std::string archive_directory;
    std::int64_t next_step = 0;
    std::int64_t archived_step = 0;
  };

  int draw(std::size_t limit) { return draw_below(random_, limit); }

  void clear_scratch() {
    disk_.remove_path("/scratch");
    disk_.create_directory("/scratch");
  }

  void start_run() {
    runs_.push_back({format_text("/archive{}", runs_.size()), kStepsPerRun * std::ssize(runs_) + 1});
    disk_.create_directory(runs_.back().archive_directory);
    run_job(runs_.back(), StartMode::kDiscard);
  }

  void resume_run(Run& run) {
    if (run.archived_step != 0) run_job(run, StartMode::kResume);
  }

  void run_job(Run& run, StartMode mode) {
    NodeOptions options{"/scratch", mode, random_(), 1, 0, Placement::create_even(kRankCount, 1 + draw(kRankCount))};
    options.archive_directory = run.archive_directory;
    const int save_count = 1 + draw(2);
    AttemptDriver job(random_, disk_, options, std::exchange(run.next_step, run.next_step + save_count), save_count);
    const bool is_interrupted = draw(3) == 0;
    for (int count = is_interrupted ? draw(200) : 0; count > 0; --count) job.run_next_event();
    if (!is_interrupted) job.run_all_events();
    const std::int64_t step = job.get_resumed_step();
    check_promise(step == 0 || (step >= run.archived_step && step < run.next_step), "{} with step {} resumes step {}",
                  run.archive_directory, run.archived_step, step);
    check_promise(mode == StartMode::kResume || !job.get_failure(), "a discard failed: {}",
                  job.get_failure().value_or(Failure()).text);
    if (job.get_failure() && job.get_failure()->text.find("conflicting job ids") != std::string::npos)
      ++coverage_["conflict"];
    if (step != 0) ++coverage_["resume"];
    if (!is_interrupted && !job.get_failure()) run.archived_step = job.get_confirmed_step();
  }

  void check_archive(const Run& run) {
    if (run.archived_step == 0) return;
    const Inventory inventory = ArchiveStore(disk_, run.archive_directory, [] {}).scan_records();
    const auto has_step = [&](const auto& entry) {
      const Version version = entry.second.get_last_version();
      const std::int64_t step = version == 0 ? 0 : entry.second.commits.at(version).step;
      return step >= run.archived_step && step < run.next_step;
    };
    check_promise(std::ranges::any_of(inventory.series, has_step), "{} has lost step {}", run.archive_directory,
                  run.archived_step);
  }

  Random random_;
  Coverage& coverage_;
  SimulatedDisk disk_{[](DiskOperation, const std::string&) { return true; }};
  std::vector<Run> runs_;
};

TEST(ReusedDirectorySimulation, NeverResumesOrDeletesAnotherRun) {
  Coverage coverage;
  simulation::run_seeds(kDefaultSeedCount, [&](std::uint64_t seed) { ReuseScenario(seed, coverage).run_jobs(); });
  if (simulation::read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) < kDefaultSeedCount) return;
  for (const char* event : {"conflict", "resume"}) EXPECT_GT(coverage[event], 0) << event;
}

}  // namespace
}  // namespace libra::storage
