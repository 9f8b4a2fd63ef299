#include "record_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <optional>

namespace audit {
namespace {

std::optional<RecordFile> rank_log;

}  // namespace

RecordFile::RecordFile(const std::filesystem::path& path)
    : path_(path), descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644)) {
  if (descriptor_ < 0) exit_with_system_error(path);
}

void RecordFile::append_record(const std::string& kind, const std::string& fields) const {
  const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
  const std::string line = kind + ' ' + std::to_string(unix_time.count()) + fields + '\n';
  if (write(descriptor_, line.data(), line.size()) != std::ssize(line)) exit_with_system_error(path_);
}

void open_log(const std::filesystem::path& path) { rank_log.emplace(path); }

void append_record(const char* kind, const std::string& fields) {
  if (rank_log) rank_log->append_record(kind, fields);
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
