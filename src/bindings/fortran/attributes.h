// Attribute values and extra states are integers in Fortran: Integer is MPI_Aint, or int in the deprecated calls.
#pragma once

#include "bindings/fortran/handles.h"
#include "bindings/glue/attribute.h"

namespace libra::bindings::fortran {

template <typename Handle, typename Integer>
int create_attribute_key(void* copy_procedure, void* delete_procedure, int* key_id, const Integer* extra_state) {
  // A callback gets copies, since it may assign to its arguments.
  const auto copy_value = [copy_procedure, state = *extra_state](Handle original, int id, const AttributeValue& value) {
    int handle = convert_to_int(original), is_copied = 0, code = MPI_SUCCESS;
    Integer state_copy = state, input = value.get_integer(), output = 0;
    invoke_callback(to_callback<void(int*, int*, Integer*, Integer*, Integer*, int*, int*)>(copy_procedure), &handle,
                    &id, &state_copy, &input, &output, &is_copied, &code);
    check_callback_result(code, "attribute copy");
    return is_copied != 0 ? std::optional(AttributeValue::from_integer(output)) : std::nullopt;
  };
  const auto delete_value = [delete_procedure, state = *extra_state](Handle object, int id,
                                                                     const AttributeValue& value) {
    int handle = convert_to_int(object), code = MPI_SUCCESS;
    Integer state_copy = state, input = value.get_integer();
    invoke_callback(to_callback<void(int*, int*, Integer*, Integer*, int*)>(delete_procedure), &handle, &id, &input,
                    &state_copy, &code);
    check_callback_result(code, "attribute delete");
  };
  *key_id = AttributeKey<Handle>::register_callbacks(copy_value, delete_value);
  return MPI_SUCCESS;
}

template <typename Handle, typename Integer>
int set_attribute(const int* object, const int* key_id, const Integer* value) {
  const Handle handle = to_handle<Handle>(*object);
  get_attributes(handle).set_value(handle, *key_id, AttributeValue::from_integer(*value));
  return MPI_SUCCESS;
}

template <typename Handle, typename Integer>
int get_attribute(const int* object, const int* key_id, Integer* output, int* flag) {
  const AttributeList<Handle>& attributes = get_attributes(to_handle<Handle>(*object));
  *flag = 1;
  if constexpr (std::is_same_v<Handle, MPI_Win>) {
    if (const auto predefined = find_predefined_attribute(to_handle<Handle>(*object), *key_id)) {
      *output = predefined->integer;
      return MPI_SUCCESS;
    }
  }
  if (const int* value = std::is_same_v<Handle, MPI_Comm> ? find_predefined_attribute(*key_id) : nullptr) {
    *output = *value;
  } else if (const std::optional<AttributeValue> attribute = attributes.find_value(*key_id)) {
    *output = static_cast<Integer>(attribute->get_integer());
  } else {
    *flag = 0;
  }
  return MPI_SUCCESS;
}

}  // namespace libra::bindings::fortran
