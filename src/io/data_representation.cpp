#include "io/data_representation.h"

#include <map>

#include "datatype/array_types.h"
#include "datatype/checked_size.h"
#include "datatype/constructors.h"
#include "datatype/element_count.h"
#include "datatype/external32.h"

namespace libra::io {
namespace {

constexpr std::size_t kMaxNameLength = 127;

class External32 final : public DataRepresentation {
 public:
  std::int64_t compute_size(const Datatype& type) const override { return get_external32_size(type, 1); }
  void encode(const TypedBuffer& buffer, std::byte* output) const override { pack_external32(buffer, output); }
  void decode(const std::byte* input, const TypedBuffer& buffer, std::int64_t element_count) const override {
    unpack_external32(input, buffer, count_element_bytes(*buffer.type, element_count));
  }

 private:
  std::int64_t get_basic_size(const Datatype& basic_type) const override { return compute_size(basic_type); }
};

using Registry = std::map<std::string, Ref<const DataRepresentation>, std::less<>>;

Registry& get_registry() {
  static auto* const registry = new Registry{{"native", {}}, {"internal", {}}, {"external32", make_ref<External32>()}};
  return *registry;
}

// Returns a constructor's arguments in the order of its parameters.
class ContentsReader {
 public:
  using Values = std::vector<std::int64_t>;

  explicit ContentsReader(const TypeContents& contents)
      : integers_(contents.integers),
        wide_values_(contents.large_counts.empty() ? contents.addresses : contents.large_counts),
        is_large_(!contents.large_counts.empty()) {}

  Values read_integers(std::int64_t count) { return take_values(integers_, count); }
  Values read_addresses(std::int64_t count) { return take_values(wide_values_, count); }
  Values read_counts(std::int64_t count) { return is_large_ ? read_addresses(count) : read_integers(count); }

 private:
  template <typename Element>
  static Values take_values(std::span<const Element>& list, std::int64_t count) {
    Values values(list.begin(), list.begin() + count);
    list = list.subspan(count);
    return values;
  }

