// Jobs whose ranks compute and then all wait for the slowest, observed by the real progress monitors.
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "base/format.h"
#include "progress/progress_monitor.h"

namespace libra {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kRanksPerNode = 2;
constexpr int kRadix = 8;
constexpr Duration kSampleInterval = 103ms;
constexpr double kFaultTimeS = 100;

// Returns the seconds that `rank` computes in the step that starts at `time_s`.
using WorkModel = std::function<double(int rank, double time_s)>;

class SimulatedJob {
 public:
  SimulatedJob(int node_count, WorkModel model, Duration timeout = {})
      : model_(std::move(model)), end_times_s_(static_cast<std::size_t>(node_count) * kRanksPerNode) {
    const Placement placement = Placement::create_even(node_count * kRanksPerNode, node_count);
    for (int index = 0; index < node_count; ++index) {
      const auto send_to_parent = [this, index](const ProgressSummary& summary) {
        max_message_size = std::max(max_message_size, encode(summary).size());
        monitors_[(index - 1) / kRadix].handle_summary(index, summary);
      };
      monitors_.emplace_back(
          placement, index, timeout,
          ProgressMonitor::Handlers{send_to_parent, [](int node_index) { return format_text("node {}", node_index); },
                                    [this](const std::string& text) { record_report(text); },
                                    [this](const std::vector<int>&, const std::string& text) { record_report(text); }});
    }
  }

  // Parents take their samples first, which gives the longest delay.
  void run_until(double end_time_s) {
    for (; time_s_ < end_time_s; time_s_ += convert_to_seconds(kSampleInterval)) {
      while (step_end_time_s_ <= time_s_) start_step();
      heartbeat_count_ += is_suspended ? 0 : 1;
      for (int index = 0; index < std::ssize(monitors_); ++index) {
        std::array<RankSample, kRanksPerNode> samples;
        for (int local_index = 0; local_index < kRanksPerNode; ++local_index) {
          const bool is_waiting = time_s_ >= end_times_s_[index * kRanksPerNode + local_index];
          samples[local_index] = {2 * step_count_ + (is_waiting ? 1 : 0), heartbeat_count_, is_waiting};
        }
        monitors_[index].record_samples(samples, kSampleInterval);
      }
    }
  }

  std::vector<std::string> reports;
  double last_report_time_s = 0;
  std::size_t max_message_size = 0;
  bool is_suspended = false;

 private:
  void start_step() {
    const double start_time_s = step_end_time_s_;
    for (int rank = 0; rank < std::ssize(end_times_s_); ++rank) {
      end_times_s_[rank] = start_time_s + model_(rank, start_time_s) * noise_(random_);
      step_end_time_s_ = std::max(step_end_time_s_, end_times_s_[rank]);
    }
    ++step_count_;
    // Even the slowest rank waits briefly, and then answers a pending query.
    for (int rank = 0; rank < std::ssize(end_times_s_); ++rank)
      monitors_[rank / kRanksPerNode].record_wait(rank % kRanksPerNode);
  }

  void record_report(const std::string& text) {
    reports.push_back(text);
    last_report_time_s = time_s_;
  }

