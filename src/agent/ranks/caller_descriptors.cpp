#include "agent/ranks/caller_descriptors.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/format.h"
#include "process/descriptors.h"

namespace libra {
namespace {

// A rank that has further ones refuses its image by name.
constexpr std::size_t kMaxFileCount = 16;

std::vector<InheritedFile> find_caller_files() {
  std::vector<InheritedFile> files;
  for (const int descriptor : list_inheritable_descriptors()) {
    struct stat status {};
    if (descriptor <= STDERR_FILENO || files.size() == kMaxFileCount || ::fstat(descriptor, &status) < 0) continue;
    if (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode) || ::isatty(descriptor) == 1)
      files.push_back(describe_inherited_file(format_text("{}{}", kOptionalFilePrefix, descriptor), descriptor));
  }
  return files;
}

}  // namespace

std::vector<InheritedFile> list_caller_files(bool is_restore) {
  static const std::vector<InheritedFile> all_files = find_caller_files();
  std::vector<InheritedFile> files = all_files;
  std::erase_if(files, [=](const InheritedFile& file) {
    return is_restore && (::fcntl(file.descriptor, F_GETFL) & O_ACCMODE) != O_WRONLY;
  });
  return files;
}

}  // namespace libra
