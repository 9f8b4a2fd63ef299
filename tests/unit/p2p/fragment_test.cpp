#include <gtest/gtest.h>

#include "datatype/constructors.h"
#include "p2p/fragment_reader.h"
#include "p2p/fragment_writer.h"
#include "unit/p2p/local_node.h"

namespace libra {
namespace {

// The writer's first fragments try both kinds of store.
void check_round_trip(std::int64_t block_size, std::int64_t gap_size, std::size_t fragment_size, bool exceeds_cache) {
  const std::int64_t stride = block_size + gap_size;
  const std::int64_t block_count = 400'000 / stride;
  const Ref<Datatype> type = create_vector_type(block_count, block_size, stride, get_predefined_type(TypeId::kByte));
  Bytes source = create_payload(block_count * stride, 1);
  Bytes expected(source.size());
  for (std::size_t offset = 0; offset < source.size(); offset += stride) {
    std::copy_n(&source[offset], block_size, &expected[offset]);
  }
  Bytes received(source.size());
  Bytes storage(fragment_size);
  FragmentWriter writer;
  for (std::int64_t offset = 0; offset < type->get_size(); offset += std::ssize(storage)) {
    const MutableByteView fragment(storage.data(), std::min(std::ssize(storage), type->get_size() - offset));
    writer.write({source.data(), 1, type.get()}, offset, fragment);
    read_fragment(fragment, {received.data(), 1, type.get()}, offset, exceeds_cache);
  }
  EXPECT_TRUE(received == expected) << "block_size=" << block_size << " gap_size=" << gap_size
                                    << " fragment_size=" << fragment_size << " exceeds_cache=" << exceeds_cache;
}

TEST(Fragments, ArriveUnchangedWithEveryKindOfCopy) {
  for (const std::int64_t block_size : {8, 100, 2048, 5001}) {
    for (const std::int64_t gap_size : {0, 13}) {
      for (const std::size_t fragment_size : {1023, 1024, 8192, 8193, 65'536}) {
        check_round_trip(block_size, gap_size, fragment_size, false);
        check_round_trip(block_size, gap_size, fragment_size, true);
      }
    }
  }
}

}  // namespace
}  // namespace libra
