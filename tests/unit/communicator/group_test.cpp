// Checks groups against a model that stores the world ranks in a vector.
#include <gmock/gmock.h>

#include <algorithm>
#include <climits>

#include "communicator/group_operations.h"
#include "support/error_matcher.h"
#include "support/property.h"

namespace libra {
namespace {

using Model = std::vector<int>;

constexpr int kWorldSize = 96;

int find_in_model(const Model& model, int world_rank) {
  const auto member = std::find(model.begin(), model.end(), world_rank);
  return member == model.end() ? kUndefined : static_cast<int>(member - model.begin());
}

int draw_int(int minimum, int maximum) { return static_cast<int>(draw_integer(minimum, maximum)); }

// Concatenates strided runs, which may be short or interleave, so that both regular and irregular groups occur.
Model generate_model(int world_size) {
  Model model;
  for (int run_count = world_size == 0 ? 0 : draw_int(0, 12); run_count > 0; --run_count) {
    const int stride = draw_int(-5, 5);
    int world_rank = draw_int(0, world_size - 1);
    for (int count = draw_int(1, 20); count > 0 && world_rank >= 0 && world_rank < world_size; --count) {
      if (find_in_model(model, world_rank) == kUndefined) model.push_back(world_rank);
      world_rank += stride;
    }
  }
  return model;
}

Model filter_model(Model model, const Model& other, bool is_in_other) {
  std::erase_if(model, [&](int world_rank) { return (find_in_model(other, world_rank) != kUndefined) != is_in_other; });
  return model;
}

void assert_group_equals(const Group& group, const Model& model) {
  RC_ASSERT(group.get_size() == std::ssize(model));
  RC_ASSERT(group.list_world_ranks() == model);
  for (int rank = 0; rank < group.get_size(); ++rank) RC_ASSERT(group.get_world_rank(rank) == model[rank]);
  for (int world_rank = -2; world_rank < kWorldSize + 2; ++world_rank) {
    RC_ASSERT(group.find_rank(world_rank) == find_in_model(model, world_rank));
  }
}

TEST(Group, SetOperationsMatchTheModel) {
  check_property(500, [] {
    const Model first = generate_model(kWorldSize);
    const Model second = generate_model(kWorldSize);
    Model united = first;
    for (const int world_rank : filter_model(second, first, false)) united.push_back(world_rank);
    assert_group_equals(*unite_groups(Group(first), Group(second)), united);
    assert_group_equals(*intersect_groups(Group(first), Group(second)), filter_model(first, second, true));
    assert_group_equals(*subtract_groups(Group(first), Group(second)), filter_model(first, second, false));
  });
}

TEST(Group, InclusionAndExclusionMatchTheModel) {
  check_property(500, [] {
    const Model model = generate_model(kWorldSize);
    const std::vector<int> ranks = generate_model(static_cast<int>(model.size()));
    Model included = ranks;
    for (int& rank : included) rank = model[rank];
    assert_group_equals(*include_ranks(Group(model), ranks), included);
    assert_group_equals(*exclude_ranks(Group(model), ranks), filter_model(model, included, false));
  });
}

TEST(Group, TranslationMatchesTheModel) {
  check_property(500, [] {
    const Model source = generate_model(kWorldSize);
    const Model target = generate_model(kWorldSize);
    std::vector<int> ranks = generate_model(static_cast<int>(source.size()));
    std::vector<int> expected_ranks = ranks;
    for (int& rank : expected_ranks) rank = find_in_model(target, source[rank]);
    ranks.push_back(kProcNull);
    expected_ranks.push_back(kProcNull);
    RC_ASSERT(translate_ranks(Group(source), ranks, Group(target)) == expected_ranks);
  });
}

TEST(Group, ComparisonMatchesTheModel) {
  check_property(500, [] {
    const int world_size = draw_int(1, 5);
    const Model first = generate_model(world_size);
    const Model second = generate_model(world_size);
    const bool is_similar = std::is_permutation(first.begin(), first.end(), second.begin(), second.end());
    const Comparison unidentical = is_similar ? Comparison::kSimilar : Comparison::kUnequal;
    RC_ASSERT(compare_groups(Group(first), Group(second)) == (first == second ? Comparison::kIdentical : unidentical));
  });
}

TEST(Group, StridedConstructorEqualsTheList) {
  check_property(500, [] {
    const int stride = *rc::gen::element(-3, -1, 1, 4);
    Model model(draw_int(0, 10));
    for (int rank = 0; rank < std::ssize(model); ++rank) model[rank] = 40 + rank * stride;
    const Group group(40, stride, static_cast<int>(model.size()));
    assert_group_equals(group, model);
    RC_ASSERT(compare_groups(group, Group(model)) == Comparison::kIdentical);
  });
}

TEST(Group, RegularSubsetsOfALargeWorldTakeFewRanges) {
  const Group world(0, 1, 16000);
  const std::vector<RankTriplet> reversed_column{{15999, 0, -125}};
  EXPECT_EQ(include_ranks(world, expand_triplets(world, reversed_column))->get_ranges().size(), 1);
  EXPECT_EQ(exclude_ranks(world, std::vector{77, 9000})->get_ranges().size(), 3);
}

TEST(Group, ExpandsTripletsInOrder) {
  const std::vector<RankTriplet> triplets{{0, 5, 2}, {9, 6, -2}, {1, 1, INT_MIN}, {3, 100, 200}};
  EXPECT_THAT(expand_triplets(Group(0, 1, 10), triplets), testing::ElementsAre(0, 2, 4, 9, 7, 1, 3));
}

TEST(Group, RejectsInvalidRanks) {
  const Group group(0, 1, 4);
  EXPECT_THAT([&] { include_ranks(group, std::vector{0, 4}); }, throws_error(ErrorClass::kRank, "ranks[1]"));
  EXPECT_THAT(
      [&] {
        exclude_ranks(group, std::vector{2, 2});
      },
      throws_error(ErrorClass::kRank, "rank 2 is listed twice"));
  EXPECT_THAT([&] { translate_ranks(group, std::vector{-1}, group); }, throws_error(ErrorClass::kRank, "ranks1[0]"));
}

TEST(Group, RejectsInvalidTriplets) {
  const auto expand = [](RankTriplet triplet) { return [=] { expand_triplets(Group(0, 1, 4), {&triplet, 1}); }; };
  EXPECT_THAT(expand({0, 3, 0}), throws_error(ErrorClass::kArgument, "stride=0"));
  EXPECT_THAT(expand({0, 3, -1}), throws_error(ErrorClass::kArgument, "stride=-1"));
  EXPECT_THAT(expand({0, INT_MAX, 1}), throws_error(ErrorClass::kRank, "ranges[0]"));
  EXPECT_THAT(expand({INT_MAX, INT_MIN, INT_MIN}), throws_error(ErrorClass::kRank, "ranges[0]"));
}

}  // namespace
}  // namespace libra
