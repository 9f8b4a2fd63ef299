#include "record_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>

namespace audit {
namespace {

std::filesystem::path log_path;
int log_descriptor = -1;

}  // namespace

void open_log(const std::filesystem::path& path) {
  log_path = path;
  log_descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (log_descriptor < 0) exit_with_system_error(path);
}

void append_record(const char* kind, const std::string& fields) {
  const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
  const std::string line = kind + (' ' + std::to_string(unix_time.count())) + fields + '\n';
  if (write(log_descriptor, line.data(), line.size()) != std::ssize(line)) exit_with_system_error(log_path);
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
