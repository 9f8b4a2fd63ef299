#include "bindings/error_class_texts.h"

#include <mpix.h>

#include <iterator>

namespace libra::bindings {
namespace {

// Indexed by error class.
constexpr const char* kClassTexts[] = {"no error",
                                       "invalid buffer",
                                       "invalid count",
                                       "invalid datatype",
                                       "invalid tag",
                                       "invalid communicator",
                                       "invalid rank",
                                       "invalid request",
                                       "invalid root",
                                       "invalid group",
                                       "invalid reduction operation",
                                       "invalid topology",
                                       "invalid dimensions",
                                       "invalid argument",
                                       "unknown error",
                                       "message truncated",
                                       "other error",
                                       "internal error",
                                       "request is pending",
                                       "the error codes are in the statuses",
                                       "permission denied",
                                       "invalid file access mode",
                                       "invalid assertion",
                                       "invalid file name",
                                       "invalid base address",
                                       "data conversion failed",
                                       "invalid displacement",
                                       "data representation is already registered",
                                       "file exists",
                                       "file is in use",
                                       "invalid file handle",
                                       "invalid info key",
                                       "info key is not set",
                                       "invalid info value",
                                       "invalid info object",
                                       "input/output error",
                                       "invalid attribute key",
                                       "invalid lock type",
                                       "service name is not published",
                                       "out of memory",
                                       "collective calls differ among the ranks",
                                       "no space left on the device",
                                       "file does not exist",
                                       "invalid port name",
                                       "disk quota exceeded",
                                       "file is read-only",
                                       "memory cannot be attached to the window",
                                       "conflicting window accesses",
                                       "target memory is outside the window",
                                       "memory cannot be shared",
                                       "invalid window synchronization",
                                       "invalid service name",
                                       "invalid size",
                                       "processes cannot be spawned",
                                       "unsupported data representation",
                                       "unsupported operation",
                                       "invalid window",
                                       "invalid window flavor",
                                       "a rank has failed",
                                       "value is too large for the output argument",
                                       "invalid session",
                                       "invalid error handler",
                                       "invalid use of the ABI"};
static_assert(std::size(kClassTexts) == MPI_ERR_ABI + 1);

}  // namespace

const char* find_class_text(int error_class) {
  if (error_class >= MPI_SUCCESS && error_class <= MPI_ERR_ABI) return kClassTexts[error_class];
  if (error_class >= MPI_T_ERR_CANNOT_INIT && error_class <= MPI_T_ERR_PVAR_NO_ATOMIC) return "tool interface error";
  return error_class == MPIX_ERR_DEADLOCK ? "deadlock" : nullptr;
}

}  // namespace libra::bindings
