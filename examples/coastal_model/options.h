#pragma once

#include <stdexcept>

#include "grid.h"

namespace coastal {

struct Options {
  Triple grid{};
  Triple dims{};
  std::int64_t step_count = 200;
  int field_count = 1;
  std::int64_t checkpoint_interval = 0;  // 0 disables saves.
  bool has_checkpoint_calls = false;
  bool should_print_timeline = false;
  std::string image_path;   // Empty for no image.
  std::string output_path;  // Empty for no history.
  std::int64_t output_interval = 100;
};

// An error that every rank detects. Its text names the option and its value.
struct UsageError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns nothing after printing the help text. Throws a UsageError.
std::optional<Options> parse_options(int argument_count, char** arguments, int rank_count);

}  // namespace coastal
