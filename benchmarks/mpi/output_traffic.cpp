#include "output_traffic.h"

namespace benchmarks {
namespace {

constexpr int kRanksPerServer = 8;
constexpr int kBusyClientInterval = 11;
constexpr int kQuietRecordCount = 2;
constexpr int kBusyRecordCount = 16 * kQuietRecordCount;
// Sizes are spread evenly over the octaves from 256 bytes to 128 KiB.
constexpr int kMinimumWordCount = 32;
constexpr int kOctaveCount = 9;

}  // namespace

OutputTraffic::OutputTraffic(const Trial& trial)
    : rank_(trial.get_rank()),
      rank_count_(trial.get_rank_count()),
      client_count_(rank_count_ - std::max(1, rank_count_ / kRanksPerServer)),
      seed_(trial.get_seed()) {
  if (is_server()) {
    buffers_.emplace_back(kMinimumWordCount << kOctaveCount);
    received_counts_.resize(client_count_);
    for (int client = 0; client < client_count_; ++client) {
      if (get_server(client) == rank_) records_per_step_ += count_records(client);
    }
    return;
  }
  for (int record = 0; record < count_records(rank_); ++record) buffers_.emplace_back(count_words(rank_, record));
  requests_.resize(buffers_.size());
  statuses_.resize(buffers_.size());
}

int OutputTraffic::count_records(int client) const {
  return (client + seed_) % kBusyClientInterval == 1 ? kBusyRecordCount : kQuietRecordCount;
}

int OutputTraffic::count_words(int client, int record) const {
  const std::uint64_t hash = compute_hash(seed_, client * kBusyRecordCount + record);
  const int octave_start = kMinimumWordCount << hash % kOctaveCount;
  return octave_start + hash / kOctaveCount % octave_start;
}

void OutputTraffic::start_sends(const Step& step) {
  for (int record = 0; record < std::ssize(buffers_); ++record) {
    const Buffer& buffer = buffers_[record];
    get_payload(step, rank_, record).write_words(buffer.get_words());
    MPI_Isend(buffer.data(), buffer.size(), MPI_DOUBLE, get_server(rank_), record, MPI_COMM_WORLD, &requests_[record]);
  }
}

void OutputTraffic::finish_sends() { MPI_Waitall(requests_.size(), requests_.data(), statuses_.data()); }

std::int64_t OutputTraffic::receive_records(const Step& step) {
  const Buffer& buffer = buffers_.front();
  std::int64_t mismatch_count = 0;
  for (int index = 0; index < records_per_step_; ++index) {
    MPI_Status status;
    int word_count = 0;
    MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, MPI_DOUBLE, &word_count);
    const int client = status.MPI_SOURCE;
    MPI_Recv(buffer.data(), buffer.size(), MPI_DOUBLE, client, status.MPI_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    // A client can be steps ahead of its server, so the record's step follows from the order of its messages.
    const std::int64_t sequence = received_counts_[client]++;
    const int record = sequence % count_records(client);
    const Step record_step{sequence / count_records(client), step.seed, step.is_exhaustive};
    mismatch_count += status.MPI_TAG != record || word_count != count_words(client, record);
    mismatch_count += get_payload(record_step, client, record).count_mismatches(buffer.get_words().first(word_count));
  }
  return mismatch_count;
}

}  // namespace benchmarks
