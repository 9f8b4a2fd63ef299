#include "bindings/error_dispatch.h"

#include "bindings/communicator_handles.h"
#include "bindings/error_codes.h"
#include "bindings/file_handles.h"
#include "bindings/library_state.h"
#include "bindings/window_handles.h"

namespace libra::bindings {
namespace {

constexpr const char* kUnsupportedText = "this function is not supported by Libra";

CallError convert_current_exception() {
  try {
    throw;
  } catch (const CallError& error) {
    return error;
  } catch (const Error& error) {
    return {error, {}};
  } catch (const std::bad_alloc&) {
    return {{ErrorClass::kNoMemory, "out of memory"}, {}};
  } catch (const std::length_error&) {
    return {{ErrorClass::kNoMemory, "out of memory"}, {}};
  } catch (const std::exception& error) {
    return {{ErrorClass::kInternal, error.what()}, {}};
  } catch (...) {
    return {{ErrorClass::kUnknown, "a callback threw an exception"}, {}};
  }
}

// A failure or a deadlock has the same text in every call, so that the job prints it once.
std::string format_error_text(const char* call_name, const Error& error) {
  const bool is_job_error =
      error.get_class() == ErrorClass::kProcessAborted || error.get_class() == ErrorClass::kDeadlock;
  return is_job_error ? error.what() : format_text("{}: {}", call_name, error.what());
}

Communicator* find_default_communicator() {
  if (!is_library_running()) return nullptr;
  Runtime& runtime = get_runtime();
  return get_state(runtime.get_self()).error_handler ? &runtime.get_self() : &runtime.get_world();
}

// Without a handler, as outside MPI_Init and MPI_Finalize, the error is fatal. A handler may change `code`.
void invoke_handler(const Ref<ErrorHandler>& handler, MPI_Comm handle, int& code, const Error& error) {
  if (handler && handler->get_function() != nullptr) {
    invoke_callback(handler->get_function(), &handle, &code);
  } else if (!handler || handler->get_handle() != MPI_ERRORS_RETURN) {
    terminate_rank({.error_class = error.get_class(), .text = error.what()});
  }
}

int pass_to_handler(const char* call_name, const CallError& error, const Ref<ErrorHandler>& handler, MPI_Comm handle) {
  const std::string text = format_error_text(call_name, error);
  const int code = error.code != MPI_SUCCESS ? error.code : create_error_code(error.get_class(), text);
  if (code == MPI_ERR_IN_STATUS) set_in_status_text(text);
  int handled_code = code;
  invoke_handler(handler, handle, handled_code, {error.get_class(), text});
  // As with MPICH, the handler of a file decides what the call returns.
  return handler && handler->get_object_kind() == HandleKind::kFile ? handled_code : code;
}

int dispatch_error(const char* call_name, const CallError& error, Communicator* communicator,
                   Ref<ErrorHandler> handler) {
  if (error.communicator) communicator = error.communicator.get();
  if (communicator == nullptr) communicator = find_default_communicator();
  if (!handler && communicator != nullptr) handler = get_error_handler(*communicator);
  const MPI_Comm handle = communicator != nullptr ? get_state(*communicator).handle : MPI_COMM_NULL;
  return pass_to_handler(call_name, error, handler, handle);
}

template <typename Handle>
int raise_unsupported_on(const char* call_name, Handle handle) {
  const CallGuard call_guard;
  try {
    throw Error(ErrorClass::kUnsupportedOperation, kUnsupportedText);
  } catch (...) {
    return raise_current_exception(call_name, handle);
  }
}

}  // namespace

void check_callback_result(int code, const char* callback_name) {
  if (code == MPI_SUCCESS) return;
  const Error error(ErrorClass::kOther, format_text("the {} callback returned {}", callback_name, code));
  throw CallError(error, {}, is_error_code(code) ? code : MPI_SUCCESS);
}

int raise_current_exception(const char* call_name, MPI_Comm communicator) {
  try {
    throw;
  } catch (const HandledError& error) {
    return error.code;
  } catch (...) {
    Communicator* object = is_library_running() ? find_communicator_object(communicator) : nullptr;
    return dispatch_error(call_name, convert_current_exception(), object, {});
  }
}

int raise_current_exception(const char* call_name, MPI_Errhandler handler) {
  return dispatch_error(call_name, convert_current_exception(), nullptr, find_error_handler(handler));
}

int raise_current_exception(const char* call_name, MPI_File file) {
  if (!is_library_running()) return raise_current_exception(call_name, MPI_COMM_NULL);
  try {
    throw;
  } catch (const HandledError& error) {
    return error.code;
  } catch (...) {
    if (file_table.find(file) == nullptr) file = MPI_FILE_NULL;
    return pass_to_handler(call_name, convert_current_exception(), get_file_error_handler(file),
                           reinterpret_cast<MPI_Comm>(file));
  }
}

int raise_current_exception(const char* call_name, MPI_Win window) {
  const WindowEntry* const entry = is_library_running() ? window_table.find(window) : nullptr;
  if (entry == nullptr) return raise_current_exception(call_name, MPI_COMM_NULL);
  return dispatch_error(call_name, convert_current_exception(), entry->communicator, {});
}

int raise_unsupported(const char* call_name, MPI_Comm communicator) {
  return raise_unsupported_on(call_name, communicator);
}

int raise_unsupported(const char* call_name, MPI_Errhandler handler) {
  return raise_unsupported_on(call_name, handler);
}

int create_unsupported_code(const char* call_name) noexcept { return raise_unsupported(call_name, MPI_ERRORS_RETURN); }

void call_handler_with_code(const char* call_name, const Ref<ErrorHandler>& handler, MPI_Comm handle, int code) {
  const std::string text = is_error_code(code) ? get_error_string(code) : "";
  // The class decides whether the job restarts, so a forwarded failure must keep it.
  const auto error_class = is_error_code(code) ? static_cast<ErrorClass>(get_error_class(code)) : ErrorClass::kOther;
  const Error error(error_class, text.empty() ? format_text("{}: errorcode = {}", call_name, code) : text);
  invoke_handler(handler, handle, code, error);
}

void call_error_handler(Communicator& communicator, int code) {
  call_handler_with_code("MPI_Comm_call_errhandler", get_error_handler(communicator), get_state(communicator).handle,
                         code);
}

}  // namespace libra::bindings
