#include "bindings/file_handles.h"

#include "bindings/communicator_handles.h"
#include "bindings/error_dispatch.h"

namespace libra::bindings {
namespace {

Ref<ErrorHandler> default_handler;

Ref<ErrorHandler>& get_handler_slot(MPI_File handle) {
  if (!default_handler) default_handler = find_error_handler(MPI_ERRORS_RETURN);
  return handle == MPI_FILE_NULL ? default_handler
                                 : get_state(read_file(handle, "fh").get_communicator()).error_handler;
}

}  // namespace

void write_file(MPI_File* output, Ref<io::File> file) {
  CommunicatorState& state = get_state(file->get_communicator());
  state.error_handler = get_file_error_handler(MPI_FILE_NULL);
  *output = file_table.insert(std::move(file));
  state.handle = reinterpret_cast<MPI_Comm>(*output);
}

Ref<ErrorHandler> get_file_error_handler(MPI_File handle) { return get_handler_slot(handle); }

void set_file_error_handler(MPI_File handle, Ref<ErrorHandler> handler) {
  Ref<ErrorHandler>& slot = get_handler_slot(handle);
  handler->check_object_kind(HandleKind::kFile);
  slot = std::move(handler);
}

void call_file_error_handler(MPI_File handle, int code) {
  call_handler_with_code("MPI_File_call_errhandler", get_file_error_handler(handle), reinterpret_cast<MPI_Comm>(handle),
                         code);
}

}  // namespace libra::bindings
