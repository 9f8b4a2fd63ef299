// The options of mpiexec, in their own spelling and in those of MPICH and Open MPI.
#pragma once

#include <CLI/App.hpp>

#include "launcher/command_line.h"

namespace libra {

// Parsing stores job-wide options in `command`, variables for all programs in `job_environment`, and the options of one
// section in `program`.
void define_options(CLI::App& parser, CommandLine& command, Environment& job_environment, Program& program);

}  // namespace libra
