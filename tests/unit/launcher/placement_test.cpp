#include <gmock/gmock.h>

#include "launcher/job_plan.h"
#include "launcher/pmi_client.h"

namespace libra {
namespace {

JobPlan plan_command(const std::string& options, const std::vector<Host>& slurm_hosts = {}) {
  return plan_job(parse_command_line(split_text("mpiexec " + options + " program", " ")), {slurm_hosts});
}

TEST(JobPlan, PlacesRanksOnHosts) {
  for (const auto& [options, rank_counts] :
       std::vector<std::pair<std::string, std::vector<int>>>{{"--hosts a:2,b:3", {2, 3}},
                                                             {"--hosts a,b,c -n 8", {3, 3, 2}},
                                                             {"--hosts a:4,b:4,c:4 -n 5", {4, 1}},
                                                             {"--hosts a:1,b:3 -n 10", {3, 7}},
                                                             {"--hosts a,b,c -ppn 4", {4, 4, 4}},
                                                             {"--hosts a,b,c -ppn 4 -n 6", {3, 3}},
                                                             {"--hosts a,b,c -ppn 2 --spare-nodes 1", {2, 2}}}) {
    EXPECT_EQ(plan_command(options).job.placement, Placement(rank_counts)) << options;
  }
}

TEST(JobPlan, TakesSparesFromTheHostsAfterThoseWithRanks) {
  EXPECT_THAT(plan_command("--hosts a,b,c,d -n 2 --spare-nodes 1").host_names, testing::ElementsAre("a", "b", "c"));
}

TEST(JobPlan, UsesAnAllocationOnlyWithoutAnotherMode) {
  const std::vector<Host> allocation{{"a", 2}, {"b", 2}};
  EXPECT_EQ(plan_command("", allocation).mode, LaunchMode::kSlurm);
  EXPECT_EQ(plan_command("--virtual-nodes 2", allocation).mode, LaunchMode::kLocal);
  EXPECT_EQ(plan_command("--hosts a", allocation).mode, LaunchMode::kSsh);
}

TEST(JobPlan, RestartsByDefaultOnlyWithCheckpoints) {
  EXPECT_EQ(plan_command("").job.max_restarts, 0);
  EXPECT_EQ(plan_command("--checkpoint-dir d").job.max_restarts, 3);
  EXPECT_EQ(plan_command("--checkpoint-dir d --max-restarts 0").job.max_restarts, 0);
}

TEST(JobPlan, QuotesTheResumeCommand) {
  EXPECT_EQ(
      parse_command_line({"mpirun", "--resume", "--checkpoint-dir", "a b", "p", "it's", "--resume"}).job.resume_command,
      R"(mpirun --resume --checkpoint-dir 'a b' p 'it'\''s' --resume)");
}

TEST(ProcessMapping, AcceptsBlocksOnly) {
  EXPECT_EQ(parse_process_mapping("(vector,(0,2,3),(2,1,2))", 8), Placement({3, 3, 2}));
  EXPECT_EQ(parse_process_mapping("(vector,(0,1,1))", 4), Placement({4}));
  EXPECT_THROW(parse_process_mapping("(vector,(0,2,1))", 4), Error);
  EXPECT_THROW(parse_process_mapping("(vector,(0,2))", 4), Error);
}

}  // namespace
}  // namespace libra
