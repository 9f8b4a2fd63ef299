#include "bindings/fortran/section_datatype.h"

#include "bindings/entry_point.h"
#include "bindings/fortran/handles.h"

namespace libra::bindings::fortran {

int create_section_datatype(std::span<Loop> loops, std::int64_t element_size, std::int64_t count, int datatype) {
  const CallGuard call_guard;
  const Datatype* type = find_predefined_type(static_cast<unsigned>(datatype));
  if (type == nullptr || !type->is_contiguous(2) || type->get_size() == 0 || element_size % type->get_size() != 0)
    return 0;
  loops[0] = {element_size / type->get_size(), type->get_size()};
  std::int64_t section_count = 1;
  for (const Loop& loop : loops) section_count *= loop.count;
  if (count != section_count) return 0;
  TypeMapBuilder builder;
  builder.append_loops(*type, loops, 0);
  const Ref<Datatype> section_type = builder.create_type();
  section_type->commit();
  MPI_Datatype handle = MPI_DATATYPE_NULL;
  write_datatype(&handle, section_type);
  return static_cast<int>(get_handle_value(handle));
}

// The handle is valid and has no attributes, so nothing throws.
void free_section_datatype(int datatype) noexcept {
  const CallGuard call_guard;
  auto handle = to_handle<MPI_Datatype>(datatype);
  free_datatype(handle);
}

}  // namespace libra::bindings::fortran
