// The options of mpiexec, in their own spelling and in those of MPICH and Open MPI.
#pragma once

#include <CLI/App.hpp>

#include "launcher/command_line.h"

namespace libra {

// Parsing stores job-wide options in `command`, variables for all programs in `job_environment`, and the options of one
// section in `program`.
void define_options(CLI::App& parser, CommandLine& command, Environment& job_environment, Program& program);

// Whether the option's handler would take a program's name for its value without an error. That holds for the values
// that --help calls FILE, DIRECTORY or NAME.
bool accepts_any_name(const CLI::Option& option);

}  // namespace libra
