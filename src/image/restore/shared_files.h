// The pipes and open files that several descriptors or processes of a tree share. The restorer creates them before it
// forks, and each process then takes its own by name, like the files of the agent.
#pragma once

#include <vector>

#include "image/inherited_files.h"
#include "image/process_tree.h"
#include "image/restore/image_file.h"

namespace libra::image {

// Appends them to `files`. The members of `tree` have their extents in `file`. Throws Error.
void create_shared_files(FileDescriptor& file, const ProcessTree& tree, std::vector<InheritedFile>& files);

// The name that the file of a member's descriptor has if it is inherited or shared.
std::string get_shared_name(const ImageFile& image, std::size_t member_index, const DescriptorRecord& record);

}  // namespace libra::image
