#include "datatype/external32.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/floating_point_scope.h"
#include "datatype/basic_type.h"
#include "datatype/checked_size.h"
#include "datatype/number_types.h"

namespace libra {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::int64_t kChunkSize = 4 * kKiB;

// Consecutive numbers of one basic type in the packed stream. A complex element is two numbers.
struct NumberChunk {
  const BasicType& type;
  std::int64_t byte_offset;
  MutableByteView native;

  int get_native_size() const { return type.size / type.get_component_count(); }
  int get_external_size() const { return type.external_size / type.get_component_count(); }
};

// Calls `visit` for each chunk of a stream, in order, with scratch memory for its native bytes.
template <typename Visitor>
class ChunkIterator {
 public:
  explicit ChunkIterator(Visitor visit) : visit_(visit) {}

  void visit_instances(const Datatype& type, std::int64_t count) {
    const std::vector<SignatureRun>& signature = type.get_map().signature;
    if (type.get_size() == 0) return;
    if (signature.empty()) return visit_basic_elements(*find_basic_type(type.get_id()), count * type.get_size());
    if (signature.size() == 1) return visit_instances(*signature[0].type, count * signature[0].count);
    for (std::int64_t index = 0; index < count; ++index) {
      for (const SignatureRun& run : signature) visit_instances(*run.type, run.count);
    }
  }

 private:
  void visit_basic_elements(const BasicType& type, std::int64_t byte_count) {
    for (const std::int64_t end = byte_offset_ + byte_count; byte_offset_ < end;) {
      const std::int64_t size = std::min(kChunkSize, end - byte_offset_);
      visit_(NumberChunk{type, byte_offset_, MutableByteView(storage_.data(), size)});
      byte_offset_ += size;
    }
  }

  Visitor visit_;
  std::int64_t byte_offset_ = 0;
  std::array<std::byte, kChunkSize> storage_;
};

bool is_extended(const BasicType& type) {
  return type.type_class == TypeClass::kExtendedReal || type.type_class == TypeClass::kExtendedComplex;
}

template <typename From, typename To>
void convert_in_place(MutableByteView numbers) {
  const FloatingPointScope scope;
  for (std::size_t offset = 0; offset < numbers.size(); offset += sizeof(long double)) {
    store_number(&numbers[offset], static_cast<To>(load_number<From>(&numbers[offset])));
  }
}

// The byte that extends the low `size` bytes of an integer without changing its value.
std::byte get_extension_byte(const BasicType& type, const std::byte* number, int size) {
  return type.type_class == TypeClass::kSigned && number[size - 1] >= std::byte{0x80} ? std::byte{0xff} : std::byte{0};
}

void check_value_fits(const NumberChunk& chunk, const std::byte* number) {
  const std::byte extension = get_extension_byte(chunk.type, number, chunk.get_external_size());
  const std::byte* const end = number + chunk.get_native_size();
  if (std::all_of(number + chunk.get_external_size(), end, [&](std::byte byte) { return byte == extension; })) return;
  throw_error(ErrorClass::kValueTooLarge, "the {} at packed offset {} does not fit its {} bytes in external32",
              chunk.type.name, chunk.byte_offset + (number - chunk.native.data()), chunk.type.external_size);
}

template <typename Word>
void swap_words(const std::byte* input, std::size_t byte_count, std::byte* output) {
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(Word)) {
    const std::uint64_t swapped = __builtin_bswap64(load_number<Word>(input + offset));
    store_number(output + offset, static_cast<Word>(swapped >> (64 - 8 * sizeof(Word))));
  }
}

// Converts the common numbers, which differ only in their byte order, and returns false for others.
bool try_swap_chunk(const NumberChunk& chunk, const std::byte* input, std::byte* output) {
  const int size = chunk.get_native_size();
  if (size != chunk.get_external_size() || (size != 4 && size != 8)) return false;
  (size == 4 ? swap_words<std::uint32_t> : swap_words<std::uint64_t>)(input, chunk.native.size(), output);
  return true;
}

std::byte* encode_chunk(const NumberChunk& chunk, std::byte* external) {
  if (try_swap_chunk(chunk, chunk.native.data(), external)) return external + chunk.native.size();
  if (is_extended(chunk.type)) convert_in_place<long double, Binary128>(chunk.native);
  for (std::size_t offset = 0; offset < chunk.native.size(); offset += chunk.get_native_size()) {
    std::byte* const number = &chunk.native[offset];
    check_value_fits(chunk, number);
    external = std::reverse_copy(number, number + chunk.get_external_size(), external);
  }
  return external;
}

const std::byte* decode_chunk(const std::byte* external, const NumberChunk& chunk) {
  if (try_swap_chunk(chunk, external, chunk.native.data())) return external + chunk.native.size();
  const int size = chunk.get_external_size();
  for (std::size_t offset = 0; offset < chunk.native.size(); offset += chunk.get_native_size(), external += size) {
    std::byte* const number = &chunk.native[offset];
    std::reverse_copy(external, external + size, number);
    std::fill(number + size, number + chunk.get_native_size(), get_extension_byte(chunk.type, number, size));
  }
  if (is_extended(chunk.type)) convert_in_place<Binary128, long double>(chunk.native);
  return external;
}

}  // namespace

std::int64_t get_external32_size(const Datatype& type, std::int64_t count) {
  return multiply_sizes(count, type.get_map().external_size);
}

void pack_external32(const TypedBuffer& buffer, std::byte* external) {
  ChunkIterator iterator([&](const NumberChunk& chunk) {
    buffer.pack(chunk.byte_offset, chunk.native);
    external = encode_chunk(chunk, external);
  });
  iterator.visit_instances(*buffer.type, buffer.count);
}

void unpack_external32(const std::byte* external, const TypedBuffer& buffer, std::int64_t max_byte_count) {
  ChunkIterator iterator([&](NumberChunk chunk) {
    if (chunk.byte_offset >= max_byte_count) return;
    chunk.native = chunk.native.first(std::min(std::ssize(chunk.native), max_byte_count - chunk.byte_offset));
    external = decode_chunk(external, chunk);
    buffer.unpack(chunk.byte_offset, chunk.native);
  });
  iterator.visit_instances(*buffer.type, buffer.count);
}

}  // namespace libra
