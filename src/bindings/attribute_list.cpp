#include "bindings/attribute_list.h"

#include <mpi.h>

#include <algorithm>
#include <climits>
#include <exception>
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
    // MPI_TYPE_DUP_FN and MPI_WIN_DUP_FN have the same value.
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
auto AttributeList<Handle>::find_attribute(const AttributeKey<Handle>& key, std::thread::id deleting_thread) const
    -> AttributePointer {
  const auto position = std::ranges::find_if(attributes_, [&](const AttributePointer& attribute) {
    return attribute->key.get() == &key && attribute->deleting_thread == deleting_thread;
  });
  return position != attributes_.end() ? *position : nullptr;
}

template <typename Handle>
auto AttributeList<Handle>::find_visible_attribute(const AttributeKey<Handle>& key) const -> AttributePointer {
  const AttributePointer attribute = find_attribute(key, std::this_thread::get_id());
  return attribute ? attribute : find_attribute(key);
}

template <typename Handle>
std::optional<AttributeValue> AttributeList<Handle>::find_value(int key_id) const {
  const AttributePointer attribute = find_visible_attribute(AttributeKey<Handle>::get_by_id(key_id));
  return attribute ? std::optional(attribute->value) : std::nullopt;
}

template <typename Handle>
void AttributeList<Handle>::set_value(Handle object, int key_id, AttributeValue value) {
  const Ref key(&AttributeKey<Handle>::get_by_id(key_id));
  const AttributePointer previous = find_attribute(*key);
  const auto attribute = std::make_shared<Attribute>(Attribute{key, std::move(value)});
  attributes_.push_back(attribute);
  if (previous) delete_attribute(object, previous, attribute);
}

template <typename Handle>
void AttributeList<Handle>::delete_value(Handle object, int key_id) {
  const AttributePointer attribute = find_visible_attribute(AttributeKey<Handle>::get_by_id(key_id));
  if (attribute && attribute->deleting_thread == std::thread::id()) delete_attribute(object, attribute);
}

template <typename Handle>
void AttributeList<Handle>::delete_all(Handle object) {
  for (;;) {
    const auto newest =
        std::ranges::find(attributes_.rbegin(), attributes_.rend(), std::thread::id(), &Attribute::deleting_thread);
    if (newest == attributes_.rend()) return;
    delete_attribute(object, AttributePointer(*newest));
  }
}

template <typename Handle>
void AttributeList<Handle>::copy_from(Handle object, const AttributeList& original_list, Handle original) {
  try {
    std::vector<Ref<AttributeKey<Handle>>> keys;
    for (const AttributePointer& attribute : original_list.attributes_) {
      if (attribute == original_list.find_visible_attribute(*attribute->key)) keys.push_back(attribute->key);
    }
    for (const auto& key : keys) {
      if (const AttributePointer attribute = original_list.find_visible_attribute(*key)) {
        copy_attribute(original, *attribute);
      }
    }
  } catch (const CallError&) {
    delete_all(object);
    throw;
  }
}

template <typename Handle>
void AttributeList<Handle>::copy_attribute(Handle original, Attribute& attribute) {
  std::vector<std::thread::id>& threads = attribute.copying_threads;
  threads.push_back(std::this_thread::get_id());
  std::exception_ptr error;
  try {
    if (const auto copy = attribute.key->copy_value(original, attribute.value)) {
      attributes_.push_back(std::make_shared<Attribute>(Attribute{attribute.key, *copy}));
    }
  } catch (...) {
    error = std::current_exception();
  }
  threads.erase(std::ranges::find(threads, std::this_thread::get_id()));
  if (threads.empty() && attribute.is_deletion_deferred) attribute.key->delete_value(original, attribute.value);
  if (error) std::rethrow_exception(error);
}

template <typename Handle>
void AttributeList<Handle>::delete_attribute(Handle object, const AttributePointer& attribute,
                                             const AttributePointer& replacement) {
  const std::thread::id thread = std::this_thread::get_id();
  attribute->is_deletion_deferred =
      std::ranges::any_of(attribute->copying_threads, [&](std::thread::id other) { return other != thread; });
  attribute->deleting_thread = thread;
  try {
    if (!attribute->is_deletion_deferred) attribute->key->delete_value(object, attribute->value);
  } catch (...) {
    const bool is_superseded = find_attribute(*attribute->key) != replacement;
    std::erase(attributes_, is_superseded ? attribute : replacement);
    attribute->deleting_thread = {};
    throw;
  }
  std::erase(attributes_, attribute);
}

template class AttributeKey<MPI_Comm>;
template class AttributeKey<MPI_Datatype>;
template class AttributeKey<MPI_Win>;
template class AttributeList<MPI_Comm>;
template class AttributeList<MPI_Datatype>;
template class AttributeList<MPI_Win>;

}  // namespace libra::bindings
