#include "datatype/element_count.h"

#include <algorithm>

#include "datatype/checked_size.h"

namespace libra {
namespace {

using Measure = std::int64_t (*)(const Datatype&);

std::int64_t get_byte_count(const Datatype& type) { return type.get_size(); }
std::int64_t get_element_count(const Datatype& type) { return type.get_map().basic_element_count; }

// Converts the length of a stream from one measure to the other, descending into the instance where it ends.
std::optional<std::int64_t> convert_length(const Datatype& type, std::int64_t length, Measure from, Measure to) {
  if (type.get_size() == 0) return 0;
  std::int64_t result = multiply_sizes(length / from(type), to(type));
  length %= from(type);
  if (length == 0) return result;
  for (const SignatureRun& run : type.get_map().signature) {
    const std::int64_t run_length = std::min(length, run.count * from(*run.type));
    const std::optional<std::int64_t> converted = convert_length(*run.type, run_length, from, to);
    if (!converted) break;
    result = add_sizes(result, *converted);
    length -= run_length;
    if (length == 0) return result;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::int64_t> count_instances(const Datatype& type, std::int64_t byte_count) {
  if (byte_count == 0) return 0;
  if (type.get_size() == 0 || byte_count % type.get_size() != 0) return std::nullopt;
  return byte_count / type.get_size();
}

std::optional<std::int64_t> count_basic_elements(const Datatype& type, std::int64_t byte_count) {
  return convert_length(type, byte_count, get_byte_count, get_element_count);
}

std::int64_t count_element_bytes(const Datatype& type, std::int64_t element_count) {
  return convert_length(type, element_count, get_element_count, get_byte_count).value_or(0);
}

}  // namespace libra
