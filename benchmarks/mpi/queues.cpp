// Long queues at rank 0: the time of one match, and the memory that a flood of unexpected messages takes.
#include <chrono>
#include <fstream>
#include <thread>

#include "cases.h"
#include "common/buffer.h"

namespace benchmarks {
namespace {

// Rank 1 sends the tags in descending order and rank 0 receives them in ascending order, the worst case of a list.
class MatchRound {
 public:
  MatchRound(int depth, bool is_posted, int source)
      : depth_(depth), is_posted_(is_posted), source_(source), words_(depth), requests_(depth), statuses_(depth) {}

  void send_messages(double first_word) {
    receive_signal(0);
    for (int tag = depth_ - 1; tag >= 0; --tag) {
      words_[tag] = first_word + tag;
      MPI_Isend(&words_[tag], 1, MPI_DOUBLE, 0, tag, MPI_COMM_WORLD, &requests_[tag]);
    }
    if (!is_posted_) send_signal(0);
    MPI_Waitall(depth_, requests_.data(), statuses_.data());
  }

  // Returns the seconds per message. For posted receives that includes the transfer.
  double receive_messages() {
    for (int tag = 0; is_posted_ && tag < depth_; ++tag) {
      MPI_Irecv(&words_[tag], 1, MPI_DOUBLE, source_, tag, MPI_COMM_WORLD, &requests_[tag]);
    }
    send_signal(1);
    if (!is_posted_) receive_signal(1);
    const double start_s = get_time_s();
    if (is_posted_) MPI_Waitall(depth_, requests_.data(), statuses_.data());
    for (int tag = 0; !is_posted_ && tag < depth_; ++tag) {
      MPI_Recv(&words_[tag], 1, MPI_DOUBLE, source_, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return (get_time_s() - start_s) / depth_;
  }

  std::int64_t count_mismatches(double first_word) const {
    std::int64_t mismatch_count = 0;
    for (int tag = 0; tag < depth_; ++tag) mismatch_count += words_[tag] != first_word + tag;
    return mismatch_count;
  }

 private:
  void send_signal(int peer) const { MPI_Send(nullptr, 0, MPI_BYTE, peer, depth_, MPI_COMM_WORLD); }
  void receive_signal(int peer) const {
    MPI_Recv(nullptr, 0, MPI_BYTE, peer, depth_, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }

  int depth_;
  bool is_posted_;
  int source_;
  Buffer words_;
  std::vector<MPI_Request> requests_;
  std::vector<MPI_Status> statuses_;
};

void run_match(Trial& trial) {
  trial.require_rank_count(2);
  const int depth = trial.parse_positive_count();
  const bool is_posted = trial.parse_choice({"posted", "unexpected"}) == "posted";
  MatchRound round(depth, is_posted, trial.parse_choice({"exact", "wildcard"}) == "exact" ? 1 : MPI_ANY_SOURCE);
  std::vector<double> match_times_s;
  trial.measure_mean_us([&](const Step& step) {
    const double first_word = Payload(step, 0).get_word(0);
    if (trial.get_rank() == 1) round.send_messages(first_word);
    if (trial.get_rank() != 0) return;
    match_times_s.push_back(round.receive_messages());
    trial.add_errors(round.count_mismatches(first_word));
  });
  if (trial.get_rank() == 0) trial.record_metric("match_ns", 1e9 * compute_quantile(match_times_s, 0.5));
}

double read_peak_resident_mib() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  double peak_kib = 0;
  status >> peak_kib;
  return peak_kib / 1024;
}

// Sleeps, and then lets the library make progress without receiving anything.
void delay_receiver(double duration_s) {
  constexpr int kUnusedTag = 1;
  std::this_thread::sleep_for(std::chrono::duration<double>(4 * duration_s));
  int is_found = 0;
  for (const double deadline_s = get_time_s() + 2 * duration_s; get_time_s() < deadline_s;) {
    MPI_Iprobe(1, kUnusedTag, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
  }
}

// The peak covers the life of the process, so this case needs a job of its own.
void run_incast(Trial& trial) {
  trial.require_rank_count(2);
  const Buffer buffer(trial.parse_byte_count_as_words());
  const std::int64_t message_count = trial.parse_count();
  const auto get_payload = [&](int source, std::int64_t index) {
    return Payload({index, trial.get_seed(), true}, source);
  };
  std::vector<int> received_counts(trial.get_rank_count());
  const double initial_peak_mib = read_peak_resident_mib();
  MPI_Barrier(MPI_COMM_WORLD);
  if (trial.get_rank() != 0) {
    for (int index = 0; index < message_count; ++index) {
      get_payload(trial.get_rank(), index).write_words(buffer.get_words());
      MPI_Send(buffer.data(), buffer.size(), MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    }
    return;
  }
  delay_receiver(trial.get_duration_s());
  const double start_s = get_time_s();
  for (std::int64_t index = 0; index < message_count * (trial.get_rank_count() - 1); ++index) {
    MPI_Status status;
    MPI_Recv(buffer.data(), buffer.size(), MPI_DOUBLE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
    const Payload expected = get_payload(status.MPI_SOURCE, received_counts[status.MPI_SOURCE]++);
    trial.add_errors(expected.count_mismatches(buffer.get_words()));
  }
  trial.record_metric("receive_ms", 1e3 * (get_time_s() - start_s));
  trial.record_metric("growth_mib", read_peak_resident_mib() - initial_peak_mib);
}

}  // namespace

CaseTable get_queue_cases() { return {{"match", run_match}, {"incast", run_incast}}; }

}  // namespace benchmarks
