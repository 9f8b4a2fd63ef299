#include "bindings/handle_table.h"

#include <mpi.h>

#include <algorithm>
#include <array>

namespace libra::bindings {

void throw_invalid_handle(ErrorClass error_class, const char* parameter, const void* handle) {
  const std::array<const void*, 8> null_handles{MPI_COMM_NULL,  MPI_DATATYPE_NULL, MPI_ERRHANDLER_NULL,
                                                MPI_GROUP_NULL, MPI_INFO_NULL,     MPI_MESSAGE_NULL,
                                                MPI_OP_NULL,    MPI_REQUEST_NULL};
  if (std::ranges::count(null_handles, handle) > 0) throw_error(error_class, "{} is a null handle", parameter);
  throw_error(error_class, "{} = {:#x} is not a valid handle for this call; it may have been freed", parameter,
              get_handle_value(handle));
}

}  // namespace libra::bindings
