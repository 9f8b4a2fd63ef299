// What the descriptors of one process have in common with others of its frozen tree.
#pragma once

#include <optional>

#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"

namespace libra::image {

struct MemberDescriptor {
  std::size_t member_index;
  int descriptor;
};

// Whether both refer to one open file description. `flag` is a status flag without an effect on this kind of file.
// `other_pid` is 0 for this process.
bool is_same_description(int descriptor, pid_t other_pid, int other_descriptor, int flag);

// Returns the first descriptor of an earlier member that refers to the file `inode`; with `must_share_position`, to the
// description of `descriptor`.
std::optional<MemberDescriptor> find_earlier_holder(const Inheritance& inheritance, int descriptor, ino_t inode,
                                                    bool must_share_position);

// Whether the other end of the pipe is closed, or belongs to a member.
bool is_internal_pipe(const ProcessTree& tree, int descriptor, ino_t inode, bool is_read_end);

// Copies the bytes in the pipe to the text table, and leaves them in the pipe.
Extent copy_pipe_contents(int read_end, ImageTables& tables, Refusal& refusal);

// See kScratchFileName. The name is that of an inherited file.
bool is_scratch_file(std::string_view path);
std::array<char, 64> format_scratch_name(ino_t inode);

}  // namespace libra::image
