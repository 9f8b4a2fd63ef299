#include "bindings/fortran/staged_fetch.h"

#include "bindings/fortran/handles.h"
#include "window/window.h"

namespace libra::bindings::fortran {

int complete_staged_fetch(const SectionList& sections, int code, const int* window, const int* rank) {
  if (code != MPI_SUCCESS || !sections.has_copies() || *rank == MPI_PROC_NULL) return code;
  const CallGuard call_guard(Activity::kPointToPoint);
  read_window(to_handle<MPI_Win>(*window), "win").complete_fetches(*rank);
  return code;
}

}  // namespace libra::bindings::fortran
