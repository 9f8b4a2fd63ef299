// Runs a test of a collective on several communicators, in the three call modes and with two buffer layouts.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {

using Values = std::vector<std::uint64_t>;

inline constexpr std::uint64_t kUnwritten = 0xdeadbeef;

// Values that differ for all arguments.
Values create_values(int source, int destination, int count);

// A buffer of 64-bit elements, each followed by stride - 1 words that no call may write.
class Buffer {
 public:
  Buffer(int count, int stride) : stride_(stride), words_(static_cast<std::size_t>(count) * stride, kUnwritten) {}
  Buffer(const Values& values, int stride) : Buffer(static_cast<int>(values.size()), stride) { write(0, values); }

  void* get_base() { return words_.data(); }
  void write(int first_index, const Values& values);
  // Compares the gaps too, and prints only the first difference.
  testing::AssertionResult matches(const Buffer& expected) const;
  testing::AssertionResult matches(const Values& expected) const { return matches(Buffer(expected, stride_)); }

 private:
  int stride_;
  Values words_;
};

// The arguments of a buffer with one block per peer.
struct BlockLayout {
  std::vector<int> counts;
  std::vector<int> displacements;
  int total_count = 0;

  static BlockLayout create_uniform(int block_count, int count);
  // The blocks are in descending order, with gaps between them.
  static BlockLayout create_reversed(const std::vector<int>& counts);
};

enum class Shape { kWorld, kShuffled, kSplit, kSelf, kIntercommunicator };
enum class Mode { kBlocking, kNonblocking, kPersistent };

// A subset or permutation of the world, or an intercommunicator between two uneven parts of it.
MPI_Comm create_communicator(Shape shape);

// Makes the calls after which a communicator sets that stage up.
void enable_shared_memory_stage(MPI_Comm communicator);

class CollectiveTest : public testing::TestWithParam<std::tuple<Shape, Mode, int>> {
 public:
  static std::vector<ParamType> list_parameters(bool includes_intercommunicator);
  static std::string format_parameter(const testing::TestParamInfo<ParamType>& info);

 protected:
  void SetUp() override;
  void TearDown() override;

  // The root argument of this rank for each tested root.
  std::vector<int> list_roots() const;
  bool is_root(int root) const { return root == (is_intercommunicator_ ? MPI_ROOT : rank_); }
  // Whether this rank sends a block to the root in a gather.
  static bool is_leaf(int root) { return root >= 0; }
  // The values of "is in place" that the communicator allows.
  std::vector<bool> list_in_place_choices() const {
    return is_intercommunicator_ ? std::vector{false} : std::vector{false, true};
  }

  // Calls the function of the test's mode, with the communicator as the last common argument.
  template <typename Blocking, typename Nonblocking, typename Persistent, typename... Arguments>
  void run_call(Blocking blocking, Nonblocking nonblocking, Persistent persistent, Arguments... arguments) const {
    MPI_Request request = MPI_REQUEST_NULL;
    switch (std::get<Mode>(GetParam())) {
      case Mode::kBlocking:
        blocking(arguments..., communicator_);
        return;
      case Mode::kNonblocking:
        nonblocking(arguments..., communicator_, &request);
        break;
      case Mode::kPersistent:
        persistent(arguments..., communicator_, MPI_INFO_NULL, &request);
        MPI_Start(&request);
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  }

  const bool is_intercommunicator_ = std::get<Shape>(GetParam()) == Shape::kIntercommunicator;
  const int stride_ = std::get<int>(GetParam());
  MPI_Comm communicator_ = MPI_COMM_NULL;
  MPI_Datatype type_ = MPI_UINT64_T;  // One element of a Buffer with stride_.
  int rank_ = 0;
  int size_ = 0;
  int peer_count_ = 0;
};

}  // namespace libra::test
