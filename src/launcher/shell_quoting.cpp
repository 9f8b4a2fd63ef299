#include "launcher/shell_quoting.h"

#include <algorithm>
#include <cctype>
#include <string_view>

namespace libra {
namespace {

bool is_plain_character(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view("_-+=:,./@%").find(character) != std::string_view::npos;
}

std::string quote_argument(const std::string& argument) {
  if (!argument.empty() && std::ranges::all_of(argument, is_plain_character)) return argument;
  std::string quoted = "'";
  for (const char character : argument) quoted += character == '\'' ? "'\\''" : std::string(1, character);
  return quoted + "'";
}

}  // namespace

std::string format_shell_command(const std::vector<std::string>& arguments) {
  std::string command;
  for (const std::string& argument : arguments) command += (command.empty() ? "" : " ") + quote_argument(argument);
  return command;
}

}  // namespace libra
