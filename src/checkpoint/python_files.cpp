#include "checkpoint/python_files.h"

#include <cerrno>
#include <memory>
#include <optional>
#include <set>
#include <sstream>

#include "base/format.h"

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
[[gnu::weak]] void* PyObject_CallObject(void* function, void* arguments);
[[gnu::weak]] void* PyObject_Type(void* object);
[[gnu::weak]] ssize_t PyList_Size(void* list);
[[gnu::weak]] void* PyList_GetItem(void* list, ssize_t index);
[[gnu::weak]] int PyList_Append(void* list, void* item);
[[gnu::weak]] const char* PyUnicode_AsUTF8(void* text);
[[gnu::weak]] void PyErr_Fetch(void** type, void** value, void** traceback);
[[gnu::weak]] void PyErr_Restore(void* type, void* value, void* traceback);
}
#pragma GCC visibility pop

namespace libra {
namespace {

constexpr int kFileInput = 257;  // Py_file_input

constexpr const char* kSetupSource = R"(
import errno
from _io import BufferedRandom, BufferedWriter, FileIO, TextIOWrapper
from gc import get_objects
files = []
)";

// It tests exact types, so that it calls no method of the program. ValueError means a closed or detached object, and
// RuntimeError a save from a signal handler that has interrupted a write. A text file drops its pending text if the
// binary buffer cannot take it, and only then is that buffer empty after the error.
constexpr const char* kFlushSource = R"(
result = ""
for file in files:
    is_text_at_risk = False
    try:
        raw = file.buffer if type(file) is TextIOWrapper else file
        raw = raw.raw if type(raw) is BufferedWriter or type(raw) is BufferedRandom else raw
        descriptor = raw.fileno() if type(raw) is FileIO else -1
        if descriptor in descriptors:
            if type(file) is TextIOWrapper:
                file.buffer.flush()
                is_text_at_risk = True
            file.flush()
    except (ValueError, AttributeError):
        pass
    except (OSError, RuntimeError) as error:
        has_lost_text = is_text_at_risk and file.buffer.tell() == raw.tell()
        result += f"{descriptor} {getattr(error, 'errno', None) or errno.EBUSY} {has_lost_text:d} "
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

// Each of these two returns false after an exception.
bool run_source(const std::string& source, void* variables) {
  void* none = PyRun_StringFlags(source.c_str(), kFileInput, variables, variables, nullptr);
  Py_DecRef(none);
  return none != nullptr;
}

// No bytecode may run while the list of all objects exists: it would let another thread continue, which cannot resize
// an incomplete tuple that has a second reference.
bool collect_file_objects(void* variables) {
  const auto get_variable = [&](const char* name) { return PyDict_GetItemString(variables, name); };
  const std::set<void*> types{get_variable("TextIOWrapper"), get_variable("BufferedWriter"),
                              get_variable("BufferedRandom")};
  void* files = get_variable("files");
  void* objects = PyObject_CallObject(get_variable("get_objects"), nullptr);
  bool is_complete = objects != nullptr;
  for (ssize_t index = 0; is_complete && index < PyList_Size(objects); ++index) {
    void* object = PyList_GetItem(objects, index);
    void* type = PyObject_Type(object);
    is_complete = !types.contains(type) || PyList_Append(files, object) == 0;
    Py_DecRef(type);
  }
  Py_DecRef(objects);
  return is_complete;
}

// `descriptors` is the source of a tuple. Returns the variable `result`, or nothing after an exception.
std::optional<std::string> flush_file_objects(const std::string& descriptors) {
  const int lock_state = PyGILState_Ensure();
  void* variables = PyDict_New();
  std::optional<std::string> result;
  if (run_source(kSetupSource, variables) && collect_file_objects(variables) &&
      run_source(format_text("descriptors = {}{}", descriptors, kFlushSource), variables)) {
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

bool is_python_thread() {
  return PyRun_StringFlags && Py_IsInitialized() && PyGILState_GetThisThreadState() != nullptr;
}

FlushResults flush_python_files(const std::vector<FileReference>& references, bool& has_lost_text) {
  if (!is_python_thread()) return {};
  FlushResults results;
  std::string descriptors;
  for (const FileReference& reference : references) {
    if (!reference.is_own_descriptor() || !reference.is_written()) continue;
    results[reference.descriptor] = EINTR;
    descriptors += format_text("{},", reference.descriptor);
  }
  if (results.empty()) return results;
  const std::optional<std::string> text = flush_file_objects(descriptors);
  if (!text) return results;
  results.clear();
  std::istringstream numbers(*text);
  for (int descriptor = 0, error = 0, is_lost = 0; numbers >> descriptor >> error >> is_lost;) {
    results[descriptor] = error;
    has_lost_text |= is_lost != 0;
  }
  return results;
}

}  // namespace libra
