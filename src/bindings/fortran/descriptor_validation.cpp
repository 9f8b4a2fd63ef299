#include "bindings/fortran/descriptor_validation.h"

#include <pthread.h>

#include <cstring>
#include <span>

#include "base/address_space.h"
#include "base/error.h"

namespace libra::bindings::fortran {
namespace {

constexpr std::size_t kHeaderSize = offsetof(NativeDescriptor, span);
constexpr std::int64_t kAddressSpaceSize = std::int64_t{1} << 57;

struct AddressRange {
  bool contains(std::uintptr_t address) const { return address >= begin && address < end; }

  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
};

AddressRange find_thread_stack() {
  pthread_attr_t attributes;
  if (::pthread_getattr_np(::pthread_self(), &attributes) != 0) return {};
  void* address = nullptr;
  std::size_t byte_count = 0;
  ::pthread_attr_getstack(&attributes, &address, &byte_count);
  ::pthread_attr_destroy(&attributes);
  return {reinterpret_cast<std::uintptr_t>(address), reinterpret_cast<std::uintptr_t>(address) + byte_count};
}

// With an unlimited stack size, the range of the main thread's stack includes memory into which the heap grows.
bool is_in_caller_frame(std::uintptr_t address) {
  static thread_local const AddressRange kStack = find_thread_stack();
  const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  return kStack.contains(frame) && AddressRange{frame, kStack.end}.contains(address);
}

// The argument may be a buffer that is shorter than the header.
[[gnu::no_sanitize("address", "thread")]] bool has_valid_header(const NativeDescriptor* array) {
  constexpr int kComplexType = 4, kLastType = 15, kLastVersion = 1;
  constexpr std::size_t kMaxNumberSize = 32, kMaxElementSize = std::size_t{1} << 40;
  if (array->version < 0 || array->version > kLastVersion || array->attribute != 0) return false;
  if (array->rank < 0 || array->rank > kMaxArrayRank || array->type < 1 || array->type > kLastType) return false;
  return array->type <= kComplexType ? array->element_size - 1 < kMaxNumberSize : array->element_size < kMaxElementSize;
}

[[gnu::no_sanitize("address", "thread")]] std::uintptr_t read_word(std::uintptr_t address) {
  return is_range_mapped(address, sizeof(std::uintptr_t)) ? *reinterpret_cast<const std::uintptr_t*>(address) : 0;
}

// Returns the number of bytes from the base that a pointer to components with this descriptor would certainly cover.
// gfortran computes the base of a section of such a pointer with the element size, so it is too low.
__int128_t count_spanned_bytes(const NativeDescriptor& array) {
  const auto element_size = static_cast<std::ptrdiff_t>(array.element_size);
  __int128_t distance = 0;
  for (const auto& [stride, lower_bound, upper_bound] : std::span(array.dimensions, array.rank)) {
    const std::ptrdiff_t unit = stride < 0 ? element_size - array.span : array.span;
    distance += __int128_t{upper_bound - lower_bound} * stride * unit;
  }
  return distance == 0 ? array.span : distance + element_size;
}

// Whether `address` is what glibc's malloc returns for `byte_count` bytes, with fewer than `size_limit` usable ones.
bool is_heap_block(std::uintptr_t address, std::size_t byte_count, std::size_t size_limit) {
  constexpr std::uintptr_t kAlignment = 16, kWordSize = 8, kMinChunkSize = 32;
  constexpr std::uintptr_t kFlagMask = 7, kPreviousInUseFlag = 1, kMappedFlag = 2;
  if (address % kAlignment != 0) return false;
  const std::uintptr_t header = read_word(address - kWordSize), chunk_size = header & ~kFlagMask;
  const std::uintptr_t needed_size = std::max(kMinChunkSize, (byte_count + kWordSize + kAlignment - 1) & -kAlignment);
  if (chunk_size < needed_size || chunk_size % kAlignment != 0 || chunk_size - kWordSize >= size_limit) return false;
  if ((header & kMappedFlag) != 0) {
    const std::uintptr_t page_size = get_page_size();
    return address % page_size == kAlignment && chunk_size % page_size == 0 && chunk_size <= needed_size + page_size;
  }
  if (chunk_size >= needed_size + kMinChunkSize) return false;
  const std::uintptr_t next_chunk = address - kAlignment + chunk_size, next_header = read_word(next_chunk + kWordSize);
  const std::uintptr_t next_size = next_header & ~kFlagMask;
  return (next_header & (kPreviousInUseFlag | kMappedFlag)) == kPreviousInUseFlag && next_size % kAlignment == 0 &&
         next_size >= kMinChunkSize && is_range_mapped(next_chunk, next_size);
}

}  // namespace

bool is_descriptor(const NativeDescriptor* argument) {
  const auto address = reinterpret_cast<std::uintptr_t>(argument);
  if (address % alignof(NativeDescriptor) != 0) return false;
  if (is_in_caller_frame(address)) return has_valid_header(argument);
  if (!is_range_mapped(address, kHeaderSize) || !has_valid_header(argument)) return false;
  const std::uintptr_t base = read_word(address);
  return base == 0 || is_range_mapped(base, 1) || is_range_mapped(base - 1, 1);
}

const NativeDescriptor* resolve_span(const NativeDescriptor& array, NativeDescriptor& storage, const char* parameter) {
  std::memcpy(&storage, &array, offsetof(NativeDescriptor, dimensions) + array.rank * sizeof(array.dimensions[0]));
  storage.span = static_cast<std::ptrdiff_t>(array.element_size);
  const auto base = reinterpret_cast<std::uintptr_t>(array.base);
  const std::int64_t byte_count = count_bytes(storage);
  if (byte_count <= 0 || array.span >= kAddressSpaceSize) return &storage;
  const __int128_t spanned_size = count_spanned_bytes(array);
  if (spanned_size >= kAddressSpaceSize || !is_range_mapped(base, spanned_size)) return &storage;
  // An intrinsic allocates exactly its result. A single element at the start of an allocation has the right base.
  const std::size_t size_limit = byte_count == storage.span ? SIZE_MAX : static_cast<std::size_t>(spanned_size);
  if (is_contiguous(storage) && is_heap_block(base, byte_count, size_limit)) return &storage;
  throw_error(ErrorClass::kBuffer,
              "{} has elements of {} bytes at a distance of {}, and gfortran does not pass the layout of a pointer to "
              "components reliably; copy them to an array of their own. If it is part of an array that an intrinsic "
              "such as RESHAPE allocated, the distance is undefined; ALLOCATE the array and assign with x(:) = ...",
              parameter, array.element_size, array.span);
}

}  // namespace libra::bindings::fortran
