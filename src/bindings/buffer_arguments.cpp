#include "bindings/buffer_arguments.h"

namespace libra::bindings {

std::vector<Ref<const Datatype>> read_datatypes(const MPI_Datatype* handles, const char* parameter,
                                                std::int64_t length) {
  std::vector<Ref<const Datatype>> types;
  for (MPI_Datatype handle : read_array(handles, parameter, length))
    types.emplace_back(&read_datatype(handle, parameter));
  return types;
}

}  // namespace libra::bindings
