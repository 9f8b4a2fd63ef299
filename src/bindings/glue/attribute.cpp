#include "bindings/glue/attribute.h"

#include <climits>
#include <cstdlib>

#include "bindings/arguments.h"
#include "bindings/error_codes.h"

namespace libra::bindings {
namespace {

bool write_attribute(void* output, const std::optional<AttributeValue>& value) {
  check_pointer(output, "attribute_val");
  if (value) write_pointer(output, value->get_pointer());
  return value.has_value();
}

}  // namespace

const int* find_predefined_attribute(int key_id) {
  static constexpr int kMaxTag = INT_MAX;
  static constexpr int kIoRank = MPI_ANY_SOURCE;
  static constexpr int kHostRank = MPI_PROC_NULL;
  static constexpr int kZero = 0;
  static const char* const kProgramIndexText = std::getenv("LIBRA_APPNUM");
  static const int kProgramIndex = kProgramIndexText != nullptr ? std::atoi(kProgramIndexText) : 0;
  static const int kUniverseSize = get_runtime().get_world().get_size();
  switch (key_id) {
    case MPI_TAG_UB:
      return &kMaxTag;
    case MPI_IO:
      return &kIoRank;
    case MPI_HOST:
      return &kHostRank;
    case MPI_WTIME_IS_GLOBAL:
      return &kZero;
    case MPI_APPNUM:
      return kProgramIndex >= 0 ? &kProgramIndex : nullptr;
    case MPI_LASTUSEDCODE:
      return &get_last_used_code();
    case MPI_UNIVERSE_SIZE:
      return &kUniverseSize;
    default:
      return nullptr;
  }
}

AttributeList<MPI_Comm>& get_attributes(MPI_Comm handle) {
  return get_state(read_local_communicator(handle, "comm")).attributes;
}

AttributeList<MPI_Datatype>& get_attributes(MPI_Datatype handle) {
  return get_state(read_datatype(handle, "datatype")).attributes;
}

void set_communicator_attribute(Communicator& communicator, int key_id, void* value) {
  CommunicatorState& state = get_state(communicator);
  state.attributes.set_value(state.handle, key_id, value);
}

bool get_communicator_attribute(Communicator& communicator, int key_id, void* output) {
  if (const int* value = find_predefined_attribute(key_id))
    return write_attribute(output, AttributeValue(const_cast<int*>(value)));
  return write_attribute(output, get_state(communicator).attributes.find_value(key_id));
}

void delete_communicator_attribute(Communicator& communicator, int key_id) {
  CommunicatorState& state = get_state(communicator);
  state.attributes.delete_value(state.handle, key_id);
}

void set_datatype_attribute(MPI_Datatype handle, int key_id, void* value) {
  get_attributes(handle).set_value(handle, key_id, value);
}

bool get_datatype_attribute(MPI_Datatype handle, int key_id, void* output) {
  return write_attribute(output, get_attributes(handle).find_value(key_id));
}

void delete_datatype_attribute(MPI_Datatype handle, int key_id) { get_attributes(handle).delete_value(handle, key_id); }

std::optional<PredefinedWindowAttribute> find_predefined_attribute(MPI_Win handle, int key_id) {
  static int model = MPI_WIN_UNIFIED;
  WindowEntry& entry = read_window_entry(handle);
  switch (key_id) {
    case MPI_WIN_BASE:
      return {{entry.base, reinterpret_cast<MPI_Aint>(entry.base)}};
    case MPI_WIN_SIZE:
      return {{&entry.size, entry.size}};
    case MPI_WIN_DISP_UNIT:
      return {{&entry.displacement_unit, entry.displacement_unit}};
    case MPI_WIN_CREATE_FLAVOR:
      return {{&entry.flavor, entry.flavor}};
    case MPI_WIN_MODEL:
      return {{&model, model}};
    default:
      return std::nullopt;
  }
}

void set_window_attribute(MPI_Win handle, int key_id, void* value) {
  get_attributes(handle).set_value(handle, key_id, value);
}

bool get_window_attribute(MPI_Win handle, int key_id, void* output) {
  const std::optional<PredefinedWindowAttribute> predefined = find_predefined_attribute(handle, key_id);
  return write_attribute(output, predefined ? predefined->pointer : get_attributes(handle).find_value(key_id));
}

void delete_window_attribute(MPI_Win handle, int key_id) { get_attributes(handle).delete_value(handle, key_id); }

}  // namespace libra::bindings
