#include "record_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <climits>
#include <cstdio>
#include <optional>

namespace audit {
namespace {

std::optional<RecordFile> rank_log;
std::optional<std::uint64_t> record_index;

}  // namespace

RecordFile::RecordFile(const std::filesystem::path& path)
    : path_(path), descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644)) {
  if (descriptor_ < 0) exit_with_system_error(path);
}

void RecordFile::append_record(const std::string& kind, const std::string& fields) const {
  append_line(kind + ' ' + format_unix_time() + fields + '\n');
}

void RecordFile::append_line(const std::string& line) const {
  if (write(descriptor_, line.data(), line.size()) != std::ssize(line)) exit_with_system_error(path_);
}

std::string format_unix_time() {
  const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
  return std::to_string(unix_time.count());
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

void open_log(const std::filesystem::path& path, bool is_numbered) {
  rank_log.emplace(path);
  if (is_numbered) record_index = 0;
}

void append_record(const char* kind, const std::string& fields) {
  if (rank_log) rank_log->append_record(record_index ? std::to_string((*record_index)++) + ' ' + kind : kind, fields);
}

std::string format_ranks(const std::vector<int>& ranks) {
  std::string text;
  for (const int rank : ranks) text += (text.empty() ? "" : ",") + std::to_string(rank);
  return text.empty() ? "-" : text;
}

void exit_with_system_error(const std::filesystem::path& path) {
  std::perror(("audit_workload: " + path.string()).c_str());
  _exit(4);
}

}  // namespace audit
