#include "datatype/pair_types.h"

#include <algorithm>
#include <map>

#include "base/format.h"
#include "datatype/basic_type.h"
#include "datatype/type_map_builder.h"

namespace libra {
namespace {

const Datatype& get_unnamed_pair_type(const PairType& pair) {
  // Never destroyed, because a program may call MPI from an exit handler.
  static auto& types = *new std::map<TypeId, Ref<Datatype>>;
  Ref<Datatype>& type = types[pair.id];
  if (type) return *type;
  const Datatype& value_type = get_predefined_type(pair.value_id);
  const Datatype& index_type = get_predefined_type(pair.index_id);
  TypeMap map = create_pair_map(value_type, index_type);
  map.element_id = pair.id;
  type = make_ref<Datatype>(std::move(map));
  type->set_contents({.combiner = Combiner::kValueIndex, .types = {&value_type, &index_type}});
  type->commit();
  return *type;
}

}  // namespace

TypeMap create_pair_map(const Datatype& value_type, const Datatype& index_type) {
  TypeMapBuilder builder;
  builder.append(value_type, 1, 0);
  builder.append(index_type, 1, std::max(value_type.get_size(), index_type.get_map().alignment));
  builder.pad_to_alignment();
  return builder.finish();
}

const Datatype* select_pair_type(const Datatype& value_type, const Datatype& index_type) {
  const std::optional<PairType> pair = find_pair_type(value_type.get_id(), index_type.get_id());
  return pair ? &get_element_type(pair->id) : nullptr;
}

const Datatype& get_element_type(TypeId element_id) {
  if (static_cast<std::uintptr_t>(element_id) < kTypeIdCount) return get_predefined_type(element_id);
  return get_unnamed_pair_type(find_pair_type(element_id).value());
}

std::string format_element_name(TypeId element_id) {
  const Datatype& type = get_element_type(element_id);
  if (type.is_predefined()) return type.get_name();
  const std::vector<Ref<const Datatype>>& members = type.get_contents().types;
  return format_text("({}, {})", members[0]->get_name(), members[1]->get_name());
}

}  // namespace libra
