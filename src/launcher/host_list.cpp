#include "launcher/host_list.h"

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "base/bytes.h"
#include "launcher/parse_number.h"

namespace libra {
namespace {

constexpr std::size_t kMaxHostFileSize = 16 * kMiB;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// A leading dash would make ssh take the name for an option.
bool is_valid_host_name(const std::string& name) {
  return !name.empty() && name.front() != '-' && std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("._-@:%").find(character) != std::string_view::npos;
  });
}

// An IPv6 address has several colons, and needs brackets to take a count.
Host parse_host(const std::string& entry, const std::string& source) {
  const std::size_t colon = entry.rfind(':');
  const bool has_count = colon != std::string::npos && (entry.find(':') == colon || entry[colon - 1] == ']');
  Host host{entry.substr(0, has_count ? colon : std::string::npos)};
  if (host.name.starts_with('[') && host.name.ends_with(']')) host.name = host.name.substr(1, host.name.size() - 2);
  if (!is_valid_host_name(host.name)) throw_error(ErrorClass::kArgument, "{}: {} is not a host name", source, entry);
  if (has_count) host.slot_count = parse_count(source + ": slots", entry.substr(colon + 1), 1);
  return host;
}

void apply_attribute(Host& host, const std::string& name, const std::string& value, const std::string& source) {
  static const std::set<std::string> kIgnoredNames{"max_slots", "max-slots", "slots-max", "ifhn", "binding"};
  if (name == "slots" || name == "cpu" || name == "count") {
    host.slot_count = parse_count(source + ": " + name, value, 1);
  } else if (!kIgnoredNames.contains(name)) {
    throw_error(ErrorClass::kArgument, "{}: unknown attribute {}", source, name);
  }
}

// Removes the comment and the white space around each "=".
std::vector<std::string> split_line(const std::string& line) {
  std::vector<std::string> words;
  for (const std::string& word : split_text(line.substr(0, line.find('#')), " \t")) {
    const bool is_continuation = !words.empty() && (word.starts_with('=') || words.back().ends_with('='));
    is_continuation ? void(words.back() += word) : words.push_back(word);
  }
  return words;
}

Host parse_host_line(const std::vector<std::string>& words, const std::string& source) {
  Host host = parse_host(words.front(), source);
  for (const std::string& word : std::span(words).subspan(1)) {
    const std::size_t separator = word.find('=');
    if (separator == std::string::npos) throw_error(ErrorClass::kArgument, "{}: {} is not NAME=VALUE", source, word);
    apply_attribute(host, word.substr(0, separator), word.substr(separator + 1), source);
  }
  return host;
}

std::vector<Host> merge_entries(const std::vector<Host>& entries, const std::string& source) {
  if (entries.empty()) throw_error(ErrorClass::kArgument, "{} lists no host", source);
  std::vector<Host> hosts;
  for (const Host& entry : entries) {
    const auto host = std::ranges::find(hosts, entry.name, &Host::name);
    if (host == hosts.end()) {
      hosts.push_back(entry);
    } else {
      host->slot_count = std::min(host->slot_count + entry.slot_count, kMaxRankCount);
    }
  }
  return hosts;
}

// Expands each "[1-3,7]" in one name. A number keeps the width of its range's lower bound.
void expand_node_ranges(const std::string& pattern, std::vector<Host>& hosts) {
  const std::size_t start = pattern.find('[');
  const std::size_t end = pattern.find(']', start);
  if (end == std::string::npos) return hosts.push_back({pattern});
  for (const std::string& range : split_text(pattern.substr(start + 1, end - start - 1), ",")) {
    const std::string first = range.substr(0, range.find('-'));
    const int last = parse_count("SLURM_JOB_NODELIST: bound", range.substr(range.find('-') + 1), 0);
    for (int number = parse_count("SLURM_JOB_NODELIST: bound", first, 0); number <= last; ++number) {
      expand_node_ranges(
          format_text("{}{:0{}}{}", pattern.substr(0, start), number, first.size(), pattern.substr(end + 1)), hosts);
    }
  }
}

}  // namespace

std::vector<std::string> split_text(const std::string& text, const std::string& separators) {
  std::vector<std::string> parts;
  for (std::size_t end = 0, start = 0; (start = text.find_first_not_of(separators, end)) != std::string::npos;) {
    end = text.find_first_of(separators, start);
    parts.push_back(text.substr(start, end - start));
  }
  return parts;
}

std::vector<Host> parse_host_list(const std::string& text) {
  std::vector<Host> entries;
  for (const std::string& entry : split_text(text, ", \t\r\n")) entries.push_back(parse_host(entry, "--hosts"));
  return merge_entries(entries, "--hosts=" + text);
}

std::vector<Host> parse_host_file(const std::string& content, const std::string& path) {
  std::vector<Host> entries;
  std::istringstream lines(content.substr(content.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  int line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    for (const std::string& part : split_text(line, "\r")) {
      const std::vector<std::string> words = split_line(part);
      if (!words.empty()) entries.push_back(parse_host_line(words, format_text("{}:{}", path, line_number)));
    }
  }
  return merge_entries(entries, "--hostfile=" + path);
}

std::vector<Host> read_host_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content(kMaxHostFileSize, '\0');
  if (!file || file.read(content.data(), kMaxHostFileSize).bad()) throw_system_error("cannot read --hostfile=" + path);
  if (!file.eof()) throw_error(ErrorClass::kArgument, "--hostfile={} exceeds {} MiB", path, kMaxHostFileSize / kMiB);
  content.resize(file.gcount());
  return parse_host_file(content, path);
}

std::vector<Host> parse_slurm_hosts(const std::string& node_list, const std::string& task_counts) {
  std::string patterns = node_list;
  bool is_in_range = false;
  for (char& character : patterns) {
    is_in_range = character == '[' || (is_in_range && character != ']');
    if (character == ',' && !is_in_range) character = ' ';
  }
  std::vector<Host> hosts;
  for (const std::string& pattern : split_text(patterns, " ")) expand_node_ranges(pattern, hosts);
  auto host = hosts.begin();
  for (const std::string& run : split_text(task_counts, ",")) {
    const std::vector<std::string> numbers = split_text(run + "(x1)", "(x)");
    const int task_count = parse_count("SLURM_TASKS_PER_NODE: count", numbers.front(), 1);
    int repeat_count =
        parse_count("SLURM_TASKS_PER_NODE: count", numbers[std::min<std::size_t>(1, numbers.size() - 1)], 1);
    for (; repeat_count > 0 && host != hosts.end(); --repeat_count) (host++)->slot_count = task_count;
  }
  return merge_entries(hosts, "SLURM_JOB_NODELIST=" + node_list);
}

}  // namespace libra
