#pragma once

#include <span>

#include "image/inherited_files.h"
#include "image/restore/image_file.h"

namespace libra::image {

// Gives this process the descriptors and file locks of `image`, and closes all others but that of `image`. The
// descriptors in `inherited_files` stay valid, under other numbers, also if it throws Error; one that the image does
// not use becomes -1.
void restore_descriptors(ImageFile& image, std::size_t member_index, std::span<InheritedFile> inherited_files);

// For a record of kPath or kDeletedFile. `original` is another descriptor of the deleted file, or -1.
FileDescriptor open_recorded_file(const ImageFile& image, const DescriptorRecord& record, int original);

}  // namespace libra::image
