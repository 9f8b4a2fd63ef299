// What editors on Windows add to text files. Libra reads only UTF-8.
#pragma once

#include <algorithm>
#include <string_view>

namespace libra {

inline std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

// Random bytes can start with the mark, but every second byte of ASCII text in UTF-16 is zero.
inline bool is_utf16_text(std::string_view content) {
  const bool has_mark = content.starts_with("\xFF\xFE") || content.starts_with("\xFE\xFF");
  return has_mark && 3 * std::ranges::count(content, '\0') >= std::ssize(content) - 2;
}

}  // namespace libra
