// The files that an agent passes to a rank. An image names them and does not contain them: the restorer puts the new
// agent's file of the same name behind each descriptor and each shared mapping of the old one.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace libra {

// Its value comes from format_inherited_files. A rank can be saved as an image only if it is set.
inline constexpr const char* kInheritedFilesVariable = "LIBRA_IMAGE_FILES";

// The names with a meaning for this module. The agent chooses the others, of up to 31 characters without spaces.
inline constexpr std::string_view kImageSocketName = "image";
inline constexpr std::string_view kControlSocketName = "control";
inline constexpr std::string_view kStandardStreamNames[] = {"stdin", "stdout", "stderr"};
// If the restorer has no file of such a name, every use of the rank's descriptor fails with EBADF.
inline constexpr std::string_view kOptionalFilePrefix = "optional-";

// An image leaves out the contents of a memory file of this name, the copy of a program's own checkpoint. The restored
// process has a new one of the same size.
inline constexpr const char* kScratchFileName = "libra-checkpoint";

struct InheritedFile {
  std::string name;
  int descriptor = -1;  // in the child
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
};

// `descriptor` is open in the caller. It has the same number in the child, unless `name` is that of a standard stream.
InheritedFile describe_inherited_file(std::string_view name, int descriptor);

std::string format_inherited_files(std::span<const InheritedFile> files);
// Reads the variable and removes it, so that the programs which this one starts do not see it.
std::vector<InheritedFile> take_inherited_files();
// Whether the descriptor still refers to the file. A wrapper may have closed it.
bool is_still_open(const InheritedFile& file);

}  // namespace libra
