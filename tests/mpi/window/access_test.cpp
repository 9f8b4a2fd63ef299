#include <algorithm>
#include <array>
#include <numeric>
#include <random>

#include "mpi/window/fixture.h"

namespace libra::test {
namespace {

using testing::Each;
using testing::ElementsAre;

// A datatype of `count` longs, and their indices.
struct RandomLayout {
  RandomLayout(std::mt19937& random, int count) : indices(count) {
    const unsigned shape = random() % 4;
    std::vector<int> lengths, starts;
    for (int position = 0, index = static_cast<int>(random() % 3); position < count;) {
      const int length = std::min(count - position, shape == 0 ? count : shape == 3 ? 1 + int(random() % 5) : 1);
      starts.push_back(index);
      lengths.push_back(length);
      std::iota(indices.begin() + position, indices.begin() + position + length, index);
      position += length;
      index += length + (shape == 1 ? 1 : static_cast<int>(random() % 3));
    }
    MPI_Type_indexed(static_cast<int>(starts.size()), lengths.data(), starts.data(), MPI_LONG, &type);
    MPI_Type_commit(&type);
  }

  std::vector<int> indices;
  MPI_Datatype type = MPI_DATATYPE_NULL;
};

// Each rank is the only origin of the next one, and keeps a model of its elements.
TEST_P(WindowTest, RandomAccessesMatchAModel) {
  constexpr int kMaxCount = 40'000;
  constexpr int kBufferCount = 3 * kMaxCount + 10;
  create_window(kBufferCount);
  std::mt19937 random(rank_ + 100 * GetParam());
  std::vector<long> model(kBufferCount), input(kBufferCount), result(kBufferCount);
  MPI_Win_lock_all(0, window_);
  for (int step = 0; step < 120; ++step) {
    const int count = 1 + static_cast<int>(random() % std::array{4, 40, 3000, kMaxCount}[step % 4]);
    RandomLayout from(random, count), to(random, count), back(random, count);
    const int first = static_cast<int>(random() % 5);
    const MPI_Aint displacement = locate(next_, first);
    for (const int index : from.indices) input[index] = static_cast<long>(random());
    std::vector<long> expected_result = result;
    const unsigned kind = random() % 6;
    MPI_Op operation = std::array{MPI_REPLACE, MPI_NO_OP, MPI_SUM, MPI_SUM, MPI_REPLACE, MPI_NO_OP}[kind];
    if (kind == 0) MPI_Put(input.data(), 1, from.type, next_, displacement, 1, to.type, window_);
    if (kind == 1) MPI_Get(result.data(), 1, back.type, next_, displacement, 1, to.type, window_);
    if (kind == 2) MPI_Accumulate(input.data(), 1, from.type, next_, displacement, 1, to.type, operation, window_);
    if (kind > 2) {
      MPI_Get_accumulate(input.data(), 1, from.type, result.data(), 1, back.type, next_, displacement, 1, to.type,
                         operation, window_);
    }
    for (RandomLayout* layout : {&from, &to, &back}) MPI_Type_free(&layout->type);
    for (int position = 0; position < count; ++position) {
      long& element = model[first + to.indices[position]];
      if (kind != 0 && kind != 2) expected_result[back.indices[position]] = element;
      if (operation != MPI_NO_OP) element = input[from.indices[position]] + (operation == MPI_SUM ? element : 0);
    }
    MPI_Win_flush(next_, window_);
    EXPECT_TRUE(result == expected_result) << "step " << step << ", kind " << kind << ", count " << count;
  }
  MPI_Win_unlock_all(window_);
  MPI_Sendrecv_replace(model.data(), kBufferCount, MPI_LONG, next_, 0, previous_, 0, communicator_, MPI_STATUS_IGNORE);
  EXPECT_TRUE(read_elements() == model);
}

TEST_P(WindowTest, AccessesBeyondTheAllowanceArrive) {
  constexpr int kCount = 1'500'000;
  create_window(kCount);
  std::vector<long> values(kCount), copy(kCount);
  std::iota(values.begin(), values.end(), rank_);
  MPI_Win_fence(0, window_);
  MPI_Put(values.data(), kCount, MPI_LONG, next_, locate(next_, 0), kCount, MPI_LONG, window_);
  MPI_Win_fence(0, window_);
  MPI_Get(copy.data(), kCount, MPI_LONG, next_, locate(next_, 0), kCount, MPI_LONG, window_);
  MPI_Win_fence(0, window_);
  EXPECT_TRUE(copy == values);
  EXPECT_EQ(elements_.back(), previous_ + kCount - 1);
}

TEST_P(WindowTest, ManyShortAccessesToAllRanksArrive) {
  constexpr int kCount = 20'000;
  create_window(kCount);
  std::vector<long> previous_values(kCount, -1);
  const long one = 1;
  MPI_Win_fence(0, window_);
  for (int index = 0; index < kCount; ++index) {
    for (int rank = 0; rank < size_; ++rank)
      MPI_Accumulate(&one, 1, MPI_LONG, rank, locate(rank, index), 1, MPI_LONG, MPI_SUM, window_);
  }
  MPI_Win_fence(0, window_);
  for (int index = 0; index < kCount; ++index)
    MPI_Get(&previous_values[index], 1, MPI_LONG, next_, locate(next_, index), 1, MPI_LONG, window_);
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window_);
  EXPECT_THAT(previous_values, Each(size_));
}

// Single elements and whole arrays are updated at once, directly and through the target.
TEST_P(WindowTest, ConcurrentAccumulationsLoseNoUpdate) {
  constexpr int kCount = 3000;
  constexpr int kStepCount = 100;
  create_window(kCount + 1);
  const std::vector<long> ones(kCount, 1);
  std::vector<long> tickets(kStepCount);
  MPI_Win_lock_all(0, window_);
  for (long& ticket : tickets) {
    MPI_Accumulate(ones.data(), kCount, MPI_LONG, 0, locate(0, 0), kCount, MPI_LONG, MPI_SUM, window_);
    MPI_Fetch_and_op(ones.data(), &ticket, MPI_LONG, 0, locate(0, 0), MPI_SUM, window_);
    for (long expected = -1, found = 0; found != expected; MPI_Win_flush(0, window_)) {
      expected = found;
      const long value = expected + 1;
      MPI_Compare_and_swap(&value, &expected, &found, MPI_LONG, 0, locate(0, kCount), window_);
    }
  }
  MPI_Win_unlock_all(window_);
  std::vector<long> all_tickets(std::size_t{kStepCount} * size_);
  MPI_Allgather(tickets.data(), kStepCount, MPI_LONG, all_tickets.data(), kStepCount, MPI_LONG, communicator_);
  std::ranges::sort(all_tickets);
  EXPECT_EQ(std::ranges::adjacent_find(all_tickets), all_tickets.end());
  std::vector<long> expected(kCount + 1, rank_ == 0 ? kStepCount * size_ : 0);
  expected[0] *= 2;
  EXPECT_TRUE(read_elements() == expected);
}

TEST_P(WindowTest, AccumulationsOfOneOriginStayInOrder) {
  constexpr int kCount = 20'000;
  create_window(kCount);
  const std::vector<long> fives(kCount, 5);
  long value = 3, seen = 0;
  MPI_Win_lock(MPI_LOCK_SHARED, next_, 0, window_);
  MPI_Accumulate(fives.data(), kCount, MPI_LONG, next_, locate(next_, 0), kCount, MPI_LONG, MPI_REPLACE, window_);
  MPI_Accumulate(&value, 1, MPI_LONG, next_, locate(next_, kCount - 1), 1, MPI_LONG, MPI_PROD, window_);
  MPI_Accumulate(fives.data(), kCount, MPI_LONG, next_, locate(next_, 0), kCount, MPI_LONG, MPI_SUM, window_);
  MPI_Get_accumulate(nullptr, -1, MPI_DATATYPE_NULL, &seen, 1, MPI_LONG, next_, locate(next_, kCount - 1), 1, MPI_LONG,
                     MPI_NO_OP, window_);
  MPI_Fetch_and_op(&value, &value, MPI_LONG, next_, locate(next_, 0), MPI_SUM, window_);
  MPI_Win_unlock(next_, window_);
  EXPECT_THAT((std::array{seen, value, read_elements()[0]}), ElementsAre(20, 10, 13));
}

TEST_P(WindowTest, PairsWithPaddingAccumulate) {
  struct Pair {
    double value;
    int index;
  };
  constexpr int kCount = 9000;
  create_window(2 * kCount);
  std::vector<Pair> pairs(kCount);
  for (int index = 0; index < kCount; ++index) pairs[index] = {1.0 + (index + rank_) % size_, rank_};
  MPI_Win_fence(0, window_);
  MPI_Accumulate(pairs.data(), kCount, MPI_DOUBLE_INT, 0, locate(0, 0), kCount, MPI_DOUBLE_INT, MPI_MAXLOC, window_);
  MPI_Win_fence(0, window_);
  MPI_Get(pairs.data(), kCount, MPI_DOUBLE_INT, 0, locate(0, 0), kCount, MPI_DOUBLE_INT, window_);
  MPI_Win_fence(0, window_);
  for (int index = 0; index < kCount; ++index)
    ASSERT_EQ(std::pair(pairs[index].value, pairs[index].index), std::pair(1.0 * size_, size_ - 1 - index % size_));
}

TEST_P(WindowTest, RequestsCompleteWithoutAFlush) {
  create_window(2);
  long value = rank_ + 1, fetched = 0, read = 0;
  std::array<MPI_Request, 2> requests{};
  MPI_Win_lock_all(0, window_);
  MPI_Rput(&value, 1, MPI_LONG, next_, locate(next_, 0), 1, MPI_LONG, window_, &requests[0]);
  MPI_Raccumulate(&value, 1, MPI_LONG, next_, locate(next_, 1), 1, MPI_LONG, MPI_SUM, window_, &requests[1]);
  MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE);
  value = 100;
  MPI_Win_flush_all(window_);
  MPI_Rget(&read, 1, MPI_LONG, next_, locate(next_, 0), 1, MPI_LONG, window_, &requests[0]);
  MPI_Rget_accumulate(&value, 1, MPI_LONG, &fetched, 1, MPI_LONG, next_, locate(next_, 1), 1, MPI_LONG, MPI_SUM,
                      window_, &requests[1]);
  for (int is_complete = 0; is_complete == 0;) MPI_Testall(2, requests.data(), &is_complete, MPI_STATUSES_IGNORE);
  EXPECT_THAT((std::array{read, fetched}), Each(rank_ + 1));
  MPI_Win_unlock_all(window_);
  EXPECT_THAT(read_elements(), ElementsAre(previous_ + 1, previous_ + 101));
}

TEST_P(WindowTest, EmptyAccessesAndNullTargetsDoNothing) {
  create_window(rank_ % 2);
  long value = 7;
  MPI_Win_fence(0, window_);
  MPI_Put(nullptr, 0, MPI_LONG, next_, 1000, 0, MPI_LONG, window_);
  MPI_Get(&value, 1, MPI_LONG, MPI_PROC_NULL, 0, 1, MPI_LONG, window_);
  MPI_Fetch_and_op(&value, &value, MPI_LONG, MPI_PROC_NULL, 0, MPI_SUM, window_);
  MPI_Win_fence(0, window_);
  EXPECT_EQ(value, 7);
  EXPECT_THAT(read_elements(), Each(0));
}

}  // namespace
}  // namespace libra::test
