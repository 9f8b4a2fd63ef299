#include "launcher/host_list.h"

#include <CLI/StringTools.hpp>
#include <algorithm>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "base/bytes.h"
#include "base/text_encoding.h"
#include "launcher/parse_number.h"

namespace libra {
namespace {

constexpr std::size_t kMaxHostFileSize = 16 * kMiB;

// A host name and the words that follow it.
struct HostEntry {
  std::string name;
  std::optional<int> slot_count;
  std::optional<int> max_slot_count;
  std::string interface_host;
};

bool is_number(const std::string& word) { return parse_number<int>(word).has_value(); }

// A leading dash would make ssh take the name for an option, and a number would resolve to an IPv4 address.
bool is_valid_host_name(const std::string& name) {
  return !name.empty() && !is_number(name) && name.front() != '-' &&
         std::ranges::all_of(name, [](unsigned char character) {
           return std::isalnum(character) != 0 || std::string_view("._-@:%").find(character) != std::string_view::npos;
         });
}

void set_slot_count(HostEntry& entry, const std::string& text, const std::string& source) {
  const int slot_count = parse_count(source + ": slots", text, 1);
  if (entry.slot_count.value_or(slot_count) != slot_count) {
    throw_error(ErrorClass::kArgument, "{}: {} has two slot counts, {} and {}", source, entry.name, *entry.slot_count,
                slot_count);
  }
  entry.slot_count = slot_count;
}

// An IPv6 address has several colons, and needs brackets to take a count.
HostEntry parse_host(const std::string& word, const std::string& source) {
  const std::size_t colon = word.rfind(':');
  const bool has_count = colon != std::string::npos && (word.find(':') == colon || word[colon - 1] == ']');
  HostEntry entry{word.substr(0, has_count ? colon : std::string::npos)};
  if (entry.name.starts_with('[') && entry.name.ends_with(']'))
    entry.name = entry.name.substr(1, entry.name.size() - 2);
  if (!is_valid_host_name(entry.name)) throw_error(ErrorClass::kArgument, "{}: {} is not a host name", source, word);
  if (has_count) set_slot_count(entry, word.substr(colon + 1), source);
  return entry;
}

bool is_attribute(const std::string& word) { return is_number(word) || word.find('=') != std::string::npos; }

// Takes a slot count or NAME=VALUE, with the names of Open MPI, MPICH and Torque.
void apply_attribute(HostEntry& entry, const std::string& word, const std::string& source) {
  static const std::set<std::string> kSlotNames{"slots", "slot", "cpu", "cpus", "count", "np"};
  static const std::set<std::string> kMaxSlotNames{"maxslots", "slotsmax", "maxcpu", "cpumax", "maxcount", "countmax"};
  if (is_number(word)) return set_slot_count(entry, word, source);
  const std::string spelling = word.substr(0, word.find('='));
  const std::string value = word.substr(spelling.size() + 1);
  std::string name = CLI::detail::to_lower(spelling);
  std::erase_if(name, [](char character) { return character == '-' || character == '_'; });
  if (kSlotNames.contains(name)) {
    set_slot_count(entry, value, source);
  } else if (kMaxSlotNames.contains(name)) {
    entry.max_slot_count = parse_count(source + ": " + spelling, value, 0);
  } else if (name == "user" || name == "username") {
    if (!is_valid_host_name(value)) throw_error(ErrorClass::kArgument, "{}: {} is not a user name", source, word);
    entry.name = value + '@' + entry.name;
  } else if (name == "ifhn") {
    if (!is_valid_host_name(value)) throw_error(ErrorClass::kArgument, "{}: {} is not a host name", source, word);
    entry.interface_host = value;
  } else if (name != "binding") {
    throw_error(ErrorClass::kArgument, "{}: unknown attribute {}", source, spelling);
  }
}

// Removes the white space around each "=", and around the colon of "a : 2".
std::vector<std::string> split_words(const std::string& text, const std::string& source) {
  if (const auto position = std::ranges::find_if(text, [](unsigned char byte) { return byte > 0x7F; });
      position != text.end()) {
    throw_error(ErrorClass::kArgument, "{}: column {} has a character that is not ASCII, such as a no-break space",
                source, position - text.begin() + 1);
  }
  std::vector<std::string> words;
  for (const std::string& word : split_text(text, " \t\r\n")) {
    const auto is_continuation = [&word](const std::string& previous) {
      if (word.starts_with('=') || previous.ends_with('=')) return true;
      return (word.starts_with(':') && !word.starts_with("::")) ||
             (previous.ends_with(':') && !previous.ends_with("::") && is_number(word));
    };
    !words.empty() && is_continuation(words.back()) ? void(words.back() += word) : words.push_back(word);
  }
  return words;
}

// Parses "a b:2 c 2 d slots=2".
std::vector<HostEntry> parse_entries(const std::string& text, const std::string& source) {
  std::vector<HostEntry> entries;
  for (const std::string& word : split_words(text, source)) {
    if (!entries.empty() && is_attribute(word)) {
      apply_attribute(entries.back(), word, source);
    } else {
      entries.push_back(parse_host(word, source));
    }
  }
  return entries;
}

// A second name is refused, since a line such as "compute nodes" is more likely a title than two hosts.
std::vector<HostEntry> parse_host_line(const std::string& line, const std::string& source) {
  std::string text(remove_byte_order_mark(line.substr(0, line.find('#'))));
  std::ranges::replace(text, ',', ' ');
  std::vector<HostEntry> entries = parse_entries(text, source);
  if (entries.size() <= 1) return entries;
  throw_error(ErrorClass::kArgument, "{}: {} is neither a slot count nor NAME=VALUE; a line has one host", source,
              entries[1].name);
}

// As in Open MPI, max_slots is the slot count of an entry that has no other.
void add_hosts(const std::vector<HostEntry>& entries, std::vector<Host>& hosts) {
  for (const HostEntry& entry : entries) {
    hosts.push_back(
        {entry.name, entry.slot_count.value_or(std::max(entry.max_slot_count.value_or(1), 1)), entry.interface_host});
  }
}

// An entry without a login means the same node as the first entry of that host with one.
void complete_logins(std::vector<Host>& entries) {
  std::map<std::string, std::string> names_with_login;
  for (const Host& entry : entries) {
    if (const std::size_t index = entry.name.find('@'); index != std::string::npos)
      names_with_login.emplace(normalize_host_name(entry.name.substr(index + 1)), entry.name);
  }
  for (Host& entry : entries) {
    if (const auto name = names_with_login.find(normalize_host_name(entry.name)); name != names_with_login.end())
      entry.name = name->second;
  }
}

std::vector<Host> merge_entries(std::vector<Host> entries, const std::string& source) {
  if (entries.empty()) throw_error(ErrorClass::kArgument, "{} lists no host", source);
  complete_logins(entries);
  std::vector<Host> hosts;
  std::map<std::string, std::size_t> host_indices;
  for (const Host& entry : entries) {
    const auto [position, is_new] = host_indices.emplace(normalize_host_name(entry.name), hosts.size());
    if (is_new) hosts.push_back({entry.name, 0});
    if (!entry.interface_host.empty()) hosts[position->second].interface_host = entry.interface_host;
    int& slot_count = hosts[position->second].slot_count;
    slot_count = std::min(slot_count + entry.slot_count, kMaxRankCount);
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

std::string normalize_host_name(const std::string& name) {
  const std::size_t start = name.find('@') + 1;
  return name.substr(0, start) + CLI::detail::to_lower(name.substr(start));
}

std::vector<Host> parse_host_list(const std::string& text) {
  std::vector<Host> entries;
  for (const std::string& entry : split_text(text, ",")) add_hosts(parse_entries(entry, "--hosts"), entries);
  return merge_entries(entries, "--hosts=" + text);
}

std::vector<Host> parse_host_file(const std::string& content, const std::string& path) {
  if (is_utf16_text(content) || content.find('\0') != std::string::npos) {
    throw_error(ErrorClass::kArgument, "--hostfile={} is UTF-16 text or binary data; save it as UTF-8", path);
  }
  std::vector<Host> entries;
  std::istringstream lines(content);
  int line_number = 1;
  for (std::string line; std::getline(lines, line); ++line_number) {
    for (const std::string& part : split_text(line, "\r")) {
      add_hosts(parse_host_line(part, format_text("{}:{}", path, line_number)), entries);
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
