// Detects an option that has lost its value. A shell drops an unquoted variable that is unset, so the argument after
// the option is then the next option or the program. "--option=VALUE" is unambiguous, and may have any value but an
// empty one.
#pragma once

#include <string>

namespace libra {

// Whether `argument` is an option, "--" or ":". A negative number is none of them.
bool is_option_or_separator(const std::string& argument);

// Whether `argument` denotes an executable or a script, as a path or through PATH. A file or directory in the working
// directory hides a program of the same name in PATH.
bool is_program_name(const std::string& argument);

// Whether `argument` is the name of a common command that runs another one, such as nice.
bool is_wrapper_name(const std::string& argument);

}  // namespace libra
