// Explicit packing. Each function that takes a position returns the next one.
#pragma once

#include <string_view>

#include "datatype/typed_buffer.h"

namespace libra::bindings {

std::int64_t pack_native(const TypedBuffer& input, void* output, std::int64_t output_size, std::int64_t position);
std::int64_t unpack_native(const void* input, std::int64_t input_size, std::int64_t position,
                           const TypedBuffer& output);
std::int64_t get_native_pack_size(std::int64_t count, const Datatype& type);

std::int64_t pack_external(std::string_view representation, const TypedBuffer& input, void* output,
                           std::int64_t output_size, std::int64_t position);
std::int64_t unpack_external(std::string_view representation, const void* input, std::int64_t input_size,
                             std::int64_t position, const TypedBuffer& output);
std::int64_t get_external_pack_size(std::string_view representation, std::int64_t count, const Datatype& type);

}  // namespace libra::bindings
