// Checks and conversions of message buffers. Each argument is followed by its parameter name.
#pragma once

#include <type_traits>

#include "bindings/arguments.h"
#include "bindings/datatype_handles.h"
#include "collective/block_buffer.h"

namespace libra::bindings {

std::vector<Ref<const Datatype>> read_datatypes(const MPI_Datatype* handles, const char* parameter,
                                                std::int64_t length);

// Accepts any address. An empty buffer may have MPI_DATATYPE_NULL, as programs written for MPICH expect.
TypedBuffer read_nullable_buffer(const void* base, const char* base_name, std::int64_t count, const char* count_name,
                                 MPI_Datatype type_handle, const char* type_name);

// A null address is MPI_BOTTOM, which is valid for a type with absolute addresses.
TypedBuffer read_any_buffer(const void* base, const char* base_name, std::int64_t count, const char* count_name,
                            MPI_Datatype type_handle, const char* type_name);

// read_any_buffer with a shortcut for an ordinary address, a predefined type and a count that cannot overflow.
[[gnu::always_inline]] inline TypedBuffer read_buffer(const void* base, const char* base_name, std::int64_t count,
                                                      const char* count_name, MPI_Datatype type_handle,
                                                      const char* type_name) {
  const Datatype* type = find_predefined_type(get_handle_value(type_handle));
  if (type != nullptr && base != nullptr && base != MPI_IN_PLACE && count >= 0 && count <= INT32_MAX) [[likely]] {
    return {const_cast<void*>(base), count, type};
  }
  return read_any_buffer(base, base_name, count, count_name, type_handle, type_name);
}

// The buffer of a v call, with one type and displacements in its extent, or of a w call, with an array of types and
// displacements in bytes. An empty block may have any type handle in a w call, and MPI_DATATYPE_NULL in a v call.
template <typename Count, typename Displacement, typename Types>
BlockBuffer read_blocks(const void* base, const char* base_name, const Count* counts, const char* counts_name,
                        const Displacement* displacements, const char* displacements_name, Types types,
                        const char* types_name, int block_count) {
  constexpr bool kHasTypeArray = !std::is_same_v<Types, MPI_Datatype>;
  BlockBuffer blocks(kHasTypeArray ? BlockForm::kVaryingTypes : BlockForm::kVaryingCounts);
  read_array(counts, counts_name, block_count);
  read_array(displacements, displacements_name, block_count);
  for (int index = 0; index < block_count; ++index) {
    MPI_Datatype type_handle = MPI_BYTE;
    std::uint64_t unit = 1;
    if constexpr (kHasTypeArray) {
      if (counts[index] != 0) type_handle = read_array(types, types_name, block_count)[index];
    } else if (counts[index] != 0 || types != MPI_DATATYPE_NULL) {
      type_handle = types;
      unit = read_datatype(types, types_name).get_extent();
    }
    const bool is_absolute = base == MPI_BOTTOM && displacements[index] != 0;
    TypedBuffer block = (is_absolute ? read_nullable_buffer : read_any_buffer)(base, base_name, counts[index],
                                                                               counts_name, type_handle, types_name);
    block.base = offset_address(base, static_cast<std::int64_t>(displacements[index] * unit));
    blocks.append_block(block);
  }
  return blocks;
}

// Stands for a buffer that is not significant on this rank.
inline TypedBuffer create_empty_buffer() { return TypedBuffer::from_bytes(nullptr, 0); }

inline bool is_in_place(const void* base, const char* parameter, bool is_allowed) {
  if (base != MPI_IN_PLACE) return false;
  if (!is_allowed) throw_error(ErrorClass::kBuffer, "{} cannot be MPI_IN_PLACE on this rank", parameter);
  return true;
}

// The roles in a rooted collective. The root of an intracommunicator is also a leaf.
inline bool is_root(const Communicator& communicator, int root) {
  return root == (communicator.is_intercommunicator() ? MPI_ROOT : communicator.get_rank());
}
inline bool is_leaf(const Communicator& /*communicator*/, int root) { return root >= 0; }
inline bool is_participant(const Communicator& /*communicator*/, int root) { return root != MPI_PROC_NULL; }

}  // namespace libra::bindings
