#include "launcher/shell_quoting.h"

#include <wordexp.h>

#include <algorithm>
#include <cctype>
#include <string_view>

#include "base/error.h"

namespace libra {
namespace {

bool is_plain_character(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view("_-+=:,./@%").find(character) != std::string_view::npos;
}

std::string quote_argument(const std::string& argument) {
  if (!argument.empty() && std::ranges::all_of(argument, is_plain_character)) return argument;
  std::string quoted = "'";
  for (const char character : argument) {
    // The command must stay on one line, since each printed line gets a prefix.
    quoted += character == '\'' ? R"('\'')" : character == '\n' ? R"('$'\n'')" : std::string(1, character);
  }
  return quoted + "'";
}

}  // namespace

std::string format_shell_command(const std::vector<std::string>& arguments) {
  std::string command;
  for (const std::string& argument : arguments) command += (command.empty() ? "" : " ") + quote_argument(argument);
  return command;
}

std::vector<std::string> split_shell_words(std::string text) {
  std::ranges::replace_if(
      text, [](char character) { return character == '\n' || character == '\r'; }, ' ');
  wordexp_t expansion{};
  if (const int error = ::wordexp(text.c_str(), &expansion, WRDE_NOCMD | WRDE_UNDEF); error != 0) {
    throw_error(
        ErrorClass::kArgument, "{} has {}", text,
        error == WRDE_BADVAL ? "an unset variable" : "an unmatched quote, a command or an unquoted shell operator");
  }
  std::vector<std::string> words(expansion.we_wordv, expansion.we_wordv + expansion.we_wordc);
  ::wordfree(&expansion);
  return words;
}

}  // namespace libra
