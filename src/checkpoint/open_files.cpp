#include "checkpoint/open_files.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "base/fortran_runtime.h"
#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

// glibc's list of streams. fflush(nullptr) would wait for every stream, such as a stdin that another thread reads.
// NOLINTBEGIN(bugprone-reserved-identifier)
#pragma GCC visibility push(default)
extern "C" {
void _IO_list_lock();
void _IO_list_unlock();
FILE* _IO_iter_begin();
FILE* _IO_iter_next(FILE* stream);
}
#pragma GCC visibility pop
// NOLINTEND(bugprone-reserved-identifier)

namespace libra {
namespace {

using DescriptorPaths = std::map<int, std::string>;

// Without /proc the result is empty.
DescriptorPaths list_written_files(const std::string& directory) {
  DescriptorPaths paths;
  std::error_code code;
  const std::string prefix = std::filesystem::canonical(directory, code) / "";
  if (code) return paths;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", code), end; entry != end; entry.increment(code)) {
    const std::string path = std::filesystem::read_symlink(entry->path(), code);
    if (!path.starts_with(prefix)) continue;
    const int descriptor = std::stoi(entry->path().filename());
    const int flags = ::fcntl(descriptor, F_GETFL);
    struct stat status {};
    if (flags >= 0 && (flags & O_ACCMODE) != O_RDONLY && ::fstat(descriptor, &status) == 0 && status.st_nlink > 0)
      paths[descriptor] = path.substr(prefix.size());
  }
  return paths;
}

void flush_c_streams(const std::string& directory, const DescriptorPaths& paths) {
  _IO_list_lock();
  const storage::Outcome failure = storage::capture_failure([&] {
    for (FILE* stream = _IO_iter_begin(); stream != nullptr; stream = _IO_iter_next(stream)) {
      const auto path = paths.find(::fileno(stream));
      if (path != paths.end() && ::__fpending(stream) > 0 && std::fflush(stream) != 0)
        storage::throw_file_error("write", storage::join_path(directory, path->second));
    }
  });
  _IO_list_unlock();
  if (failure) throw failure->convert_to_error();
}

void flush_fortran_units(const std::string& directory, const std::set<std::string>& relative_paths) {
  for (const FortranRuntime& runtime : FortranRuntime::list_runtimes()) {
    for (const std::string& relative_path : relative_paths) {
      const std::string path = storage::join_path(directory, relative_path);
      if (!runtime.flush_file(path)) storage::throw_file_error("write", path);
    }
  }
}

}  // namespace

std::set<std::string> flush_open_files(const std::string& directory) {
  const DescriptorPaths paths = list_written_files(directory);
  if (paths.empty()) return {};
  flush_c_streams(directory, paths);
  std::set<std::string> result;
  for (const auto& [descriptor, path] : paths) result.insert(path);
  flush_fortran_units(directory, result);
  return result;
}

}  // namespace libra
