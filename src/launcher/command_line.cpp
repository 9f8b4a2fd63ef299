// The command line is a list of sections that ":" separates. Each has options, a program and its arguments. Long
// options may start with one dash, as in MPICH and Open MPI, so they are normalized before CLI11 sees them.
#include "launcher/command_line.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>

#include "launcher/option_table.h"
#include "launcher/shell_quoting.h"

namespace libra {
namespace {

class CommandLineParser {
 public:
  explicit CommandLineParser(const std::vector<std::string>& arguments)
      : arguments_(arguments), resume_arguments_{arguments.front()} {}

  CommandLine parse() {
    for (parse_section(); has_argument() && !command_.information; parse_section()) take_argument();
    for (Program& program : command_.job.programs) program.environment.insert(environment_.begin(), environment_.end());
    if (!command_.job.checkpoint_directory.empty()) {
      command_.job.resume_command = format_resume_command(StartMode::kResume);
      command_.job.resume_or_start_command = format_resume_command(StartMode::kResumeOrStart);
    }
    return std::move(command_);
  }

 private:
  bool has_argument() const { return position_ < arguments_.size(); }

  std::string format_resume_command(StartMode mode) const {
    std::vector<std::string> arguments = resume_arguments_;
    arguments.emplace(arguments.begin() + 1, get_option_name(mode));
    return format_shell_command(arguments);
  }

  void parse_section() {
    Program& program = command_.job.programs.emplace_back();
    CLI::App parser("Runs an MPI job: mpiexec [OPTIONS] PROGRAM [ARGUMENTS] [: [OPTIONS] PROGRAM ...]", "mpiexec");
    define_options(parser, command_, environment_, program);
    std::vector<std::string> options;
    while (has_argument() && arguments_[position_].starts_with('-') && read_option(parser, options)) {
    }
    apply_options(parser, std::move(options));
    while (has_argument() && arguments_[position_] != ":") program.arguments.push_back(take_argument());
    if (program.arguments.empty() && !command_.information) {
      throw_error(ErrorClass::kArgument, "no program is given; see mpiexec --help");
    }
  }

  std::string take_argument() { return resume_arguments_.emplace_back(arguments_[position_++]); }

  std::string take_value(const std::string& name) {
    if (!has_argument()) throw_error(ErrorClass::kArgument, "{} needs a value", name);
    return take_argument();
  }

  // Appends the next option and its value to `options`. Returns false after "--".
  bool read_option(const CLI::App& parser, std::vector<std::string>& options) {
    const std::string argument = take_argument();
    if (argument == "--") return false;
    const std::size_t separator = argument.find('=');
    const std::string spelling = argument.substr(0, separator);
    const std::string word = spelling.substr(spelling.starts_with("--") ? 2 : 1);
    const std::string& name = options.emplace_back((word.size() == 1 ? "-" : "--") + word);
    const CLI::Option* option = parser.get_option_no_throw(name);
    if (option == nullptr) throw_error(ErrorClass::kArgument, "unknown option {}; see mpiexec --help", spelling);
    if (name == "--resume" || name == "--resume-or-start" || name == "--discard-checkpoints")
      resume_arguments_.pop_back();
    if (option->get_items_expected_max() == 0) {
      if (separator != std::string::npos) throw_error(ErrorClass::kArgument, "{} takes no value", argument);
      return true;
    }
    check_unique_host_option(*option, spelling);
    std::string value = separator == std::string::npos ? take_value(spelling) : argument.substr(separator + 1);
    const bool takes_pair = word == "env" || word == "genv" || word == "mca";
    if (takes_pair && value.find('=') == std::string::npos) value += '=' + take_value(spelling);
    options.push_back(std::move(value));
    return true;
  }

  void check_unique_host_option(const CLI::Option& option, const std::string& spelling) const {
    if (option.check_name("--hosts") && command_.hosts) {
      throw_error(ErrorClass::kArgument, "{} applies to the whole job and may appear in one section only", spelling);
    }
  }

  void apply_options(CLI::App& parser, std::vector<std::string> options) {
    std::ranges::reverse(options);
    try {
      parser.parse(options);
    } catch (const CLI::CallForHelp&) {
      command_.information = parser.help();
    } catch (const CLI::CallForVersion& version) {
      command_.information = std::string(version.what()) + '\n';
    } catch (const CLI::ParseError& error) {
      throw_error(ErrorClass::kArgument, "{}", error.what());
    }
  }

  const std::vector<std::string>& arguments_;
  std::size_t position_ = 1;
  std::vector<std::string> resume_arguments_;
  Environment environment_;
  CommandLine command_;
};

}  // namespace

CommandLine parse_command_line(const std::vector<std::string>& arguments) {
  return CommandLineParser(arguments).parse();
}

}  // namespace libra
