// Runs random workloads with the real preloaded library on a real file system, and kills them, their rollbacks and the
// pruning between two random system calls. After a complete rollback the tree must be that of the checkpoint.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>

#include "base/memory_mapping.h"
#include "file_journal/node_state.h"
#include "file_journal/retention.h"
#include "file_journal/rollback.h"
#include "simulation/file_journal/system_call_filter.h"
#include "simulation/file_journal/traced_process.h"
#include "simulation/framework/seeds.h"

namespace libra::file_journal {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSeries = 0x5e;

// By relative path, the type and the contents.
using Tree = std::map<std::string, std::string>;

std::string describe_entry(const fs::directory_entry& entry) {
  if (entry.is_symlink()) return "link to " + fs::read_symlink(entry).string();
  if (entry.is_directory()) return "directory";
  std::ostringstream contents;
  contents << std::ifstream(entry.path()).rdbuf();
  return "file:" + contents.str();
}

Tree read_tree(const fs::path& directory) {
  Tree tree;
  for (auto entry = fs::recursive_directory_iterator(directory); entry != end(entry); ++entry) {
    if (entry->path().filename().string().starts_with(kRootPrefix)) {
      entry.disable_recursion_pending();
    } else {
      tree[entry->path().lexically_relative(directory)] = describe_entry(*entry);
    }
  }
  return tree;
}

void check_exit_status(const TracedProcess& process, int expected_status, const char* name) {
  if (process.get_exit_status() != expected_status)
    throw_error(ErrorClass::kOther, "the {} has exit status {}", name, process.get_exit_status());
}

void compare_trees(Tree tree, Tree expected_tree) {
  for (const auto& [path, description] : tree) expected_tree.try_emplace(path, "missing");
  for (const auto& [path, expected] : expected_tree) {
    const std::string& description = tree.try_emplace(path, "missing").first->second;
    if (description != expected)
      throw_error(ErrorClass::kOther, "wrong rollback: {} is {:.5} ({} bytes), not {:.5} ({} bytes)", path, description,
                  description.size(), expected, expected.size());
  }
}

struct Checkpoint {
  History history;
  Tree tree;
};

void move_last(std::vector<Checkpoint>& source, std::vector<Checkpoint>& destination) {
  destination.push_back(source.back());
  source.pop_back();
}

class SimulatedJob {
 public:
  explicit SimulatedJob(unsigned seed)
      : random_(seed),
        has_hard_links_(seed % 5 != 0),
        directory_(fs::canonical(testing::TempDir()) / format_text("libra-file-journal-{}", ::getpid())),
        location_{kSeries, directory_ / "work", directory_ / "checkpoints"} {
    fs::remove_all(directory_);
    fs::create_directories(directory_ / "work/d");
    fs::create_directories(location_.checkpoint_directory);
    std::ofstream(directory_ / "work/a") << std::string(400'000, 'i');
    std::ofstream(directory_ / "work/d/b") << "input";
    checkpoints_.push_back({History(), read_tree(location_.working_directory)});
  }
  ~SimulatedJob() { fs::remove_all(directory_); }

  void run_attempt() {
    const FileDescriptor state_file = create_state();
    const int boundary_count = draw(4);
    const int seed = draw(1 << 30);
    {
      TracedProcess rank([&] { return execute_workload(state_file.get(), seed, boundary_count); });
      for (int boundary = 1; boundary <= boundary_count; ++boundary) {
        rank.run_until_stop();
        check_exit_status(rank, -1, "rank");
        if (draw(4) == 0) continue;  // The save fails.
        checkpoints_.push_back({checkpoints_.back().history, read_tree(location_.working_directory)});
        checkpoints_.back().history.last_boundaries[generation_] = boundary;
        given_up_checkpoints_.clear();
      }
      if (rank.run_system_calls(draw(1500))) check_exit_status(rank, 0, "rank");
    }
    if (checkpoints_.size() > 2 && given_up_checkpoints_.empty() && draw(2) == 0) prune_journal();
    ++generation_;
  }

  void roll_back() {
    const Tree final_tree = read_tree(location_.working_directory);
    for (int call_count = draw(300);; call_count += draw(600), ++generation_) {
      // Without hard links a restored file has another inode, which the records of an earlier checkpoint refuse.
      if (checkpoints_.size() > 1 && has_hard_links_ && draw(6) == 0) move_last(checkpoints_, given_up_checkpoints_);
      if (!given_up_checkpoints_.empty() && draw(6) == 0) move_last(given_up_checkpoints_, checkpoints_);
      TracedProcess agent([this] { return run_rollback(); });
      if (!agent.run_system_calls(call_count)) continue;
      check_exit_status(agent, 0, "rollback");
      break;
    }
    compare_trees(read_tree(location_.working_directory), checkpoints_.back().tree);
    check_nothing_is_lost(final_tree);
  }

 private:
  int draw(int limit) { return static_cast<int>(random_() % limit); }

  FileDescriptor create_state() const {
    FileDescriptor file = create_memory_file(kStateFileName, sizeof(NodeState));
    const MemoryMapping mapping(file.get(), 0, sizeof(NodeState));
    auto& state = *reinterpret_cast<NodeState*>(mapping.get_bytes().data());
    state.magic = NodeState::kMagic;
    state.series = kSeries;
    state.generation = generation_;
    location_.working_directory.copy(state.working_directory, PATH_MAX);
    location_.checkpoint_directory.copy(state.checkpoint_directory, PATH_MAX);
    return file;
  }

  int execute_workload(int state_descriptor, int seed, int boundary_count) const {
    const fs::path program = fs::read_symlink("/proc/self/exe").replace_filename("file_workload");
    ::setenv("LD_PRELOAD", (program.parent_path() / "../../lib/libra_file_journal.so").c_str(), 1);
    ::setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 1);
    ::setenv(kStateVariable, format_text("{}:0", ::dup(state_descriptor)).c_str(), 1);
    fs::current_path(location_.working_directory);
    return ::execl(program.c_str(), program.c_str(), std::to_string(seed).c_str(),
                   std::to_string(boundary_count).c_str(), has_hard_links_ ? "1" : "0", nullptr);
  }

