// Packing is fast only if common datatypes reduce to the simplest loops.

#include <gtest/gtest.h>

#include "datatype/array_types.h"
#include "datatype/constructors.h"

namespace libra {
namespace {

using Kind = LayoutNode::Kind;
using Counts = std::vector<std::int64_t>;

const Datatype& get_double() { return get_predefined_type(TypeId::kDouble); }

void expect_strided_blocks(const Ref<Datatype>& type, std::int64_t count, std::int64_t size, std::int64_t stride) {
  const LayoutNode* node = type->get_layout().node.get();
  ASSERT_NE(node, nullptr);
  EXPECT_EQ(node->kind, Kind::kStrided);
  EXPECT_TRUE(node->child.is_block());
  EXPECT_EQ((Counts{node->count, node->child.size, node->stride}), (Counts{count, size, stride}));
}

TEST(Layout, AdjacentBlocksAreContiguous) {
  EXPECT_TRUE(create_vector_type(5, 3, 24, get_double())->is_contiguous(2));
  EXPECT_TRUE(create_indexed_type(Counts{1, 0, 2}, Counts{8, 100, 16}, get_double())->is_contiguous(2));
}

TEST(Layout, PaddedTypeIsContiguousOnlyOnce) {
  EXPECT_TRUE(get_predefined_type(TypeId::kDoubleInt).is_contiguous(1));
  EXPECT_FALSE(get_predefined_type(TypeId::kDoubleInt).is_contiguous(2));
}

TEST(Layout, WholeFaceOfAnArrayIsOneLoop) {
  const SubarrayDimension dimensions[] = {{10, 1, 0}, {20, 20, 0}, {30, 30, 0}};
  expect_strided_blocks(create_subarray_type(dimensions, ArrayOrder::kFortran, get_double()), 600, 8, 80);
}

TEST(Layout, EvenlySpacedIndicesAreOneLoop) {
  expect_strided_blocks(create_indexed_block_type(2, Counts{8, 72, 136, 200}, get_double()), 4, 16, 64);
}

TEST(Layout, ShortRunsOfIndicesHaveOneBlockSize) {
  const Ref<Datatype> type = create_indexed_type(Counts{1, 3, 2}, Counts{0, 80, 800}, get_double());
  EXPECT_EQ(type->get_layout().node->kind, Kind::kIndexed);
  EXPECT_EQ(type->get_layout().node->offsets, (Counts{0, 80, 88, 96, 800, 808}));
}

TEST(Layout, SizeOfALoopDoesNotDependOnItsCount) {
  constexpr std::int64_t kCount = std::int64_t{1} << 40;
  expect_strided_blocks(create_vector_type(kCount, 1, 16, get_double()), kCount, 8, 16);
}

}  // namespace
}  // namespace libra
