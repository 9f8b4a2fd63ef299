// Random datatypes against the naive type map of reference_type.h.

#include <algorithm>
#include <random>

#include "datatype/element_count.h"
#include "datatype/external32.h"
#include "datatype/typed_buffer.h"
#include "support/property.h"
#include "unit/datatype/reference_type.h"

namespace libra {
namespace {

constexpr int kCaseCount = 3000;
constexpr int kMaxDepth = 4;
constexpr std::int64_t kMaxBufferSize = kMiB;

Bytes draw_bytes(std::size_t size) {
  std::minstd_rand random(draw_integer(1, 1000));
  Bytes bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random() >> 8);
  return bytes;
}

// Random contents in exactly the range that get_data_range gives, so that a sanitizer sees any access outside it.
struct TestBuffer {
  GeneratedType type = draw_type(kMaxDepth);
  std::int64_t count = draw_integer(0, 7) < 7 ? draw_integer(1, 3) : draw_integer(0, 20);
  ByteRange range = type.actual->get_data_range(count);
  Bytes memory;
  std::vector<std::int64_t> displacements;

  TestBuffer() {
    RC_PRE(std::max(range.size, count * type.actual->get_size()) <= kMaxBufferSize);
    memory = draw_bytes(range.size);
    displacements = type.expected.list_byte_displacements(count);
  }

  TypedBuffer get_view() { return {offset_address(memory.data(), -range.offset), count, type.actual.get()}; }

  Bytes pack_naively() const {
    Bytes stream;
    for (const std::int64_t displacement : displacements) stream.push_back(memory.at(displacement - range.offset));
    return stream;
  }

  // The memory after `stream` is unpacked at the start of the buffer.
  Bytes unpack_naively(const Bytes& stream) const {
    Bytes result = memory;
    for (std::size_t index = 0; index < std::min(stream.size(), displacements.size()); ++index) {
      result.at(displacements[index] - range.offset) = stream[index];
    }
    return result;
  }
};

// Consecutive fragments that start and end at arbitrary bytes of a stream.
std::vector<ByteRange> draw_fragments(std::int64_t size) {
  std::vector<std::int64_t> ends{size};
  for (std::int64_t count = draw_integer(0, 5); count > 0; --count) ends.push_back(draw_integer(0, size));
  std::sort(ends.begin(), ends.end());
  std::vector<ByteRange> fragments;
  std::int64_t offset = 0;
  for (const std::int64_t end : ends) {
    fragments.push_back({offset, end - offset});
    offset = end;
  }
  return fragments;
}

TEST(TypeProperty, SizeAndBoundsMatchReference) {
  check_property(kCaseCount, [] {
    const auto [actual, expected] = draw_type(kMaxDepth);
    const ReferenceType::Bounds true_bounds = expected.get_true_bounds();
    RC_ASSERT(actual->get_size() == std::ssize(expected.list_byte_displacements(1)));
    RC_ASSERT(actual->get_lower_bound() == expected.get_bounds().lower);
    RC_ASSERT(actual->get_extent() == expected.get_extent());
    RC_ASSERT(actual->get_true_lower_bound() == true_bounds.lower);
    RC_ASSERT(actual->get_true_extent() == true_bounds.upper - true_bounds.lower);
  });
}

TEST(TypeProperty, PackedFragmentsMatchNaivePacker) {
  check_property(kCaseCount, [] {
    TestBuffer buffer;
    const Bytes expected = buffer.pack_naively();
    for (const auto [offset, size] : draw_fragments(std::ssize(expected))) {
      Bytes fragment(size);
      buffer.get_view().pack(offset, fragment);
      RC_ASSERT(std::equal(fragment.begin(), fragment.end(), expected.begin() + offset));
    }
  });
}

TEST(TypeProperty, UnpackingWritesOnlyTheSelectedBytes) {
  check_property(kCaseCount, [] {
    TestBuffer buffer;
    const Bytes stream = draw_bytes(draw_integer(0, std::ssize(buffer.displacements)));
    const Bytes expected = buffer.unpack_naively(stream);
    for (const auto [offset, size] : draw_fragments(std::ssize(stream))) {
      buffer.get_view().unpack(offset, ByteView(stream).subspan(offset, size));
    }
    RC_ASSERT(std::ranges::equal(buffer.memory, expected));
  });
}

TEST(TypeProperty, CopyEqualsPackThenUnpack) {
  check_property(kCaseCount, [] {
    TestBuffer source;
    TestBuffer destination;
    const Bytes expected = destination.unpack_naively(source.pack_naively());
    copy_typed_buffer(source.get_view(), destination.get_view());
    RC_ASSERT(std::ranges::equal(destination.memory, expected));
  });
}

TEST(TypeProperty, ElementCountsMatchReference) {
  check_property(kCaseCount, [] {
    const GeneratedType type = draw_type(kMaxDepth);
    const std::vector<ReferenceType::Element>& elements = type.expected.elements;
    RC_PRE(!elements.empty());
    const std::int64_t element_count = draw_integer(0, 3 * std::ssize(elements));
    std::int64_t byte_count = 0;
    for (std::int64_t index = 0; index < element_count; ++index) byte_count += elements[index % elements.size()].size;
    RC_ASSERT(count_element_bytes(*type.actual, element_count) == byte_count);
    RC_ASSERT(count_basic_elements(*type.actual, byte_count).value_or(-1) == element_count);
    RC_ASSERT(count_instances(*type.actual, byte_count).has_value() == (element_count % elements.size() == 0));
    const bool is_next_element_one_byte = elements[element_count % elements.size()].size == 1;
    RC_ASSERT(count_basic_elements(*type.actual, byte_count + 1).has_value() == is_next_element_one_byte);
  });
}

TEST(TypeProperty, External32ReversesTheBytesOfEachElement) {
  check_property(kCaseCount, [] {
    TestBuffer buffer;
    const std::vector<ReferenceType::Element>& elements = buffer.type.expected.elements;
    RC_PRE(buffer.type.expected.alignment < 16);  // A long double also changes its format.
    Bytes expected = buffer.pack_naively();
    std::size_t index = 0;
    for (auto element = expected.begin(); element != expected.end();
         element += elements[index++ % elements.size()].size) {
      std::reverse(element, element + elements[index % elements.size()].size);
    }
    Bytes external(get_external32_size(*buffer.type.actual, buffer.count));
    pack_external32(buffer.get_view(), external.data());
    RC_ASSERT(std::ranges::equal(external, expected));
    const Bytes stream = buffer.pack_naively();
    std::ranges::fill(buffer.memory, std::byte{0});
    unpack_external32(external.data(), buffer.get_view());
    RC_ASSERT(std::ranges::equal(buffer.pack_naively(), stream));
  });
}

}  // namespace
}  // namespace libra
