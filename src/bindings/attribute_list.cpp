#include "bindings/attribute_list.h"

#include <mpi.h>

#include <algorithm>
#include <climits>
#include <map>

#include "bindings/call_guard.h"
#include "bindings/error_dispatch.h"

namespace libra::bindings {
namespace {

int last_key_id = 1023;  // above the predefined keys

template <typename Handle>
std::map<int, AttributeKey<Handle>*> keys_by_id;

}  // namespace

template <typename Handle>
int AttributeKey<Handle>::create_id(CopyFunction* copy_function, DeleteFunction* delete_function, void* extra_state) {
  const auto copy_value = [=](Handle original, int id, const AttributeValue& value) -> std::optional<AttributeValue> {
    if (copy_function == nullptr) return std::nullopt;
    // MPI_TYPE_DUP_FN has the same value.
    if (reinterpret_cast<void*>(copy_function) == reinterpret_cast<void*>(MPI_COMM_DUP_FN)) return value;
    void* copy = nullptr;
    int is_copied = 0;
    check_callback_result(
        invoke_callback(copy_function, original, id, extra_state, value.get_pointer(), &copy, &is_copied),
        "attribute copy");
    if (is_copied == 0) return std::nullopt;
    // The address of an integer that Fortran set is valid only as long as its value.
    return copy == value.get_pointer() ? value : copy;
  };
  const auto delete_value = [=](Handle object, int id, const AttributeValue& value) {
    if (delete_function == nullptr) return;
    check_callback_result(invoke_callback(delete_function, object, id, value.get_pointer(), extra_state),
                          "attribute delete");
  };
  return register_callbacks(copy_value, delete_value);
}

template <typename Handle>
int AttributeKey<Handle>::register_callbacks(CopyCallback copy_callback, DeleteCallback delete_callback) {
  if (last_key_id == INT_MAX) throw_error(ErrorClass::kNoMemory, "the program has used all {} attribute keys", INT_MAX);
  Ref<AttributeKey> key(new AttributeKey);
  key->id_ = ++last_key_id;
  key->copy_callback_ = std::move(copy_callback);
  key->delete_callback_ = std::move(delete_callback);
  keys_by_id<Handle>[key->id_] = key.get();
  return key.release()->id_;
}

template <typename Handle>
int AttributeKey<Handle>::free_id(int id) {
  AttributeKey& key = get_by_id(id);
  if (!std::exchange(key.is_freed_, true)) key.remove_reference();
  return MPI_KEYVAL_INVALID;
}

template <typename Handle>
AttributeKey<Handle>& AttributeKey<Handle>::get_by_id(int id) {
  const auto entry = keys_by_id<Handle>.find(id);
  if (entry == keys_by_id<Handle>.end()) {
    throw_error(ErrorClass::kKeyval, "keyval = {} is not a key that the program created for this kind of object", id);
  }
  return *entry->second;
}

template <typename Handle>
AttributeKey<Handle>::~AttributeKey() {
  keys_by_id<Handle>.erase(id_);
}

template <typename Handle>
std::optional<AttributeValue> AttributeList<Handle>::find_value(int key_id) const {
  const auto attribute = std::ranges::find(attributes_, Ref(&AttributeKey<Handle>::get_by_id(key_id)), &Attribute::key);
  return attribute != attributes_.end() ? std::optional(attribute->value) : std::nullopt;
}

template <typename Handle>
void AttributeList<Handle>::set_value(Handle object, int key_id, AttributeValue value) {
  const Ref key(&AttributeKey<Handle>::get_by_id(key_id));
  delete_value(object, key_id);
  attributes_.push_back({key, std::move(value)});
}

template <typename Handle>
void AttributeList<Handle>::delete_value(Handle object, int key_id) {
  if (const auto value = find_value(key_id))
    delete_attribute(object, {&AttributeKey<Handle>::get_by_id(key_id), *value});
}

template <typename Handle>
void AttributeList<Handle>::delete_all(Handle object) {
  while (!attributes_.empty()) delete_attribute(object, attributes_.back());
}

template <typename Handle>
void AttributeList<Handle>::copy_from(Handle object, const AttributeList& original_list, Handle original) {
  try {
    for (const auto& [key, value] : std::vector(original_list.attributes_)) {
      if (const auto copy = key->copy_value(original, value)) attributes_.push_back({key, *copy});
    }
  } catch (const CallError&) {
    delete_all(object);
    throw;
  }
}

// `attribute` is a copy, because the callback may change the list.
template <typename Handle>
void AttributeList<Handle>::delete_attribute(Handle object, Attribute attribute) {
  attribute.key->delete_value(object, attribute.value);
  std::erase_if(attributes_, [&](const Attribute& item) { return item.key == attribute.key; });
}

template class AttributeKey<MPI_Comm>;
template class AttributeKey<MPI_Datatype>;
template class AttributeList<MPI_Comm>;
template class AttributeList<MPI_Datatype>;

}  // namespace libra::bindings