  int run_rollback() const {
    disable_syncs();
    try {
      for (const RootDirectory& root : find_roots(location_))
        Rollback(root, {location_, checkpoints_.back().history, generation_, true, "", !given_up_checkpoints_.empty()})
            .apply();
    } catch (const Error& error) {
      std::fprintf(stderr, "%s\n", error.what());
      return 1;
    }
    return 0;
  }

  void prune_journal() {
    checkpoints_.erase(checkpoints_.begin(), checkpoints_.end() - 2);
    const Interval oldest_boundary = checkpoints_.front().history.get_boundary();
    TracedProcess agent([&] {
      disable_syncs();
      for (const RootDirectory& root : find_roots(location_)) prune_root(root, oldest_boundary);
      return 0;
    });
    agent.run_system_calls(draw(600));
  }

  // A file that a rollback has only lengthened has lost nothing.
  void check_nothing_is_lost(const Tree& final_tree) const {
    std::vector<fs::path> directories = {location_.working_directory};
    for (const RootDirectory& root : find_roots(location_)) {
      for (const Interval entry : root.list_entries(kRemovedPrefix))
        directories.emplace_back(root.get_path(kRemovedPrefix, entry));
    }
    std::vector<std::string> kept_contents = {"file:"};
    for (const fs::path& directory : directories) {
      for (const auto& [path, contents] : read_tree(directory)) kept_contents.push_back(contents);
    }
    for (const auto& entry : final_tree) {
      const auto has_contents = [&](const std::string& contents) { return contents.starts_with(entry.second); };
      if (entry.second.starts_with("file:") && std::ranges::none_of(kept_contents, has_contents))
        throw_error(ErrorClass::kOther, "lost data: {} had {} bytes", entry.first, entry.second.size());
    }
  }

  std::mt19937 random_;
  bool has_hard_links_;
  fs::path directory_;
  JobLocation location_;
  std::uint32_t generation_ = 1;
  std::vector<Checkpoint> checkpoints_;           // the kept ones, which may start with the job's start
  std::vector<Checkpoint> given_up_checkpoints_;  // newest first
};

void run_job(std::uint64_t seed) {
  SimulatedJob job(seed);
  for (int attempt = 0; attempt < 4; ++attempt) {
    job.run_attempt();
    job.roll_back();
  }
}

TEST(History, CompleteOneExcludesAnAttemptThatEndedBeforeTheFirstCheckpoint) {
  History history;
  history.last_boundaries[2] = 1;
  EXPECT_TRUE(history.includes({1, 0}));
  history.is_complete = true;
  EXPECT_FALSE(history.includes({1, 0}));
  EXPECT_TRUE(history.includes({2, 0}));
  EXPECT_FALSE(history.includes({2, 1}));
}

TEST(SeededCrashes, RollbackRestoresTheCheckpointAndLosesNothing) {
  if (!TracedProcess::is_tracing_allowed()) GTEST_SKIP() << "ptrace is not allowed";
  simulation::run_seeds(20, run_job);
}

TEST(SeededCrashes, ADuplicateDescriptorMayEndTheAppendMode) {
  if (!TracedProcess::is_tracing_allowed()) GTEST_SKIP() << "ptrace is not allowed";
  run_job(1037);
}

TEST(SeededCrashes, AFormerNameOfAFileMayNameAnother) {
  if (!TracedProcess::is_tracing_allowed()) GTEST_SKIP() << "ptrace is not allowed";
  run_job(6856);
}

TEST(SeededCrashes, ARollbackMayBeKilledWhileItDeletesIntervals) {
  if (!TracedProcess::is_tracing_allowed()) GTEST_SKIP() << "ptrace is not allowed";
  run_job(1435);
}

}  // namespace
}  // namespace libra::file_journal
