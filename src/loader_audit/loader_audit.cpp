// An rtld-audit(7) library that makes ranks load the libmpi_abi that belongs to mpiexec. On another implementation
// each of them would silently run as a one-rank job. LD_LIBRARY_PATH is not enough, since a DT_RPATH entry takes
// precedence over it, and LD_PRELOAD would load the whole library into shells and programs that never call MPI.
#include <link.h>
#include <linux/limits.h>

#include "base/foreign_library_names.h"
#include "loader_audit/text.h"

namespace {

using libra::has_prefix;

const char* find_file_name(const char* path) {
  const char* file_name = path;
  for (; *path != '\0'; ++path) {
    if (*path == '/') file_name = path + 1;
  }
  return file_name;
}

// The loader prints this name when it fails to find it.
constexpr const char* kForeignLibraryMessage =
    "the program is linked to another MPI library (libmpi.so or libmpich.so); rebuild it with Libra's mpicc";

// The value of LIBRA_LIBRARY_DIR with a trailing slash, then the name of the library being loaded.
char library_path[PATH_MAX];
char* library_file_name = nullptr;

char* copy_text(char* destination, const char* text) {
  while (*text != '\0' && destination < library_path + sizeof library_path - 1) *destination++ = *text++;
  *destination = '\0';
  return destination;
}

// The loader passes these arguments to constructors.
[[gnu::constructor]] void read_library_directory(int /*argument_count*/, char** /*arguments*/, char** environment) {
  if (const char* directory = libra::find_value(environment, "LIBRA_LIBRARY_DIR="))
    library_file_name = copy_text(copy_text(library_path, directory), "/");
}

}  // namespace

extern "C" {

[[gnu::visibility("default")]] unsigned int la_version(unsigned int /*version*/) { return 1; }

// Returns the name to search for.
[[gnu::visibility("default")]] char* la_objsearch(const char* name, uintptr_t* /*cookie*/, unsigned int flag) {
  if (flag != LA_SER_ORIG) return const_cast<char*>(name);
  const char* file_name = find_file_name(name);
  if (library_file_name != nullptr && has_prefix(file_name, "libmpi_abi.so")) {
    // MPICH 5.0.0 has the same ABI under this name.
    copy_text(library_file_name, has_prefix(file_name, "libmpi_abi.so.0") ? "libmpi_abi.so.1" : file_name);
    return library_path;
  }
  for (const char* prefix : libra::kForeignLibraryPrefixes) {
    if (has_prefix(file_name, prefix)) return const_cast<char*>(kForeignLibraryMessage);
  }
  return const_cast<char*>(name);
}

}  // extern "C"
