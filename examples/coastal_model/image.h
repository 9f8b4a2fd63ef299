// A PNG map of the first tracer at the surface. Both functions are collective over the world communicator.
#pragma once

#include <string>

#include "tracers.h"

namespace coastal {

// Returns whether the root can write `path`, after reporting it if not. Leaves an existing file unchanged.
bool check_image_path(const std::string& path);

// Returns false on the root, after reporting the cause, if the file could not be written.
bool write_image(const std::string& path, const Tracers& tracers);

}  // namespace coastal
