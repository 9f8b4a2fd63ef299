// The formats of data in a file other than that of memory: external32, and those that a program registers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "datatype/typed_buffer.h"

namespace libra::io {

class DataRepresentation : public RefCounted {
 public:
  // The bytes that the elements of one instance take in a file.
  virtual std::int64_t compute_size(const Datatype& type) const;
  // `output` has buffer.count * compute_size(*buffer.type) bytes.
  virtual void encode(const TypedBuffer& buffer, std::byte* output) const = 0;
  // Converts the first `element_count` basic elements.
  virtual void decode(const std::byte* input, const TypedBuffer& buffer, std::int64_t element_count) const = 0;

  // The number of whole basic elements in `byte_count` converted bytes of instances of `type`.
  std::int64_t count_elements(const Datatype& type, std::int64_t byte_count) const;
  // Returns the layout of `type` in a file. Displacements that its constructors took in extents are scaled.
  Ref<const Datatype> create_file_type(const Datatype& type) const;

 protected:
  virtual std::int64_t get_basic_size(const Datatype& basic_type) const = 0;
};

// Returns null for "native" and "internal", which need no conversion. Throws for an unknown name.
Ref<const DataRepresentation> find_data_representation(std::string_view name);
void register_data_representation(std::string_view name, Ref<const DataRepresentation> representation);

}  // namespace libra::io
