#pragma once

#include <mpi.h>

#include "base/ref.h"
#include "bindings/handle_table.h"

namespace libra::bindings {

// A predefined or user-defined error handler. Its handle is valid while the program or an object refers to it.
class ErrorHandler final : public RefCounted {
 public:
  explicit ErrorHandler(MPI_Errhandler predefined_handle) : handle_(predefined_handle) {}
  // The function of a file's or a window's handler differs only in the type of the handle.
  ErrorHandler(MPI_Comm_errhandler_function* function, HandleKind object_kind);
  ~ErrorHandler() override;

  MPI_Errhandler get_handle() const { return handle_; }
  // Null for a predefined handler.
  MPI_Comm_errhandler_function* get_function() const { return function_; }

  HandleKind get_object_kind() const { return object_kind_; }
  // Throws if the handler was created for another kind of object.
  void check_object_kind(HandleKind object_kind) const;

  void add_program_reference();
  // Throws if the program has already freed all its references.
  void remove_program_reference();

 private:
  MPI_Errhandler handle_;
  MPI_Comm_errhandler_function* function_ = nullptr;
  HandleKind object_kind_ = HandleKind::kCommunicator;
  std::int64_t program_reference_count_ = 0;
};

inline HandleTable<MPI_Errhandler, ErrorHandler*, HandleKind::kErrorHandler> error_handler_table;

// Returns null for an invalid handle.
Ref<ErrorHandler> find_error_handler(MPI_Errhandler handle);
Ref<ErrorHandler> read_error_handler(MPI_Errhandler handle, const char* parameter);
void write_error_handler(MPI_Errhandler* output, const Ref<ErrorHandler>& handler);

Ref<ErrorHandler> create_error_handler(MPI_Comm_errhandler_function* function);
Ref<ErrorHandler> create_file_error_handler(MPI_File_errhandler_function* function);
Ref<ErrorHandler> create_window_error_handler(MPI_Win_errhandler_function* function);
void free_error_handler(MPI_Errhandler& handle);

}  // namespace libra::bindings
