// The log of one rank. Each record is one write(), so it survives kill -9; tests/audit/records.py reads it.
#pragma once

#include <filesystem>
#include <sstream>
#include <string>
#include <vector>

namespace audit {

// The file stays open until the process exits.
class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path);

  void append_record(const std::string& kind, const std::string& fields) const;
  void append_line(const std::string& line) const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

std::string format_unix_time();
std::string get_host_name();

// In a numbered log each line starts with its index. A rank that is restored from an image continues its file, where a
// lower index then shows which records the restore has discarded.
void open_log(const std::filesystem::path& path, bool is_numbered);
void append_record(const char* kind, const std::string& fields);

template <typename... Fields>
void write_record(const char* kind, const Fields&... fields) {
  std::ostringstream line;
  line.precision(17);
  ((line << ' ' << fields), ...);
  append_record(kind, line.str());
}

// Returns the ranks separated by commas, or "-" for none.
std::string format_ranks(const std::vector<int>& ranks);

[[noreturn]] void exit_with_system_error(const std::filesystem::path& path);

}  // namespace audit
