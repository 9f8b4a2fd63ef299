// Lists of hosts in the forms that MPICH, Open MPI and Slurm use.
#pragma once

#include <string>
#include <vector>

namespace libra {

struct Host {
  std::string name;
  // The sum over the entries with this name in any letter case, where an entry without a count adds one.
  int slot_count = 1;
  std::string interface_host;  // from ifhn=: the name or address under which the other nodes reach it

  bool operator==(const Host& other) const = default;
};

// These keep the hosts in the order of their first entries, and throw an Error that names a malformed entry.
// Parses "a,b:4,c 4,[::1]:2".
std::vector<Host> parse_host_list(const std::string& text);
// Parses lines such as "a", "a:4", "a 4" and "a slots=4 max_slots=8 # comment". Errors name `path` and the line.
std::vector<Host> parse_host_file(const std::string& content, const std::string& path);
std::vector<Host> read_host_file(const std::string& path);
// Expands SLURM_JOB_NODELIST, such as "node[01-03,7],login", and SLURM_TASKS_PER_NODE, such as "8(x4),2".
std::vector<Host> parse_slurm_hosts(const std::string& node_list, const std::string& task_counts);

// Returns "user@host" for "user@HOST". ssh gets the name as it was typed, since its configuration is case-sensitive.
std::string normalize_host_name(const std::string& name);

// Returns the non-empty parts of `text` between any of `separators`.
std::vector<std::string> split_text(const std::string& text, const std::string& separators);

}  // namespace libra
