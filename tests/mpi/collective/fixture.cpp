#include "mpi/collective/fixture.h"

#include <algorithm>
#include <array>

namespace libra::test {
namespace {

MPI_Comm split_world(int color, int key) {
  MPI_Comm communicator = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, color, key, &communicator);
  return communicator;
}

// The smaller part of a split world has the world ranks 0, 3, 6 and so on.
bool is_in_smaller_part() { return get_rank() % 3 == 0; }

}  // namespace

Values create_values(int source, int destination, int count) {
  Values values(count);
  for (int index = 0; index < count; ++index) {
    values[index] = (std::uint64_t{1} + source) << 48 | (std::uint64_t{1} + destination) << 32 | index;
  }
  return values;
}

void Buffer::write(int first_index, const Values& values) {
  for (std::size_t index = 0; index < values.size(); ++index)
    words_.at((first_index + index) * stride_) = values[index];
}

testing::AssertionResult Buffer::matches(const Buffer& expected) const {
  if (words_ == expected.words_) return testing::AssertionSuccess();
  if (words_.size() != expected.words_.size()) return testing::AssertionFailure() << "the sizes differ";
  const auto [word, expected_word] = std::ranges::mismatch(words_, expected.words_);
  return testing::AssertionFailure() << "word " << word - words_.begin() << " of " << words_.size() << " is " << *word
                                     << ", expected " << *expected_word;
}

BlockLayout BlockLayout::create_uniform(int block_count, int count) {
  BlockLayout layout{std::vector<int>(block_count, count), {}, block_count * count};
  for (int index = 0; index < block_count; ++index) layout.displacements.push_back(index * count);
  return layout;
}

BlockLayout BlockLayout::create_reversed(const std::vector<int>& counts) {
  BlockLayout layout{counts, std::vector<int>(counts.size())};
  for (std::size_t index = counts.size(); index-- > 0;) {
    layout.displacements[index] = layout.total_count;
    layout.total_count += counts[index] + 1;
  }
  return layout;
}

MPI_Comm create_communicator(Shape shape) {
  const int rank = get_rank();
  if (shape == Shape::kWorld) return split_world(0, rank);
  if (shape == Shape::kShuffled) return split_world(0, (rank * 7 + 3) % 11);
  if (shape == Shape::kSelf) return split_world(rank, 0);
  MPI_Comm part = split_world(is_in_smaller_part() ? 0 : 1, rank);
  if (shape == Shape::kSplit) return part;
  MPI_Comm intercommunicator = MPI_COMM_NULL;
  MPI_Intercomm_create(part, 0, MPI_COMM_WORLD, is_in_smaller_part() ? 1 : 0, 0, &intercommunicator);
  MPI_Comm_free(&part);
  return intercommunicator;
}

void enable_shared_memory_stage(MPI_Comm communicator) {
  for (int call = 0; call < 10; ++call) MPI_Barrier(communicator);
}

// Blocking calls use the shared-memory stage, and the other two modes share their algorithms.
std::vector<CollectiveTest::ParamType> CollectiveTest::list_parameters(bool includes_intercommunicator) {
  std::vector<ParamType> parameters = {
      {Shape::kWorld, Mode::kBlocking, 1},       {Shape::kWorld, Mode::kNonblocking, 2},
      {Shape::kWorld, Mode::kPersistent, 1},     {Shape::kShuffled, Mode::kBlocking, 1},
      {Shape::kShuffled, Mode::kNonblocking, 1}, {Shape::kSplit, Mode::kBlocking, 2},
      {Shape::kSelf, Mode::kBlocking, 2}};
  if (includes_intercommunicator) {
    parameters.emplace_back(Shape::kIntercommunicator, Mode::kBlocking, 1);
    parameters.emplace_back(Shape::kIntercommunicator, Mode::kPersistent, 2);
  }
  return parameters;
}

std::string CollectiveTest::format_parameter(const testing::TestParamInfo<ParamType>& info) {
  constexpr std::array kShapeNames = {"World", "Shuffled", "Split", "Self", "Intercommunicator"};
  constexpr std::array kModeNames = {"Blocking", "Nonblocking", "Persistent"};
  const auto [shape, mode, stride] = info.param;
  return std::string(kShapeNames.at(static_cast<int>(shape))) + kModeNames.at(static_cast<int>(mode)) +
         (stride > 1 ? "Strided" : "");
}

void CollectiveTest::SetUp() {
  communicator_ = create_communicator(std::get<Shape>(GetParam()));
  rank_ = get_rank(communicator_);
  peer_count_ = size_ = get_size(communicator_);
  if (is_intercommunicator_) MPI_Comm_remote_size(communicator_, &peer_count_);
  enable_shared_memory_stage(communicator_);
  if (stride_ == 1) return;
  MPI_Type_create_resized(MPI_UINT64_T, 0, stride_ * sizeof(std::uint64_t), &type_);
  MPI_Type_commit(&type_);
}

void CollectiveTest::TearDown() {
  if (type_ != MPI_UINT64_T) MPI_Type_free(&type_);
  if (communicator_ != MPI_COMM_NULL) MPI_Comm_free(&communicator_);
}

std::vector<int> CollectiveTest::list_roots() const {
  if (!is_intercommunicator_) return {0, size_ * 2 / 3};
  const int in_root_group = rank_ == size_ - 1 ? MPI_ROOT : MPI_PROC_NULL;
  return is_in_smaller_part() ? std::vector{in_root_group, peer_count_ - 1}
                              : std::vector{peer_count_ - 1, in_root_group};
}

}  // namespace libra::test
