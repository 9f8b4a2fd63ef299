#pragma once

#include "storage/layout.h"

namespace libra::storage {

// An attempt record of format version 1 does not say whether a save was confirmed. For such an attempt, returns the
// path of a temporary file that shows that its first save was not, if there is one. Does not throw.
std::optional<std::string> find_unpublished_first_save_file(Disk& disk, const std::string& series_path,
                                                            Generation generation);

}  // namespace libra::storage
