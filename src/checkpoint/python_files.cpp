#include "checkpoint/python_files.h"

#include <cerrno>
#include <memory>
#include <sstream>

#include "checkpoint/file_references.h"
#include "storage/failure.h"

#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] int Py_IsInitialized();
[[gnu::weak]] int Py_AddPendingCall(int (*function)(void*), void* argument);
[[gnu::weak]] void Py_DecRef(void* object);
[[gnu::weak]] void* PyGILState_GetThisThreadState();
[[gnu::weak]] int PyGILState_Ensure();
[[gnu::weak]] void PyGILState_Release(int state);
[[gnu::weak]] void* PyDict_New();
[[gnu::weak]] void PyDict_Clear(void* dictionary);
[[gnu::weak]] void* PyDict_GetItemString(void* dictionary, const char* key);
[[gnu::weak]] void* PyRun_StringFlags(const char* source, int start, void* globals, void* locals, void* flags);
[[gnu::weak]] const char* PyUnicode_AsUTF8(void* text);
[[gnu::weak]] void PyErr_Fetch(void** type, void** value, void** traceback);
[[gnu::weak]] void PyErr_Restore(void* type, void* value, void* traceback);
}
#pragma GCC visibility pop

namespace libra {
namespace {

constexpr int kFileInput = 257;  // Py_file_input

// It tests exact types, so that it calls no method of the program. ValueError means a closed or detached object, and
// RuntimeError a save from a signal handler that has interrupted a write.
constexpr const char* kFlushSource = R"(
import _io, errno, gc
result = ""
binary_types = (_io.BufferedWriter, _io.BufferedRandom)
type_ids = set(map(id, (_io.TextIOWrapper, *binary_types)))
for file in gc.get_objects():
    if id(type(file)) not in type_ids:
        continue
    try:
        raw = file.buffer if type(file) is _io.TextIOWrapper else file
        raw = raw.raw if type(raw) in binary_types else raw
        descriptor = raw.fileno() if type(raw) is _io.FileIO else -1
        if descriptor in descriptors:
            file.flush()
            if type(file) is _io.TextIOWrapper:
                result += f"{descriptor} 0 "
    except (ValueError, AttributeError):
        pass
    except (OSError, RuntimeError) as error:
        result += f"{descriptor} {getattr(error, 'errno', None) or errno.EBUSY} "
)";

struct PythonException {
  void* type = nullptr;
  void* value = nullptr;
  void* traceback = nullptr;
};

int raise_exception(void* argument) {
  const std::unique_ptr<PythonException> exception(static_cast<PythonException*>(argument));
  PyErr_Restore(exception->type, exception->value, exception->traceback);
  return -1;
}

// A signal handler of the program has raised the exception, which the program gets when the MPI call has returned.
void defer_exception() {
  auto* exception = new PythonException;
  PyErr_Fetch(&exception->type, &exception->value, &exception->traceback);
  Py_AddPendingCall(raise_exception, exception);
}

// Returns the variable `result`, or nothing after an exception.
std::optional<std::string> run_source(const std::string& source) {
  const int lock_state = PyGILState_Ensure();
  void* variables = PyDict_New();
  std::optional<std::string> result;
  if (void* none = PyRun_StringFlags(source.c_str(), kFileInput, variables, variables, nullptr)) {
    Py_DecRef(none);
    result = PyUnicode_AsUTF8(PyDict_GetItemString(variables, "result"));
  } else {
    defer_exception();
  }
  PyDict_Clear(variables);
  Py_DecRef(variables);
  PyGILState_Release(lock_state);
  return result;
}

}  // namespace

FlushResults flush_python_files(const std::string& directory) {
  if (!PyRun_StringFlags || !Py_IsInitialized() || PyGILState_GetThisThreadState() == nullptr) return {};
  std::vector<FileReference> references;
  // The save lists them again, and reports the error.
  storage::capture_failure([&] { references = list_file_references(directory, ReferenceScope::kProcess); });
  FlushResults results;
  std::string descriptors;
  for (const FileReference& reference : references) {
    if (!reference.is_own_descriptor() || !reference.is_written()) continue;
    results[reference.descriptor] = EINTR;
    descriptors += format_text("{},", reference.descriptor);
  }
  if (results.empty()) return results;
  const std::optional<std::string> text = run_source(format_text("descriptors = {}{}", descriptors, kFlushSource));
  if (!text) return results;
  results.clear();
  std::istringstream numbers(*text);
  for (int descriptor = 0, error = 0; numbers >> descriptor >> error;)
    results[descriptor] = std::max(results[descriptor], error);
  return results;
}

}  // namespace libra
