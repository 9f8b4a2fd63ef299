#include "collective_trial.h"

#include <climits>
#include <stdexcept>

namespace benchmarks {
namespace {

constexpr int kMaximumNeighborCount = 6;
constexpr int kMaximumPersistentRootCount = 8;

// The buffers of one rank. Block B of rank R has the key R + B * rank_count.
class CollectiveData {
 public:
  CollectiveData(const Trial& trial, const Pattern& pattern, int word_count)
      : pattern_(pattern),
        rank_(trial.get_rank()),
        rank_count_(trial.get_rank_count()),
        word_count_(word_count),
        peer_count_(has_neighbors() ? std::min(kMaximumNeighborCount, rank_count_ - 1) : rank_count_),
        send_block_count_(pattern.is_personalized ? peer_count_ : 1),
        receive_block_count_(
            pattern.combination == Combination::kConcatenation && pattern.flow != Flow::kFromRoot ? peer_count_ : 1),
        send_(count_words(send_block_count_)),
        receive_(count_words(receive_block_count_)),
        counts_(peer_count_, word_count),
        datatypes_(peer_count_, MPI_DOUBLE) {
    for (int peer = 0; peer < std::max(send_block_count_, receive_block_count_); ++peer) {
      offsets_.push_back(peer * word_count);
      byte_offsets_.push_back(offsets_.back() * sizeof(double));
      address_offsets_.push_back(byte_offsets_.back());
    }
    if (has_neighbors()) create_neighborhood();
  }
  CollectiveData(const CollectiveData&) = delete;
  ~CollectiveData() {
    if (has_neighbors()) MPI_Comm_free(&communicator_);
  }

  Operands get_operands(int root) const {
    return {send_.data(),         receive_.data(),         word_count_,      root,
            root == rank_,        communicator_,           counts_.data(),   offsets_.data(),
            byte_offsets_.data(), address_offsets_.data(), datatypes_.data()};
  }

  void write_blocks(const Step& step, int root) const {
    if (pattern_.flow == Flow::kFromRoot && rank_ != root) return;
    for (int block = 0; block < send_block_count_; ++block) {
      get_sum(step, rank_, 1, block).write_words(get_block(send_, block));
    }
  }

  std::int64_t count_mismatches(const Step& step, int root) const {
    if (!is_receiver(root)) return 0;
    std::int64_t mismatch_count = 0;
    for (int block = 0; block < receive_block_count_; ++block) {
      mismatch_count += get_expected(step, root, block).count_mismatches(get_block(receive_, block));
    }
    return mismatch_count;
  }

 private:
  bool has_neighbors() const { return pattern_.flow == Flow::kAmongNeighbors; }
  int get_source_neighbor(int index) const { return (rank_ + rank_count_ - index - 1) % rank_count_; }

  bool is_receiver(int root) const {
    if (pattern_.flow == Flow::kToRoot) return rank_ == root;
    if (pattern_.flow == Flow::kFromRoot) return rank_ != root || pattern_.is_personalized;
    return rank_ != 0 || pattern_.combination != Combination::kExclusivePrefix;
  }

  std::size_t count_words(std::size_t block_count) const {
    const std::size_t byte_count = block_count * word_count_ * sizeof(double);
    if (byte_count <= INT_MAX) return block_count * word_count_;
    throw std::invalid_argument("buffer size " + std::to_string(byte_count) + " exceeds INT_MAX");
  }

  std::span<double> get_block(const Buffer& buffer, int block) const {
    return buffer.get_words().subspan(block * word_count_, word_count_);
  }

  // The sum of block `block` over `source_count` consecutive ranks.
  Payload get_sum(const Step& step, std::int64_t first_source, int source_count, std::int64_t block) const {
    const std::int64_t first_key = first_source + block * rank_count_;
    return {step, source_count * (2 * first_key + source_count - 1) / 2, source_count};
  }

  Payload get_expected(const Step& step, int root, int block) const {
    const int source_block = !pattern_.is_personalized ? 0 : has_neighbors() ? block : rank_;
    if (pattern_.combination == Combination::kSum) return get_sum(step, 0, rank_count_, source_block);
    if (pattern_.combination == Combination::kInclusivePrefix) return get_sum(step, 0, rank_ + 1, source_block);
    if (pattern_.combination == Combination::kExclusivePrefix) return get_sum(step, 0, rank_, source_block);
    const int source = pattern_.flow == Flow::kFromRoot ? root : has_neighbors() ? get_source_neighbor(block) : block;
    return get_sum(step, source, 1, source_block);
  }

  void create_neighborhood() {
    std::vector<int> sources;
    std::vector<int> destinations;
    for (int index = 0; index < peer_count_; ++index) {
      sources.push_back(get_source_neighbor(index));
      destinations.push_back((rank_ + index + 1) % rank_count_);
    }
    const std::vector<int> weights(peer_count_, 1);
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, peer_count_, sources.data(), weights.data(), peer_count_,
                                   destinations.data(), weights.data(), MPI_INFO_NULL, 0, &communicator_);
  }

  Pattern pattern_;
  int rank_;
  int rank_count_;
  int word_count_;
  int peer_count_;
  int send_block_count_;
  int receive_block_count_;
  Buffer send_;
  Buffer receive_;
  std::vector<int> counts_;
  std::vector<MPI_Datatype> datatypes_;
  std::vector<int> offsets_;
  std::vector<int> byte_offsets_;
  std::vector<MPI_Aint> address_offsets_;
  MPI_Comm communicator_ = MPI_COMM_WORLD;
};

// The root rotates, which limits how far consecutive calls overlap.
int count_roots(const Pattern& pattern, std::string_view form, int rank_count) {
  if (pattern.flow != Flow::kFromRoot && pattern.flow != Flow::kToRoot) return 1;
  return form == "persistent" ? std::min(rank_count, kMaximumPersistentRootCount) : rank_count;
}

}  // namespace

void measure_collective(Trial& trial, const Pattern& pattern, CallFactory create_call) {
  trial.require_rank_count(2);
  const CollectiveData data(trial, pattern, trial.parse_byte_count_as_words());
  const std::string_view form = trial.parse_choice({"blocking", "nonblocking", "persistent"});
  std::vector<Call> calls(count_roots(pattern, form, trial.get_rank_count()));
  for (int root = 0; root < std::ssize(calls); ++root)
    calls[root] = create_call(CallBinder(form), data.get_operands(root));
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    const int root = step.index % std::ssize(calls);
    data.write_blocks(step, root);
    calls[root]();
    trial.add_errors(data.count_mismatches(step, root));
  });
  trial.record_metric("mean_us", mean_us);
}

}  // namespace benchmarks
