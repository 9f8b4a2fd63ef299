// The command line is a list of sections that ":" separates. Each has options, a program and its arguments. Long
// options may start with one dash, as in MPICH and Open MPI, so they are normalized before CLI11 sees them.
#include "launcher/command_line.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <algorithm>

#include "launcher/option_table.h"
#include "launcher/option_value.h"
#include "launcher/shell_quoting.h"

namespace libra {
namespace {

// Returns the spelling under which CLI11 knows the option in `argument`.
std::string normalize_option_name(const std::string& argument) {
  const std::string word = argument.substr(0, argument.find('=')).substr(argument.starts_with("--") ? 2 : 1);
  return (word.size() == 1 ? "-" : "--") + word;
}

// These apply only to the creation of a job, so the command that resumes it omits them.
bool is_start_option(const std::string& name) {
  return name == "--resume" || name == "--resume-or-start" || name == "--discard-checkpoints" ||
         name == "--resume-from" || name == "--allow-older-checkpoint";
}

[[noreturn]] void throw_missing_value(const std::string& name, const char* kind, const std::string& argument) {
  throw_error(ErrorClass::kArgument,
              "{0} needs a value, but is followed by the {1} {2}; if that is its value, write {0}={2}", name, kind,
              argument);
}

class CommandLineParser {
 public:
  CommandLineParser(const std::vector<std::string>& arguments, bool has_programs)
      : arguments_(arguments), has_programs_(has_programs), resume_arguments_{arguments.front()} {}

  CommandLine parse() {
    for (parse_section(); has_argument() && !command_.information; parse_section()) take_argument();
    for (Program& program : command_.job.programs) program.environment.insert(environment_.begin(), environment_.end());
    if (!command_.job.checkpoint_directory.empty()) {
      command_.job.resume_command = format_resume_command(StartMode::kResume);
      command_.job.resume_or_start_command = format_resume_command(StartMode::kResumeOrStart);
      command_.job.original_command = format_shell_command(arguments_);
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
    if (has_programs_) return read_program(program);
    if (has_argument()) throw_error(ErrorClass::kArgument, "'{}' is not an option", arguments_[position_]);
  }

  void read_program(Program& program) {
    while (has_argument() && arguments_[position_] != ":") program.arguments.push_back(take_argument());
    if (command_.information) return;
    if (program.arguments.empty()) throw_error(ErrorClass::kArgument, "no program is given; see mpiexec --help");
    if (program.arguments.front().empty()) throw_error(ErrorClass::kArgument, "the program's name is empty");
  }

  std::string take_argument() { return resume_arguments_.emplace_back(arguments_[position_++]); }

  std::string take_value(const std::string& name) {
    if (!has_argument()) throw_error(ErrorClass::kArgument, "{} needs a value", name);
    return take_argument();
  }

  std::string take_option_value(const CLI::Option& option, const std::string& spelling) {
    std::string value = take_value(spelling);
    if (is_option_or_separator(value)) throw_missing_value(spelling, "option", value);
    if (accepts_any_name(option) && is_program_name(value)) throw_missing_value(spelling, "program", value);
    return value;
  }

  // The VALUE of "-genv NAME VALUE" may well be empty, or "-O2", or "true", which is also a program in PATH.
  std::string take_variable_value(const CLI::App& parser, const std::string& name) {
    std::string value = take_value(name);
    const bool is_known_option = value.starts_with('-') && parser.get_option_no_throw(normalize_option_name(value));
    if (is_known_option || value == "--" || value == ":") throw_missing_value(name, "option", value);
    if ((value.find('/') != std::string::npos || is_wrapper_name(value)) && is_program_name(value))
      throw_missing_value(name, "program", value);
    return value;
  }

  // Appends the next option and its value to `options`. Returns false after "--".
  bool read_option(const CLI::App& parser, std::vector<std::string>& options) {
    const std::string argument = take_argument();
    if (argument == "--") return false;
    const std::size_t separator = argument.find('=');
    const std::string spelling = argument.substr(0, separator);
    const std::string& name = options.emplace_back(normalize_option_name(argument));
    const CLI::Option* option = parser.get_option_no_throw(name);
    if (option == nullptr) throw_error(ErrorClass::kArgument, "unknown option {}; see mpiexec --help", spelling);
    if (is_start_option(name)) resume_arguments_.pop_back();
    if (option->get_items_expected_max() == 0) {
      if (separator != std::string::npos) throw_error(ErrorClass::kArgument, "{} takes no value", argument);
      return true;
    }
    check_unique_host_option(*option, spelling);
    std::string value =
        separator == std::string::npos ? take_option_value(*option, spelling) : argument.substr(separator + 1);
    if (is_start_option(name) && separator == std::string::npos) resume_arguments_.pop_back();
    if (CLI::detail::trim_copy(value).empty()) throw_error(ErrorClass::kArgument, "{} has an empty value", spelling);
    const bool takes_pair = name == "--env" || name == "--genv" || name == "--mca";
    if (takes_pair && value.find('=') == std::string::npos)
      value += '=' + take_variable_value(parser, spelling + ' ' + value);
    check_job_option(*option, spelling, value);
    options.push_back(std::move(value));
    return true;
  }

  void check_unique_host_option(const CLI::Option& option, const std::string& spelling) const {
    if (option.check_name("--hosts") && command_.hosts) {
      throw_error(ErrorClass::kArgument, "{} applies to the whole job and may appear in one section only", spelling);
    }
  }

  // CLI11 refuses a repetition within one section.
  void check_job_option(const CLI::Option& option, const std::string& spelling, const std::string& value) {
    const bool is_repeatable = option.get_multi_option_policy() == CLI::MultiOptionPolicy::TakeAll;
    if (is_repeatable || option.check_name("--np") || option.check_name("--wdir")) return;
    const std::size_t section_number = command_.job.programs.size();
    const auto& [first_section_number, first_value] =
        job_values_.try_emplace(option.get_name(), section_number, value).first->second;
    if (first_section_number == section_number || first_value == value) return;
    throw_error(ErrorClass::kArgument, "{} applies to the whole job, but has the values {} and {} in two sections",
                spelling, first_value, value);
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
  bool has_programs_;
  std::size_t position_ = 1;
  std::vector<std::string> resume_arguments_;
  Environment environment_;
  std::map<std::string, std::pair<std::size_t, std::string>> job_values_;  // by option, with their section
  CommandLine command_;
};

}  // namespace

CommandLine parse_command_line(const std::vector<std::string>& arguments) {
  return CommandLineParser(arguments, true).parse();
}

CommandLine parse_option_text(const std::string& text) {
  std::vector<std::string> arguments = split_shell_words(text);
  arguments.emplace(arguments.begin(), "mpiexec");
  CommandLine command = CommandLineParser(arguments, false).parse();
  if (command.information) throw_error(ErrorClass::kArgument, "--help and --version need mpiexec's command line");
  return command;
}

}  // namespace libra
