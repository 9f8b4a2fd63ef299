#include "image/inherited_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "base/error.h"

namespace libra {

InheritedFile describe_inherited_file(std::string_view name, int descriptor) {
  struct stat status {};
  check_system_call(::fstat(descriptor, &status), format_text("inspect the descriptor of {}", name));
  const auto* const stream = std::ranges::find(kStandardStreamNames, name);
  if (stream != std::end(kStandardStreamNames)) descriptor = static_cast<int>(stream - kStandardStreamNames);
  return {std::string(name), descriptor, status.st_dev, status.st_ino};
}

std::string format_inherited_files(std::span<const InheritedFile> files) {
  std::string text;
  for (const auto& [name, descriptor, device, inode] : files) {
    text += format_text("{} {} {} {} ", name, descriptor, device, inode);
  }
  return text;
}

std::vector<InheritedFile> take_inherited_files() {
  const char* text = std::getenv(kInheritedFilesVariable);
  if (text == nullptr) return {};
  std::vector<InheritedFile> files;
  std::istringstream stream(text);
  ::unsetenv(kInheritedFilesVariable);
  stream.imbue(std::locale::classic());
  for (InheritedFile file; stream >> file.name >> file.descriptor >> file.device >> file.inode;) files.push_back(file);
  return files;
}

bool is_still_open(const InheritedFile& file) {
  struct stat status {};
  return ::fstat(file.descriptor, &status) == 0 && status.st_dev == file.device && status.st_ino == file.inode;
}

}  // namespace libra
