// What the preloaded library (src/journal_preload) exports beside the functions of the C library.
#pragma once

#include <span>

#include "file_journal/node_state.h"

namespace libra::file_journal {

struct PreloadInterface {
  NodeState* state;  // null if the process has no journal
  int local_index;
  void (*declare_checkpoints)();
  void (*pass_boundary)();
  void (*handle_thaw)();
  // For late_attachment.h.
  bool (*start_recording)();
  std::span<const std::uint64_t> excluded_path_hashes;
};

}  // namespace libra::file_journal

extern "C" [[gnu::weak, gnu::visibility("default")]] libra::file_journal::PreloadInterface libra_file_journal_1;
