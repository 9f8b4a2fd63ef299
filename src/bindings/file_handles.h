// The handles of files. A file's error handler and handle are kept as those of its private communicator, so the error
// of a file's request takes the same path as that of any other.
#pragma once

#include <mpi.h>

#include "bindings/error_handler.h"
#include "io/file.h"

namespace libra::bindings {

inline HandleTable<MPI_File, Ref<io::File>, HandleKind::kFile> file_table;

inline io::File& read_file(MPI_File handle, const char* parameter) {
  return *file_table.get(handle, ErrorClass::kFile, parameter);
}
void write_file(MPI_File* output, Ref<io::File> file);

// With MPI_FILE_NULL these refer to the default handler, which a new file inherits and which gets the errors of calls
// without a valid file.
Ref<ErrorHandler> get_file_error_handler(MPI_File handle);
void set_file_error_handler(MPI_File handle, Ref<ErrorHandler> handler);
void call_file_error_handler(MPI_File handle, int code);

}  // namespace libra::bindings
