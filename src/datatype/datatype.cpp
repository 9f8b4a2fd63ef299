#include "datatype/datatype.h"

#include <algorithm>

#include "datatype/basic_type.h"
#include "datatype/checked_size.h"
#include "datatype/type_map_builder.h"

namespace libra {
namespace {

TypeMap create_basic_map(const BasicType& type) {
  return {.layout = {.size = type.size},
          .extent = type.size,
          .true_range = {0, type.size},
          .alignment = type.size / type.get_component_count(),
          .basic_element_count = 1,
          .external_size = type.external_size};
}

TypeMap create_pair_map(const Datatype& value_type, const Datatype& index_type) {
  TypeMapBuilder builder;
  builder.append(value_type, 1, 0);
  builder.append(index_type, 1, std::max(value_type.get_size(), index_type.get_map().alignment));
  builder.pad_to_alignment();
  return builder.finish();
}

void add_predefined_type(PredefinedTypeTable& table, TypeId id, std::string_view name, TypeMap map) {
  const auto index = static_cast<std::size_t>(id);
  map.element_id = id;
  table[index] = make_ref<Datatype>(std::move(map), id).release();
  table[index]->set_name(std::string(name));
  table[index]->set_handle(reinterpret_cast<void*>(kTypeHandleBase + index));
}

}  // namespace

ByteRange Datatype::get_data_range(std::int64_t count) const {
  if (count == 0 || get_size() == 0) return {};
  const std::int64_t last_offset = multiply_sizes(count - 1, get_extent());
  if (last_offset >= 0) return {get_true_lower_bound(), add_sizes(get_true_extent(), last_offset)};
  return {add_sizes(get_true_lower_bound(), last_offset), subtract_sizes(get_true_extent(), last_offset)};
}

PredefinedTypeTable create_predefined_types() {
  PredefinedTypeTable table{};
  for (const BasicType& type : list_basic_types())
    add_predefined_type(table, type.id, type.name, create_basic_map(type));
  for (const PairType& pair : list_pair_types()) {
    const Datatype& value_type = *table[static_cast<std::size_t>(pair.value_id)];
    const Datatype& index_type = *table[static_cast<std::size_t>(pair.index_id)];
    add_predefined_type(table, pair.id, pair.name, create_pair_map(value_type, index_type));
  }
  return table;
}

}  // namespace libra
