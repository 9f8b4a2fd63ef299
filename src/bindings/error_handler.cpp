#include "bindings/error_handler.h"

#include "bindings/arguments.h"

namespace libra::bindings {

ErrorHandler::ErrorHandler(MPI_Comm_errhandler_function* function, HandleKind object_kind)
    : handle_(error_handler_table.insert(this)), function_(function), object_kind_(object_kind) {}

ErrorHandler::~ErrorHandler() {
  if (function_ != nullptr) error_handler_table.erase(handle_);
}

void ErrorHandler::check_object_kind(HandleKind object_kind) const {
  if (function_ == nullptr || object_kind == object_kind_) return;
  throw_error(ErrorClass::kErrorHandler, "errhandler was created for a {}",
              object_kind_ == HandleKind::kFile     ? "file"
              : object_kind_ == HandleKind::kWindow ? "window"
                                                    : "communicator");
}

void ErrorHandler::add_program_reference() {
  if (function_ != nullptr && program_reference_count_++ == 0) add_reference();
}

void ErrorHandler::remove_program_reference() {
  if (function_ == nullptr) return;
  if (program_reference_count_ == 0) throw_invalid_handle(ErrorClass::kErrorHandler, "errhandler", handle_);
  if (--program_reference_count_ == 0) remove_reference();
}

Ref<ErrorHandler> find_error_handler(MPI_Errhandler handle) {
  if (handle == MPI_ERRORS_ARE_FATAL || handle == MPI_ERRORS_ABORT || handle == MPI_ERRORS_RETURN) {
    return make_ref<ErrorHandler>(handle);
  }
  ErrorHandler* const* entry = error_handler_table.find(handle);
  return entry != nullptr ? *entry : nullptr;
}

Ref<ErrorHandler> read_error_handler(MPI_Errhandler handle, const char* parameter) {
  Ref<ErrorHandler> handler = find_error_handler(handle);
  if (!handler) throw_invalid_handle(ErrorClass::kErrorHandler, parameter, handle);
  return handler;
}

void write_error_handler(MPI_Errhandler* output, const Ref<ErrorHandler>& handler) {
  handler->add_program_reference();
  *output = handler->get_handle();
}

Ref<ErrorHandler> create_error_handler(MPI_Comm_errhandler_function* function) {
  check_pointer(function, "comm_errhandler_fn");
  return make_ref<ErrorHandler>(function, HandleKind::kCommunicator);
}

Ref<ErrorHandler> create_file_error_handler(MPI_File_errhandler_function* function) {
  check_pointer(function, "file_errhandler_fn");
  return make_ref<ErrorHandler>(reinterpret_cast<MPI_Comm_errhandler_function*>(function), HandleKind::kFile);
}

Ref<ErrorHandler> create_window_error_handler(MPI_Win_errhandler_function* function) {
  check_pointer(function, "win_errhandler_fn");
  return make_ref<ErrorHandler>(reinterpret_cast<MPI_Comm_errhandler_function*>(function), HandleKind::kWindow);
}

void free_error_handler(MPI_Errhandler& handle) {
  read_error_handler(handle, "errhandler")->remove_program_reference();
  handle = MPI_ERRHANDLER_NULL;
}

}  // namespace libra::bindings