  std::span<const int> integers_;
  CountSpan wide_values_;
  bool is_large_;
};

Ref<Datatype> rebuild_indexed_type(Combiner combiner, ContentsReader reader, const Datatype& type) {
  const bool has_one_length = combiner == Combiner::kIndexedBlock || combiner == Combiner::kHindexedBlock;
  const bool is_portable = combiner == Combiner::kIndexed || combiner == Combiner::kIndexedBlock;
  const std::int64_t count = reader.read_counts(1)[0];
  const auto lengths = reader.read_counts(has_one_length ? 1 : count);
  auto displacements = is_portable ? reader.read_counts(count) : reader.read_addresses(count);
  if (is_portable) {
    for (std::int64_t& displacement : displacements) displacement = multiply_sizes(displacement, type.get_extent());
  }
  return has_one_length ? create_indexed_block_type(lengths[0], displacements, type)
                        : create_indexed_type(lengths, displacements, type);
}

Ref<Datatype> rebuild_subarray_type(ContentsReader reader, const Datatype& type) {
  const std::int64_t count = reader.read_integers(1)[0];
  const auto sizes = reader.read_counts(3 * count);
  std::vector<SubarrayDimension> dimensions(count);
  for (std::int64_t index = 0; index < count; ++index) {
    dimensions[index] = {sizes[index], sizes[count + index], sizes[2 * count + index]};
  }
  return create_subarray_type(dimensions, static_cast<ArrayOrder>(reader.read_integers(1)[0]), type);
}

Ref<Datatype> rebuild_darray_type(ContentsReader reader, const Datatype& type) {
  const auto header = reader.read_integers(3);
  const std::int64_t count = header[2];
  const auto sizes = reader.read_counts(count);
  const auto rest = reader.read_integers(3 * count + 1);
  std::vector<DistributedDimension> dimensions(count);
  for (std::int64_t index = 0; index < count; ++index) {
    dimensions[index] = {sizes[index], static_cast<Distribution>(rest[index]), static_cast<int>(rest[count + index]),
                         static_cast<int>(rest[2 * count + index])};
  }
  return create_darray_type(header[0], header[1], dimensions, static_cast<ArrayOrder>(rest.back()), type);
}

// Repeats the constructor of `contents` with other `types`.
Ref<const Datatype> rebuild_type(const TypeContents& contents, std::span<const Ref<const Datatype>> types) {
  ContentsReader reader(contents);
  switch (contents.combiner) {
    case Combiner::kDup:
      return types[0];
    case Combiner::kContiguous:
      return create_contiguous_type(reader.read_counts(1)[0], *types[0]);
    case Combiner::kVector: {
      const auto counts = reader.read_counts(3);
      return create_vector_type(counts[0], counts[1], multiply_sizes(counts[2], types[0]->get_extent()), *types[0]);
    }
    case Combiner::kHvector: {
      const auto counts = reader.read_counts(2);
      return create_vector_type(counts[0], counts[1], reader.read_addresses(1)[0], *types[0]);
    }
    case Combiner::kStruct: {
      const auto lengths = reader.read_counts(reader.read_counts(1)[0]);
      return create_struct_type(lengths, reader.read_addresses(std::ssize(lengths)), types);
    }
    case Combiner::kSubarray:
      return rebuild_subarray_type(reader, *types[0]);
    case Combiner::kDarray:
      return rebuild_darray_type(reader, *types[0]);
    case Combiner::kResized: {
      const auto bounds = reader.read_addresses(2);
      return create_resized_type(*types[0], bounds[0], bounds[1]);
    }
    default:
      return rebuild_indexed_type(contents.combiner, reader, *types[0]);
  }
}

}  // namespace

std::int64_t DataRepresentation::compute_size(const Datatype& type) const {
  if (type.get_size() == 0) return 0;
  if (type.get_map().signature.empty()) return get_basic_size(type);
  std::int64_t size = 0;
  for (const SignatureRun& run : type.get_map().signature) {
    size = add_sizes(size, multiply_sizes(run.count, compute_size(*run.type)));
  }
  return size;
}

std::int64_t DataRepresentation::count_elements(const Datatype& type, std::int64_t byte_count) const {
  if (byte_count == 0) return 0;
  const std::int64_t size = compute_size(type);
  std::int64_t count = byte_count / size * type.get_map().basic_element_count;
  byte_count %= size;
  for (const SignatureRun& run : type.get_map().signature) {
    const std::int64_t run_size = std::min(byte_count, run.count * compute_size(*run.type));
    count += count_elements(*run.type, run_size);
    byte_count -= run_size;
  }
  return count;
}

Ref<const Datatype> DataRepresentation::create_file_type(const Datatype& type) const {
  const TypeContents& contents = type.get_contents();
  if (contents.types.empty()) return create_contiguous_type(compute_size(type), get_predefined_type(TypeId::kByte));
  std::vector<Ref<const Datatype>> types;
  std::map<const Datatype*, Ref<const Datatype>> file_types;
  for (const Ref<const Datatype>& part : contents.types) {
    Ref<const Datatype>& file_type = file_types[part.get()];
    if (!file_type) file_type = create_file_type(*part);
    types.push_back(file_type);
  }
  return rebuild_type(contents, types);
}

Ref<const DataRepresentation> find_data_representation(std::string_view name) {
  const auto entry = get_registry().find(name);
  if (entry != get_registry().end()) return entry->second;
  throw_error(ErrorClass::kUnsupportedDatarep, "datarep = '{:.128}' is not native, internal, external32 or registered",
              name);
}

void register_data_representation(std::string_view name, Ref<const DataRepresentation> representation) {
  if (name.empty() || name.size() > kMaxNameLength) {
    throw_error(ErrorClass::kArgument, "datarep has {} characters; it needs 1 to {}", name.size(), kMaxNameLength);
  }
  if (!get_registry().emplace(name, std::move(representation)).second) {
    throw_error(ErrorClass::kDuplicateDatarep, "datarep = '{}' is already defined", name);
  }
}

}  // namespace libra::io
