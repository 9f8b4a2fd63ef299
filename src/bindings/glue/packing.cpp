#include "bindings/glue/packing.h"

#include "base/error.h"
#include "datatype/checked_size.h"
#include "datatype/external32.h"

namespace libra::bindings {
namespace {

// Returns `byte_count` bytes at `position` of a packed buffer.
MutableByteView select_packed_range(const char* parameter, const void* buffer, std::int64_t size, std::int64_t position,
                                    std::int64_t byte_count) {
  if (position < 0 || position > size) {
    throw_error(ErrorClass::kArgument, "position = {} is outside {}, which has {} bytes", position, parameter, size);
  }
  if (byte_count > size - position) {
    throw_error(ErrorClass::kTruncate, "{} has {} bytes after position = {}, but the data takes {}", parameter,
                size - position, position, byte_count);
  }
  if (buffer == nullptr && byte_count > 0) throw_error(ErrorClass::kBuffer, "{} is a null pointer", parameter);
  return {offset_address(buffer, position), static_cast<std::size_t>(byte_count)};
}

}  // namespace

std::int64_t pack_native(const TypedBuffer& input, void* output, std::int64_t output_size, std::int64_t position) {
  input.pack(0, select_packed_range("outbuf", output, output_size, position, input.get_byte_count()));
  return position + input.get_byte_count();
}

std::int64_t unpack_native(const void* input, std::int64_t input_size, std::int64_t position,
                           const TypedBuffer& output) {
  output.unpack(0, select_packed_range("inbuf", input, input_size, position, output.get_byte_count()));
  return position + output.get_byte_count();
}

std::int64_t get_native_pack_size(std::int64_t count, const Datatype& type) {
  return multiply_sizes(count, type.get_size());
}

std::int64_t pack_external(std::string_view representation, const TypedBuffer& input, void* output,
                           std::int64_t output_size, std::int64_t position) {
  const std::int64_t byte_count = get_external_pack_size(representation, input.count, *input.type);
  pack_external32(input, select_packed_range("outbuf", output, output_size, position, byte_count).data());
  return position + byte_count;
}

std::int64_t unpack_external(std::string_view representation, const void* input, std::int64_t input_size,
                             std::int64_t position, const TypedBuffer& output) {
  const std::int64_t byte_count = get_external_pack_size(representation, output.count, *output.type);
  unpack_external32(select_packed_range("inbuf", input, input_size, position, byte_count).data(), output);
  return position + byte_count;
}

std::int64_t get_external_pack_size(std::string_view representation, std::int64_t count, const Datatype& type) {
  if (representation != "external32") {
    throw_error(ErrorClass::kArgument, "datarep = \"{}\" is not \"external32\"", representation);
  }
  return get_external32_size(type, count);
}

}  // namespace libra::bindings