  WorkModel model_;
  std::mt19937 random_{1};
  std::uniform_real_distribution<double> noise_{0.95, 1.05};
  std::deque<ProgressMonitor> monitors_;
  std::vector<double> end_times_s_;
  double time_s_ = 0;
  double step_end_time_s_ = 0;
  std::uint64_t step_count_ = 0;
  std::uint64_t heartbeat_count_ = 0;
};

WorkModel create_slow_node_model(int node_index, double step_s, double factor, double start_time_s = kFaultTimeS) {
  return [=](int rank, double time_s) {
    return rank / kRanksPerNode == node_index && time_s >= start_time_s ? step_s * factor : step_s;
  };
}

WorkModel create_endless_loop_model(int looping_rank) {
  return [=](int rank, double time_s) { return rank == looping_rank && time_s >= kFaultTimeS ? 1e9 : 1; };
}

TEST(Progress, ASlowNodeIsNamedOnceWithin60Seconds) {
  for (const int node_count : {2, 6, 512}) {
    for (const auto& [step_s, factor] : {std::pair(0.25, 2.0), {1.8, 2}, {0.25, 10}, {1.8, 10}, {1.8, 15}}) {
      SCOPED_TRACE(format_text("{} nodes, step {} s, factor {}", node_count, step_s, factor));
      SimulatedJob job(node_count, create_slow_node_model(node_count - 1, step_s, factor));
      job.run_until(300);
      EXPECT_THAT(job.reports, ElementsAre(HasSubstr(format_text("on node {}, busy", node_count - 1))));
      EXPECT_GT(job.last_report_time_s, kFaultTimeS);
      EXPECT_LT(job.last_report_time_s, kFaultTimeS + 60);
    }
  }
}

TEST(Progress, ANodeThatIsManyTimesSlowerFromTheStartIsNamed) {
  SimulatedJob job(6, create_slow_node_model(3, 0.25, 5, 0));
  job.run_until(60);
  EXPECT_THAT(job.reports, ElementsAre(HasSubstr("note: the job waits for ranks 6-7 on node 3")));
}

TEST(Progress, AFixedImbalanceAndACommonSlowdownGetNoNote) {
  const WorkModel common_slowdown = [](int, double time_s) { return time_s < kFaultTimeS ? 1 : 10; };
  for (const WorkModel& model : {create_slow_node_model(3, 1, 3, 0), common_slowdown}) {
    SimulatedJob job(6, model);
    job.run_until(3000);
    EXPECT_THAT(job.reports, IsEmpty());
  }
}

TEST(Progress, RegularSerialPhasesGetOneNoteAtMost) {
  for (const double phase_s : {5, 15, 25, 35, 50, 300}) {
    SCOPED_TRACE(phase_s);
    int step_count = 0;
    SimulatedJob job(6, [&](int rank, double) { return rank == 0 && ++step_count % 100 == 0 ? phase_s : 1; });
    job.run_until(3000);
    EXPECT_EQ(job.reports.size(), phase_s > 40 ? 1 : 0);
    EXPECT_THAT(job.reports, testing::Each(testing::StartsWith("note: the job has waited")));
  }
}

TEST(Progress, AnEndlessLoopIsNamedWithin60SecondsInMessagesOfBoundedSize) {
  SimulatedJob job(4096, create_endless_loop_model(8191));
  job.run_until(kFaultTimeS + 60);
  EXPECT_THAT(job.reports, ElementsAre(HasSubstr("the job has waited 40 s for rank 8191 on node 4095, outside MPI")));
  EXPECT_LT(job.max_message_size, 4096);
}

TEST(Progress, AnEndlessLoopAfterASerialPhaseGetsAnotherNote) {
  SimulatedJob job(6, [](int rank, double time_s) {
    return rank != 0 ? 1 : time_s == 0 ? 50 : time_s > 100 ? 1e9 : 1;
  });
  job.run_until(200);
  EXPECT_THAT(job.reports, ElementsAre(HasSubstr("rank 0"), HasSubstr("rank 0")));
}

TEST(Progress, TheTimeoutFailsOnlyARankThatTheJobWaitsFor) {
  SimulatedJob stalled_job(6, create_endless_loop_model(7), 20s);
  stalled_job.run_until(kFaultTimeS + 20);
  EXPECT_THAT(stalled_job.reports, IsEmpty());
  stalled_job.run_until(kFaultTimeS + 28);
  EXPECT_THAT(stalled_job.reports, ElementsAre(HasSubstr("rank 7 failed: outside MPI for --progress-timeout of 20 s")));

  SimulatedJob computing_job(
      6, [](int rank, double) { return rank == 0 ? 1 : 3600; }, 20s);
  computing_job.run_until(3000);
  EXPECT_THAT(computing_job.reports, IsEmpty());
}

TEST(Progress, ASuspensionDoesNotCountAgainstTheTimeout) {
  SimulatedJob job(6, create_endless_loop_model(7), 20s);
  job.run_until(kFaultTimeS + 5);
  job.is_suspended = true;
  job.run_until(1000);
  job.is_suspended = false;
  job.run_until(1010);
  EXPECT_THAT(job.reports, IsEmpty());
}

}  // namespace
}  // namespace libra
