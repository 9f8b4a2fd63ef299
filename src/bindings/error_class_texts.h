#pragma once

namespace libra::bindings {

// Returns the description of a predefined error class, or null for any other value.
const char* find_class_text(int error_class);

}  // namespace libra::bindings
