#include "options.h"

#include <mpi.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <limits>

#include "checkpoints.h"
#include "log.h"

namespace coastal {
namespace {

// These keep every global cell index below 2^63.
constexpr int kMaxExtent = 1 << 20;
constexpr std::int64_t kMaxCellCount = std::int64_t{1} << 48;
constexpr int kMaxFieldCount = 1024;
constexpr std::int64_t kMaxStepCount = 1'000'000'000'000;

std::optional<std::int64_t> parse_integer(const std::string& text, std::int64_t min_value, std::int64_t max_value) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool is_valid = error == std::errc{} && end == text.data() + text.size();
  return is_valid && value >= min_value && value <= max_value ? std::optional(value) : std::nullopt;
}

Triple parse_triple(const std::string& option, const std::string& text) {
  Triple counts{};
  std::istringstream stream(text);
  for (const Axis axis : kAxes) {
    std::string part;
    std::getline(stream, part, axis == kZ ? '\0' : 'x');
    counts[axis] = static_cast<int>(parse_integer(part, 1, kMaxExtent).value_or(0));
  }
  if (compute_product(counts) > 0) return counts;
  throw UsageError(option + " '" + text + "' is not XxYxZ with three integers from 1 to " + std::to_string(kMaxExtent));
}

template <typename Integer>
void add_integer_option(CLI::App& app, const std::string& name, Integer& value, std::int64_t min_value,
                        std::int64_t max_value, const std::string& description) {
  const auto set_value = [=, &value](const std::string& text) {
    const auto parsed = parse_integer(text, min_value, max_value);
    if (!parsed) {
      throw UsageError(name + " '" + text + "' is not an integer from " + std::to_string(min_value) + " to " +
                       std::to_string(max_value));
    }
    value = static_cast<Integer>(*parsed);
  };
  app.add_option_function<std::string>(name, set_value, description)
      ->type_name("N")
      ->default_str(std::to_string(value));
}

// An unset shell variable leaves an option without its value. CLI11 would take the next option for it, also after
// "--option=", and would treat an empty value as an absent option.
void check_option_values(const CLI::App& app, const std::vector<std::string>& arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::size_t separator = arguments[index].find('=');
    const std::string name = arguments[index].substr(0, separator);
    const CLI::Option* option = name.starts_with("--") ? app.get_option_no_throw(name) : nullptr;
    if (option == nullptr || option->get_items_expected_max() == 0) continue;
    const bool is_separate = separator == std::string::npos;
    if (is_separate &&
        (++index == arguments.size() || arguments[index].starts_with("--") || arguments[index] == "-h")) {
      throw UsageError(name + " needs a value");
    }
    const std::string value = is_separate ? arguments[index] : arguments[index].substr(separator + 1);
    if (CLI::detail::trim_copy(value).empty()) throw UsageError(name + " has an empty value");
  }
}

Triple select_dims(const Triple& grid, const std::optional<std::string>& text, int rank_count) {
  const std::string ranks = std::to_string(rank_count) + " ranks";
  if (!text) {
    if (const auto dims = choose_dims(grid, rank_count)) return *dims;
    throw UsageError("--grid " + format_triple(grid) + " cannot be split into nonempty blocks for " + ranks);
  }
  const Triple dims = parse_triple("--dims", *text);
  if (compute_product(dims) != rank_count) {
    throw UsageError("--dims " + *text + " has " + std::to_string(compute_product(dims)) + " blocks, but the job has " +
                     ranks);
  }
  if (!std::equal(dims.begin(), dims.end(), grid.begin(), std::less_equal())) {
    throw UsageError("--dims " + *text + " has more blocks than --grid " + format_triple(grid) +
                     " has cells on an axis");
  }
  return dims;
}

void check_sizes(const Options& options) {
  const std::string grid = "--grid " + format_triple(options.grid);
  if (compute_product(options.grid) > kMaxCellCount) throw UsageError(grid + " has more than 2^48 cells");
  const Triple last = {options.dims[kX] - 1, options.dims[kY] - 1, options.dims[kZ] - 1};
  const Triple largest_size = create_block(options.grid, options.dims, last).size;
  const std::int64_t face_size = compute_product(largest_size) / std::ranges::min(largest_size) * options.field_count;
  if (face_size > std::numeric_limits<int>::max()) {
    throw UsageError(grid + " gives halos of " + std::to_string(face_size) + " values, above 2^31; use more ranks");
  }
}

std::string describe_version() {
  std::array<char, MPI_MAX_LIBRARY_VERSION_STRING> text{};
  int length = 0;
  MPI_Get_library_version(text.data(), &length);
  return std::string("coastal_model on ") + text.data();
}

}  // namespace

std::optional<Options> parse_options(int argument_count, char** arguments, int rank_count) {
  Options options;
  std::string grid_text = "256x128x20";
  std::optional<std::string> dims_text;
  CLI::App app("Advection and diffusion of tracers around a coastline.", "coastal_model");
  app.add_option("--grid", grid_text, "Cells alongshore, offshore and vertically")
      ->type_name("XxYxZ")
      ->capture_default_str();
  app.add_option("--dims", dims_text, "Ranks per axis; by default those with the smallest halos")->type_name("XxYxZ");
  add_integer_option(app, "--steps", options.step_count, 0, kMaxStepCount, "Time steps");
  add_integer_option(app, "--fields", options.field_count, 1, kMaxFieldCount, "Tracers");
  add_integer_option(app, "--checkpoint-interval", options.checkpoint_interval, 0, kMaxStepCount,
                     "Steps between the model's own saves, or 0 only to restore; needs mpiexec --checkpoint-dir");
  app.add_option("--image", options.image_path, "Write a PNG map of the first tracer")->type_name("FILE");
  CLI::Option* output = app.add_option("--output", options.output_path, "Write the tracers to a NetCDF file");
  output->type_name("FILE");
  add_integer_option(app, "--output-interval", options.output_interval, 1, kMaxStepCount, "Steps between records");
  app.get_option("--output-interval")->needs(output);
  app.add_flag("--timeline", options.should_print_timeline, "Print the times of saves, errors and restarts");
  app.set_version_flag("--version", describe_version);
  check_option_values(app, {arguments + 1, arguments + argument_count});
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::CallForHelp&) {
    if (is_root()) std::fputs(app.help().c_str(), stdout);
    return std::nullopt;
  } catch (const CLI::CallForVersion& version) {
    if (is_root()) std::puts(version.what());
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    throw UsageError(error.what());
  }
  options.has_checkpoint_calls = app.count("--checkpoint-interval") > 0;
  if (!COASTAL_HAS_MPIX && options.checkpoint_interval > 0) {
    throw UsageError("--checkpoint-interval " + std::to_string(options.checkpoint_interval) +
                     " needs Libra's mpix.h, and this program was built without it");
  }
  options.grid = parse_triple("--grid", grid_text);
  options.dims = select_dims(options.grid, dims_text, rank_count);
  check_sizes(options);
  return options;
}

}  // namespace coastal
