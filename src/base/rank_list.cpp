#include "base/rank_list.h"

#include <algorithm>

#include "base/format.h"

namespace libra {

std::string format_rank_list(std::vector<int> ranks, std::size_t max_length, const std::string& noun) {
  if (!std::is_sorted(ranks.begin(), ranks.end())) std::sort(ranks.begin(), ranks.end());
  ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
  const std::string suffix = format_text("... ({} {}s)", ranks.size(), noun);
  std::string text = noun + (ranks.size() == 1 ? " " : "s ");
  std::size_t cut_length = text.size();
  for (std::size_t first = 0, last = 0; first < ranks.size() && text.size() <= max_length; first = ++last) {
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    if (first > 0) text += ',';
    if (text.size() + suffix.size() <= max_length) cut_length = text.size();
    text += first == last ? std::to_string(ranks[first]) : format_text("{}-{}", ranks[first], ranks[last]);
  }
  return text.size() <= max_length ? text : text.substr(0, cut_length) + suffix;
}

}  // namespace libra
