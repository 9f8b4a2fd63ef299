// The restorer's own memory can lie where the image's belongs. So each mapping of the image is first built in a staging
// area that neither uses, by ordinary code that can report errors, and address_space_switch.h then moves it.
#pragma once

#include <functional>
#include <vector>

#include "image/inherited_files.h"
#include "image/restore/image_file.h"

namespace libra::image {

struct AddressRange {
  std::uintptr_t begin;
  std::uintptr_t end;

  std::size_t get_size() const { return end - begin; }
  bool overlaps(const AddressRange& other) const { return begin < other.end && other.begin < end; }
};

struct MappingMove {
  AddressRange source;
  std::uintptr_t destination;
};

struct StagedMemory {
  // In the order of execution. The kernel's mappings come first if they are in the image's way.
  std::vector<MappingMove> kernel_moves;
  std::vector<MappingMove> image_moves;
  // The staging area, and the kernel's mappings if they stay.
  std::vector<AddressRange> retained_ranges;
  // A part of the staging area that is mapped for the caller.
  AddressRange work_range;
  std::uintptr_t vdso_address = 0;  // after the moves
  std::vector<pid_t> lock_owner_ids;
};

// `prepare_files` runs after the anonymous mappings are built, and before any other file than the image is used. It may
// add to `inherited_files`. `copy_directory` is that of program_files.h. Throws Error if a mapped file is missing or
// has changed, or memory is short.
StagedMemory stage_memory(const ImageFile& image, const std::vector<InheritedFile>& inherited_files,
                          const std::string& copy_directory, const std::function<void()>& prepare_files);

// Throws Error if the agent has not passed the file.
const InheritedFile& find_inherited_file(std::span<const InheritedFile> files, std::string_view name);

}  // namespace libra::image
