// Records that model ranks send to output servers in every step. The last eighth of the ranks are servers, and every
// eleventh model rank sends 16 times as many records as the others.
#pragma once

#include "common/buffer.h"
#include "trial.h"

namespace benchmarks {

class OutputTraffic {
 public:
  explicit OutputTraffic(const Trial& trial);

  bool is_server() const { return rank_ >= client_count_; }

  // A client computes between these two calls.
  void start_sends(const Step& step);
  void finish_sends();

  // Receives as many records as the server's clients send per step, in order of arrival. Returns the wrong words.
  std::int64_t receive_records(const Step& step);

 private:
  int get_server(int client) const { return client_count_ + client % (rank_count_ - client_count_); }
  int count_records(int client) const;
  int count_words(int client, int record) const;
  Payload get_payload(const Step& step, int client, int record) const { return {step, record * rank_count_ + client}; }

  int rank_;
  int rank_count_;
  int client_count_;
  std::uint64_t seed_;
  std::vector<Buffer> buffers_;
  std::vector<MPI_Request> requests_;
  std::vector<MPI_Status> statuses_;
  std::vector<std::int64_t> received_counts_;
  int records_per_step_ = 0;
};

}  // namespace benchmarks
