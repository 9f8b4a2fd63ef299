// getrusage and times of a restored process include the CPU time from before its restores.
#pragma once

#include "image/capture/function_replacement.h"

namespace libra::image {

void add_usage_functions(FunctionReplacements& replacements);

void save_cpu_usage();
void restore_cpu_usage();

}  // namespace libra::image
