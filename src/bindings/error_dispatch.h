// Turns the exception of a call into an error code and passes it to the error handler.
#pragma once

#include <mpi.h>

#include "base/error.h"
#include "bindings/error_handler.h"
#include "communicator/communicator.h"

namespace libra::bindings {

// An error that names its own communicator or code, such as that of a request or of a program's callback.
struct CallError : Error {
  CallError(const Error& error, Ref<Communicator> communicator, int code = MPI_SUCCESS)
      : Error(error), communicator(std::move(communicator)), code(code) {}

  Ref<Communicator> communicator;  // null: that of the call
  int code;                        // MPI_SUCCESS: a new code with the class and text of the error
};

// An error that has already passed through its handler.
struct HandledError {
  int code;
};

// Runs `function`, and directs its error to the handler of `communicator`, if that is not null.
template <typename Function>
void run_on_communicator(Communicator* communicator, const Function& function) {
  try {
    function();
  } catch (const CallError& error) {
    throw CallError(error, communicator, error.code);
  } catch (const Error& error) {
    throw CallError(error, communicator);
  }
}

// Throws the code that a callback of the program returned, unless it is MPI_SUCCESS.
void check_callback_result(int code, const char* callback_name);

// Call these in a catch block; they return the error code. An error of a call without a valid communicator goes to the
// handler of MPI_COMM_SELF if the program set one, and otherwise to that of MPI_COMM_WORLD. They throw
// only what the program's handler throws.
[[gnu::cold]] int raise_current_exception(const char* call_name, MPI_Comm communicator);
[[gnu::cold]] int raise_current_exception(const char* call_name, MPI_Errhandler handler);
// Without a valid file, the error goes to the default handler of files.
[[gnu::cold]] int raise_current_exception(const char* call_name, MPI_File file);
[[gnu::cold]] int raise_current_exception(const char* call_name, MPI_Win window);

int raise_unsupported(const char* call_name, MPI_Comm communicator);
int raise_unsupported(const char* call_name, MPI_Errhandler handler);
int create_unsupported_code(const char* call_name) noexcept;

// `handle` may be that of a file or a window.
void call_handler_with_code(const char* call_name, const Ref<ErrorHandler>& handler, MPI_Comm handle, int code);
void call_error_handler(Communicator& communicator, int code);

}  // namespace libra::bindings
