// Decides which absolute paths the journal covers. It allocates no memory.
#pragma once

#include "file_journal/node_state.h"

namespace libra::file_journal {

// Whether `path` is `directory` or lies below it. An empty `directory` contains nothing.
bool is_in_directory(const char* path, const char* directory);

// `patterns` is a sequence of C strings that ends with an empty one. Each is an absolute glob of *, ? and [...], in
// which * also matches slashes. It covers the paths that it matches and everything below them.
bool matches_any_pattern(const char* path, const char* patterns);

// Whether `path` belongs to Libra or to the system, and is no output of the job.
bool is_internal_path(const NodeState& state, const char* path);

}  // namespace libra::file_journal
